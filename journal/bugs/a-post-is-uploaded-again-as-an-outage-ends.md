# A signed post is sometimes uploaded once more as an outage ends

- **Bug:** 378
- **State:** fixed
- **Found by:** a test that failed now and then, and a second reader of its change
- **Tests:** `TestNoPostIsSentAgainToNodesThatAreLiveBeforeTheFirstNewBlock`, `TestNoPostIsSignedWithATimeThatTheNextBlockWillEnd`

**How it showed.** After [the fix of bug 370](an-outages-last-block-stayed-fresh.md), its test still had one to three uploads too many, in 2 of 516 runs and in 1 of 61. Its nodes are live half a second before the first new block.

**Cause.** A node that was live again before the first new block showed the last one from before the outage, and the client signed with its time. The new block ends such a signature, and in the failing runs it probably came between the signature and the upload.

**Fix.** After a 503, if a live node's last block is older than a signature's lifetime, the client waits for the next block before it signs (`client/signed.go`). A node that cannot commit is still sent the post once, to keep its place. The old test has lost its mark.

**Cost.** Each post that waits so asks its node for the latest block four times an interval. A client whose clock is ahead by that lifetime can lose one block after a 503.
