# A resumed stream of events was silent until the new branch was as long as the old

- **Bug:** 414
- **State:** fixed
- **Found by:** a search for other instances of [bug 412](one-node-told-a-stream-late-of-an-order.md)
- **Tests:** `TestOnlyACurrentNodeTellsAListenerThatIsAheadThatItsBlockIsGivenUp`, `TestAStreamIsResumedOnlyAfterABlockOfTheChain`

**How it showed.** A listener whose `Last-Event-ID` was far above the chain's tip, as after blocks were given up, got 200 and no event until the chain had reached that height. That takes as long as what was given up. It was shown in a test of the API, and a tester has since tried the fix on real processes.

**Cause.** The fix of [bug 324](a-resumed-stream-spliced-two-branches.md) compared hashes, and so needed a block at the listener's height.

**Fix.** A node that a quorum has shown to be current, and that is still below the listener's block, says 409.

**Cost.** A node that is below the listener's block and cannot show that it is current says 503, where it used to open the stream and wait.
A tester showed that a browser's `EventSource` then closes, as after any other 503 or 429, and its page must open it again. The explorer does. We kept the 503, since an empty 200 would tell other listeners nothing.
