# A late shard made a pull begin again

- **Bug:** 4002
- **State:** fixed
- **Found by:** playing `TestNodesThatShareACoreSaveEveryPost` on other seeds, after it had failed CI
- **Tests:** `TestALateShardDoesNotMakeAPullBeginAgain`, `TestNoWholeRowIsAskedForWhileAQuorumsPiecesKeepComing`, `TestNodesThatShareACoreSaveEveryPost`

**How it showed.** Over seeds 1 to 20, the busiest validator received 76 to 104% of the bound on work, and two seeds failed. Any change of the protocol acts as a new seed.

**Cause.** It was none of bugs 1062, 1064 and 1065. In each run one validator read more slowly than the rest, and over half of its bytes were the pieces of pulls: 22 MB, for 7 MB of blobs.
Votes overtake shards, so it learnt of each decision first, and pulled the row. But a row counted as overdue only while no shard had lately come. So the next late shard ended the pull, and dropped its pieces.
A moment later all 34 holders were asked again. Those four copies delayed the next height's shards, which kept it going.

**Fix.** Rows that have once been overdue in a round stay so. And no whole row is asked for, nor any holder pressed, while the pieces of a quorum keep coming.

**A failed attempt.** We first asked no holder for a piece while it owed one of an earlier height. Whole rows took the place of those pieces, and four seeds had 90 to 108%. Beside the first half of the fix it still did harm: 76 to 95%, against 74 to 86% without it.

**Cost.** Byzantine holders can put off the request for a whole row by 0.34 s each. That is only while the honest ones' pieces are enough, and never for a proposer that fetches a lock.

**Afterwards,** with [bug 4003](a-slow-proposer-asked-everybody.md) fixed too, seeds 1 to 20 all pass, at 63 to 90% of the bound.

**What is left.** Seed 6 had failed in another way, which did not recur and has no fix. Followers that are each other's gateways pass the same backlog around, and one waited 80 ms for its budget.
And while the simulator's operator still gave all 50 validators an order at the launch, the first block took 16 s. Seed 18 then lost 18 rounds, and had 36 posts unsaved after two minutes. That is not traced.
With version 4's code, seed 18 saves all 180 posts at either pace, and loses two and five rounds.
