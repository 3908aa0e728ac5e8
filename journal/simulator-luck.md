# Which simulator tests passed by luck?

**The problem.** All links drew their delays from one random stream, so one more message shifted every later delay. A model that reviewed the design discarded a few numbers of that stream, and four tests failed. The simulator also had an outbox of its own, with one queue for all bulk, and no pacer.

## A stream for each source

Each lane of each link has a stream, and each node has four: for its reactions, its background work, its chores and its starts. The faults' streams are as they were, so a seed keeps its faults. `-shift N` changes all of a run's streams, also those that place the nodes in regions, and keeps the scenario.

We ran 101 tests that take under about 3 s under shifts 0 to 10, and most of them under 11. Ten failed under some shift. The slower tests ran only under shift 0, where one failed.

| Test | Shifts | Cause | Now |
|---|---|---|---|
| `TestReplaysAndFloodsCostNoRound` | four of them | One liar made the launch skip | [Fixed](bugs/one-liar-made-a-launch-skip-rounds.md) |
| The same, after that fix | 2 and 9 | A banned liar lost its own round before it had dialled again | [The test](changed-tests.md) |
| `TestOneBrokenLinkCostsNoRound` | 0 | A validator did not ask for a seal | [Fixed](bugs/a-validator-did-not-ask-for-a-seal-that-a-peer-had.md) |
| Six others | one to six each | Their situation did not occur, or they compared unlike things | [The tests](changed-tests.md) |
| `TestGiftsWithoutBytesOnlyDelayPieces` | 3 and 11 | Under 11 the pieces waited 3.6 s, where 2 s are allowed. Over a cold connection a far proposer got them 0.44 s after it had asked, and blocks were 0.25 s apart. They missed three turns, two of them honest | Not fixed |
| `TestProposersThatHoardPiecesOnlyDelayAPayload` | 10 | A manifest came one block after its last piece. Not traced | Not fixed |
| `TestAFollowerThatWithholdsLosesTheValidatorsOnePlace` | 5 | The liar did lose its place after 12 s. The other followers did not move to its successor, so most stayed unfed, and the next draw gave the place back to the liar. They kept up by sync | Not fixed |

`make few-shifts` passed when it was written, and is not yet a lane of CI, because two tests failed it half an hour later. One is the follower that withholds, under shift 3.
The other is `TestASlowFollowerAnswersPostsRepeatsAndReadsAtOnce`, under shift 2: its reader had one peer, and got no header for 600 s. Both followers, whose blocks come 12 s late, stayed at block 9 all that time. They replaced a gateway every 5 s, and so lost every reply: see [pulling.md](pulling.md). Its waits are now within their limits under shifts 2 and 5, but there it fails because no background reader happens to fetch a blob.
`make shifts` has never been run whole.

The review's `TestATreeLeavesARootThatRepeatsOneRow` passed whenever we ran it, under shift 0, and we did not trace it.

## The real outboxes and pacer

`p2p.Outboxes` has no clock, socket or goroutine. The simulator fills a record of 16 KiB at a time into a socket that holds 64 KiB, and carries the gauge's marks. A seed costs no more than before: 19 took 6.4 s, against 7.1 s.

`TestSaturatedLinksCarryFewCopies`, in blobs a second:

| Shift | 0 | 1 | 2 | 3 | 4 | 5 | 6 | Mean |
|---|---|---|---|---|---|---|---|---|
| The simulator's outbox | 20.6 | 18.5 | 23.9 | 17.9 | 20.6 | 11.6 | 5.5 | 16.9 |
| The real one | 12.5 | 20.0 | 20.2 | 19.7 | 20.1 | 15.7 | 19.8 | 18.3 |

We first took the 12.5 for the price of the pacer. It is one sample of seven blocks. With the old outbox four of those runs lost rounds, and the worst lost four of ten and received 2.5 copies as shards, over the bound of 1.5. That is the kind of failure that the review saw. With the real one none lost a round.

`TestBlocksStayAsSmallAsTheLinksNeedWhateverTheGenesisAllows` looked like a regression: 10.7 blobs a second with the old outbox. Turning off the fix of bug 8200 changed nothing, and shift 1 gave 14.9, so it depends on the timing. It passes with the real outboxes, where we ran only shift 0. An overloaded chain may still lose a third of its rate under some timings, as the 12.5 shows.

## A broken fast path

`TestAHealthyNetworkNeedsNoSlowPath` has 10 validators and 10 followers in five regions. `TestABrokenFastPathIsNoticed` loses one kind of traffic, and expects its limits to show that.

| | Lost rounds | Syncs | Wait, s | Copies for a validator | For a follower |
|---|---|---|---|---|---|
| Healthy, 20 shifts | 0 | 0 | 0.94 to 1.17 | 2.29 to 2.54 | 1.01 |
| No shards | 6 | 1 | 6.8 | 5.1 | 1.64 |
| No bytes to followers | 0 | 86 | 1.18 | 2.37 | 1.68 |
| A third of the votes across regions | 0 | 11 | 1.5 | 2.41 | 1.13 |
