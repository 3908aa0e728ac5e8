# After a restart, a liar's junk can push out a blob that the validator has voted for

- **Bug:** 402
- **State:** open
- **Found by:** a tester who attacked the fix of [bug 160](false-pieces-cost-an-honest-proposer-its-round.md)
- **Tests:** `TestJunkPushesOutNoBlobThatWasVouchedForBeforeARestart`
- **Known issue:** A validator that restarts in a stall keeps the last 256 blobs that it finds staged, and not those that it voted for. Junk that a liar has streamed can so push those off its disk: with one restart if `max_blobs` is over 50, and with several in one height otherwise. That leads to bug 160 without further votes. No committed blob is lost, and a lock's own holder keeps its blobs. A record of the votes' blobs on the disk is untried.

**How it showed.** With `max_blobs` 255 and one validator of four down, two validators prevoted for a blob. A liar then streamed 255 small blobs in each of its rounds, and sealed none. The one that was restarted dropped the blob, and the other kept it, in 2 runs of 2. No lost round has been shown.

**Cause.** The list of blobs that a validator has signed for is only in memory. A start fills it with the last 256 staged blobs, and a stream's blobs are staged before anybody votes for them.
By reading, a blob that is voted for again also keeps its place on the disk, and so counts as old after a restart.

**Fix.** None was built, for lack of time to test one. To keep all that a start finds would add up to five blocks of junk with each restart, with no bound on the disk, which [a rebuild needs](a-stall-with-large-blocks-barred-a-rebuild.md).
To write the list only when a round fails would miss the vote of the round in which the node stops. It should work to make the list durable with each vote, which takes a new record in the store and perhaps one more fsync before a prevote.

**Cost.** None.
