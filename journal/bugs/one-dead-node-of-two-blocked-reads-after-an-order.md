# One dead node of two blocked all reads from before an order

- **Bug:** 316
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 311
- **Tests:** `TestOneNodeProvesAKeptBlockOfAnyAge`

**How it showed.** After an order, with half of a client's nodes dead, `barge get H/I`, `get --receipt`, `watch --from 1` and the repeat of a kept post ran to their timeout. The living node had the order and the block.

**Cause.** The fix of [bug 311](a-given-up-block-confirmed-a-post.md) needed the word of most nodes for each such block.

**Fix.** One node proves it, at any depth ([bug 315](a-vote-stood-in-for-the-proof-that-a-block-was-kept.md)).

**Cost.** Without a majority the client fetches every header between the block and the order, once. A block 2,500 heights down took 1.0 s on loopback, so one of days ago takes longer than a command's default timeout.
