# A follower filled a standby with posts that were there already

- **Bug:** 193
- **State:** fixed
- **Found by:** a tester who attacked the fix of [bug 128](ledger-filled-a-node-with-bytes.md)
- **Tests:** `TestAFollowerCannotFillAGatewayWithPostsThatAreThereAlready`

**How it showed.** In an outage a writer sent each signed post to a validator's API, had its own follower hand the same post over, and hung up. The validator kept all of them, where 48 blocks' worth is the bound.

**Cause.** The bound on what followers hand over was applied only to new posts. One that was in the pool became a follower's without it, and a follower's post is never shed.

**Fix.** The bound also applies when a follower hands over a post that has room only by a token. The follower is refused, and the post stays its client's.

**Cost.** None beyond that of bug 128.
