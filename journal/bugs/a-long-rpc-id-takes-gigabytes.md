# A long RPC id takes gigabytes

- **Bug:** 3003
- **State:** fixed
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestTheIDOfACallDoesNotGrowInItsAnswer`

**How it showed.** A token's holder sends `blob.Submit` with an id of 23 MB of `<`, and reads no answer. Ten such calls take a validator past 2 GiB. The test shows the growth of one smaller call.

**Cause.** The id has no bound. The answer escapes it to six times its size, after the post's memory has been released.

**Fix.** An id of over 1 KiB is refused, in every dialect. The decoder of `blob.Submit` no longer looks for duplicate names, for which it kept every name of the options.

**Cost.** Of two members with one name in a `blob.Submit`, the last counts, as in every other call.
