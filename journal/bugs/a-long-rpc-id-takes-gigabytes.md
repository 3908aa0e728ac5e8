# A long RPC id takes gigabytes

- **Bug:** 3003
- **State:** open
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestTheIDOfACallDoesNotGrowInItsAnswer`

**How it shows.** A token's holder sends `blob.Submit` with an id of 23 MB of `<`, and reads no answer. Ten such calls take a validator past 2 GiB. The test shows the growth of one smaller call.

**Cause.** The id has no bound. The answer escapes it to six times its size, after the post's memory has been released.

**Suggested fix, untried.** Refuse an id of over a few hundred bytes, and bound all else that is no blob.
