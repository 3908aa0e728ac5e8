# Timeouts that follow the network

## The problem

With 50 validators and 10 followers on one core, a full block needs over two seconds of it. Tendermint's timeouts grow with the round, so the chain went on.
But every height began again with those of round 0. That round was lost, the next proposer fetched and spread the blobs again, and validators asked each other for votes and blobs that were merely late.
A proposer also gave up on the bytes that it had asked for after 250 ms, so slots stayed empty beside a backlog. About 60% of three posts a second were never saved.

The simulator's twin of that run passed, because its core was fast enough for a block a second. With a core half as fast it left 137 of 180 posts unsaved, and that is now the test.

## What to measure

One factor stretches every wait that ends in more work ([the rules](../docs/consensus.md#timeouts)). The question was what to take it from.

- **From a validator's own vote to a quorum of votes.** Not built. It depends on whether that validator was early or late, and the last one measures nothing.
  Nor is it safe from liars: in its own round a proposer can show a polka to some validators long before the rest.
- **The round trip of a ping.** Not built. The median over peers is safe from liars. But one small message passes a busy machine quickly, where an exchange of all with all does not.
- **From the seal's arrival to the commit.** Built first. It lost nearly as many rounds as before. A block of a later round has its blobs in place, so it looks quick, and two of those lower the estimate.
  It also misses the proposer, which is the slowest of all: it has the most work and the same sixtieth of the core, and needed 0.4 to 1.2 s to spread a block.
- **From when the block was due to the commit.** Kept. It covers the fetch, the proposer and a lost round, so an estimate that is too low corrects itself.

The real runs had 182 posts (`barge bench --validators 50 --followers 10 --duration 60s --retention 60s --seed 1`, with every node on one core). The simulated ones had 180, on a core of the given slowness.

| | Real: unsaved | Received for each byte | Rounds lost | Simulated, unsaved: 0.6 | 0.8 | 1.1 |
|---|---|---|---|---|---|---|
| Fixed timeouts (`e09bd9a`) | 110 | 4.69 | 14 | not run | 137 | 180 |
| From the seal (`bafaf98`) | 74 | 3.47 | 11 | 0 | 33 | 93 |
| From the due time, and only whole batches ahead of the seal (`0e0343f`) | 0 | 2.15 | 1 | 0 | 0 | 13 |

The last row changed two things at once, and we did not measure them apart. Its seeds 2 and 3 also saved every post, with 2.24 and 2.26 bytes for each and four lost rounds.
Both changes were measured on top of `bcba0ec`, without the savings of CPU that their commits follow. [The record of past runs](past-runs.md#too-little-cpu) has later runs.

## The first heights of a shortage

The estimate needs three heights to rise. With large blocks those were lost, nearly all in the same way: validators gave up on the seal while its proposer's shards were still arriving.
So the wait for the seal, like that for the shards, goes on while useful shards come. It grows by no more than those shards may take, which is 250 ms for six blobs, so a liar gains little by trickling them.
We had hoped that the estimate would replace this kind of rule. It cannot, since only what arrives within a round tells of a shortage that has just begun.

Two other requests made more work just when there was too much. A validator [fetched a block whole](bugs.md#a-block-that-was-fetched-twice-held-up-the-next-ones-shards) while it was pulling its blobs,
and one that kept asking was sent the seal ten times a second.

## With few validators left, and after an outage

We looked for time to take out in the simulator, with 120 validators in five regions on one-core machines, and changed nothing.

- **With 39 killed at once,** a seal is committed in 0.35 to 0.45 s, which is the distance to the farthest of the 81. A dead proposer's round ended before its block was due.
- **A backlog drains at about two blocks a second.** A height takes 0.4 to 0.5 s if its blobs were spread during the one before, and 0.7 s if they were fetched too late for that.
  The next proposer starts to fetch only once it knows what the current block takes, and a far origin's bytes then need 0.35 to 0.5 s. Fetching the second block's worth sooner is untried.

## Liars

No time within a liar's own round can be trusted, and a longer wait lets the next liar take longer still. So the estimate must not feed on itself.
It rises only after three slow heights in a row, and then by half at most. Liars get each further turn with a chance of a third, so what they gain converges.
`TestLiarsCannotFeedTheEstimateWithTheirOwnSlowRounds` gives them a third of the heights, in which they use up every wait, and holds the mean stretch to a tenth.
It is 1.09, and was 1.17 when the estimate could double, as it could in the runs above.

Liars can lower the estimate with two quick, empty blocks in three. That can cost an overloaded network rounds, as fixed timeouts did, but no more than that.

Stretching a proposer's wait for reports would break [the argument for progress](../internal/protocol/consensus/doc.go): validators that had measured less would give up on it.
A factor in the header would make all agree, but the proposer could then state any. So each validator keeps its own, and stretches only its waits for others.

## What attacks found

An independent review played 7 liars among 22 validators in five regions, at 3 posts a second for 150 s (`TestWhatLiarsDoToTheSlowness` at `617ab2c`; run on `8b8da96`, one seed each). None made the estimate run away, or had a client sent away.

| The liars | Slowness: mean | Highest | Posts' p99, s |
|---|---|---|---|
| None | 1.00 | 1.42 | 1.8 |
| Seal 0.45 s late, times the slowness | 1.03 | 1.86 | 2.5 |
| The same, and neither vote nor relay | 1.02 | 1.62 | 2.6 |
| Seal 0.65 s late, times the slowness | 1.01 | 1.50 | 2.8 |
| The same, and relay nothing, and offer posts without bytes | 1.07 | 1.81 | 3.6 |
| Hide their seals from some | 1.01 | 1.48 | 1.8 |
| Withhold all blobs | 1.03 | 1.47 | 4.7 |

By reading, the time after which a node sends its clients away is not stretched. Ten liars' heights in a row, which come about once a day, could raise the factor far enough for one height to outlast it. That was not played.

**Liars could shrink [the capacity](../docs/consensus.md#pace-and-size).** It matters only if `max_blobs` is over six. Three late blocks lowered it to what they held, and a liar chooses both the size and the lateness of its own.
With an early date it makes the next block late too. In a model where a third of the blocks are such (`TestWhatLiarsDoToTheCapacity`, the same commit), honest blocks had room for 176 of 255 blobs on average, and a sixth of them for fewer than 60.
Without the early dates it was 218, and empty blocks on time cost nothing. It [now falls by half at most](overload.md#more-than-the-machines-carry).

## What is still wrong

**A proposer's wait for bytes is part of what is measured, and is stretched by the result.** If every proposer uses it up, the estimate settles at up to twice what the machines alone would give.
Under the flood by 39 validators on one-core VMs the slowness stood between 1.1 and 3.4, and a seal came 0.57 s into its height on average. We could not tell from the traces whose bytes the proposers were waiting for.

A simulated flood on slow cores (`TestAFloodOnSlowCores` at `244bfb3`; 31 validators, six seeds) did not show a cost. A rollup's mean wait was 2.7 s as it is, 2.7 s with that wait not stretched, and 2.7 s with nothing stretched.
The same commit waited no longer for posts that others could replace, which changed no run, and was removed. So stretching neither cures a flood there nor makes it worse. On real machines the two have not been compared.
