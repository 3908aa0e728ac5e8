# No flood is proved after very long outages

- **Bug:** 237
- **State:** partly fixed
- **Found by:** the fix of [bug 235](no-flood-was-proved-after-outages-in-a-row.md)
- **Tests:** `TestAFloodIsProvedAfterOutagesOfOverTwentyMinutes`, `TestNoOutageMakesAProofTakeMoreMemoryOrABacklogAFlood`, `TestAFloodIsProvedAfterOutagesOfAnyLength`

**How it showed.** After seven outages of 190 s, 2,000 unsaved posts at a share of one a second proved no flood.

**Cause.** A proof must be larger than any lawful backlog, and each node keeps it in memory. The limit on that was a time, 20 minutes, however little the shares earn in it.

**Fix.** The limit is on the memory: 32,768 blobs for all namespaces together, or 20 minutes if those are more. With one share of a blob a second that is nine hours.

**Why no exact proof fits in bounded memory.** A lawful rollup posts a backlog of n blobs, and then one of them again. A flood posts the same, and then a new one. To tell the two apart a node must know
of any blob whether it was among the n, which takes memory that grows with n. So some limit remains, unless the proof is on disk or is only an estimate.

**Why an estimate was not built.** A node could keep only the blobs whose salted hash is small, and so prove that a flood is about half again as large as any backlog. But with a public salt a flooder makes blobs that are never kept,
and liars can commit all of a lawful backlog but the kept ones. With a secret one, no two nodes' proofs add up, and the salt is out with the first proof. A mistake would take a lawful rollup's share away, which is worse than this bug. A proof on disk was not built either.

**Why a proof on disk would not close it.** A node takes 1,000 posts of a proof a second, and a post counts for five minutes. So no proof of over 300,000 posts ever reaches a proposer, wherever it is kept.
That is 14 hours of six blobs a second in place of an hour and a half, and costs every validator as many checks of a signature. A quicker pace moves the limit again, and any pace leaves one.

**What any larger proof would gain.** Nothing against a flooder that counts. One that keeps fewer blobs unsaved than a lawful backlog may have [cannot be told from one](../limits.md#promises-that-now-say-less-than-the-list).
After such outages that is over 20 minutes of its share, so it can fill every turn that its ledger has, and the lawful rollup waits just as long. A larger proof would stop only a flood that is larger than it needs to be.

**What was built, and failed.** Two changes were run at one node, with a share of one blob a second and a peer that answers every request for the proof. Each makes the marked test pass and `TestNoOutageMakesAProofTakeMoreMemoryOrABacklogAFlood` fail, so neither was kept.

| Change | Outage | Result |
|---|---|---|
| A proof at the limit always counts | 11 hours | A lawful backlog of 39,600 blobs was marked as a flood, and so would lose its ledger. That is worse than this bug |
| A limit 128 times as high | 11 hours | The lawful backlog was no flood. A flood was proved after 45 s, with 13 MB |
| | 60 hours | A flood was proved after four minutes, with 61 MB |
| | 96 hours | No flood was proved by 450,000 posts in eight minutes, since the first had stopped counting. They took 86 MB |

So a higher limit moves the bug to outages about eight times as long, lets a registered writer take as many times the memory at every validator, and still does nothing against a flooder that counts.

**Cost.** Only amid such a flood after such outages: the largest proof took 10 MB at a node, and 13 ms or more after each block to go through.
