# Checks that notice

2027-01-05. [docs/testing.md](../tools/mutants/README.md) says how to run them.

## The problem

An independent review planted twenty one-line bugs, and five passed every test. One let a forged polka unlock a validator. It also switched off five special rules at once, and nothing failed.

The cause is the same for all. The simulator and the process tests ask whether the promises hold and the chain goes on. A fault-tolerant system passes that with much of itself removed:
sync makes up for a lost message, a second check stands behind the first, and the simulator's liars send only the forgeries that we had thought of. More seeds cannot help with that.

## The tool

| Option | Result |
|---|---|
| Gremlins 0.6.0 | Tried on `proposers`, one of the smallest packages: 16 mutants in 16 s of CPU, with only that package's tests. It builds once for each mutant, runs either one package's tests or the whole module's, and cannot remove a statement such as an fsync |
| go-mutesting | Not to be had where we built, so not tried |
| Our own, `tools/mutants` | Chosen. 3,224 mutants against 521 tests in nine minutes on 12 cores |

It wraps every place in a call that a variable of the environment switches on, so there is one build, and every mutant compiles. A first run of each test records where a mutant *would* change a value.
That is sharper than line coverage: `<` for `<=` is tried only against tests in which the two sides were ever equal. Each seed counts as a test, so a rare path meets exactly the seeds that take it.
Log lines, locks and panics are not removed.

## The first pass

Both runs gave each mutant 8 s of CPU, and tried the same files in full. The rest is a sample of one in five, by a hash of the place. Other work landed between them, so the mutants are not quite the same.

| Killed | Before, `0ab25e5` | After, `66e8ae2` |
|---|---|---|
| Signatures, quorums, links and durability | 1,475 of 1,970: **74.9%** | 1,950 of 1,986: **98.2%** |
| of which `chain` | 79.7% | 99.7% |
| `consensus` | 78.5% | 98.5% |
| `voter` | 64.2% | 97.4% |
| `signer` | 80.3% | 98.4% |
| `pending`, with `stream` | 66.3% | 99.5% |
| `forks` | 68.3% | 98.4% |
| `judge.go` and sync's `check.go` | 73.5% | 98.1% |
| `wal`, `durable`, and the store's commit, stage and segments | 80.5% | 95.9% |
| The validator's special rules | 104 of 288: 36.1% | 218 of 302: 72.2% |
| The sample of the rest | 547 of 868: 63.0% | 628 of 936: 67.1% |
| All that were tried | 68.0% | 86.7% |
| **All mutants, estimated from the sample** | **65%** of 6,769 | **76%** of 7,025 |

**The aim of 90% is met for the checks, and missed for the whole.** In the sample, `followtree` is at 57%, `posts` 61%, `blobs` 63%, the replica 64%, sync 67% and the rest of the store 76%.
We wrote few tests against the sample's own survivors, since that would raise the estimate more than the quality.

What the figures leave out:

- The budget makes them a lower bound. A survivor on a busy path met about half of the tests that reach it. Three survivors among the special rules were then made by hand, and each failed a test that the budget had not reached.
- Negated conditions are easy to kill: 95%, against 78% for boundaries and 81% for dropped terms.
- The tests of the API and those with real processes took no part. Nor did tests that take over 20 s: one after, and before also the store's failure of every write. The first run had no model checker yet, and left out one test that was failing.
- Two mutants of the first run made a test wait for ever. They were not counted as killed.

No survivor was a bug in the code. These are the worst mutants that no test had noticed:

- A seal with a false signature was accepted if it came with a true polka.
- A change of the registry was judged valid before its bytes had arrived.
- A second digest from one signer was never reported as evidence.
- A segment's name was not synced if two stages came before the sync, and a failed fsync was forgotten.
- A restart found only the first segment of staged blobs, and a lock's blobs were dropped with those of failed rounds.
- Nearly any line of `repair.go` could go, even the one that sends the request.

## The second pass

A second review planted twelve one-line bugs, and three passed every quick test. One took a third of nil prevotes for a quorum. Another skipped the check of writers' signatures for a header that came with its parent's commit.
The first now fails a transcript of `consensus` and the model checker, and the second fails `TestABlobWithoutItsWritersSignatureIsRefusedInEveryKindOfFreshHeader`. We saw each fail with its bug planted.

The first pass had left 76%. What survived was mostly in code that only whole networks had tested: 2,000 followers form their trees, and a node catches up, with most of the rules for doing so removed.
`validator` and `registry` had no tests of their own at all. So we gave each part a harness that takes one step at a time, and wrote tests from each rule's stated purpose, with its boundary. They take about four seconds in all.

Tests that are written against known survivors prove little about other mistakes. So we kept back 15% of the mutants, by the SHA-256 of each one's package and text, and first ran them once the tests were written.
A few of them had been seen before under another name, since `voter` and `followtree` were reshaped in between. The way from a post to a block is left out, because it is being replaced.

```sh
make mutants MUTANTS='-sample 85 -budget 3s -seeds 40'   # before, on the code of 6060c07
make mutants MUTANTS='-sample 85 -budget 8s'             # after, at a102109
make mutants MUTANTS='-from 85 -sample 15 -budget 8s'    # kept back, at a102109
```

| Killed, on 8 cores of one machine | Before | After | Kept back |
|---|---|---|---|
| `chain` | 510 of 579: 88.1% | 585 of 589: 99.3% | 94 of 104: 90.4% |
| `consensus`, `voter`, `signer`, `pending`, `forks` | 865 of 882: 98.1% | 907 of 926: 97.9% | 179 of 183: 97.8% |
| `validator` | 334 of 465: 71.8% | 427 of 469: 91.0% | 62 of 73: 84.9% |
| `catchup` | 452 of 680: 66.5% | 748 of 788: 94.9% | 120 of 133: 90.2% |
| `followtree` | 268 of 482: 55.6% | 477 of 490: 97.3% | 67 of 73: 91.8% |
| `registry` | 36 of 65: 55.4% | 60 of 65: 92.3% | 16 of 17: 94.1% |
| `peers` | 86 of 113: 76.1% | 95 of 113: 84.1% | 9 of 11: 81.8% |
| `replica` | 89 of 167: 53.3% | 134 of 165: 81.2% | 27 of 33: 81.8% |
| `store` | 798 of 1,046: 76.3% | 1,006 of 1,140: 88.2% | 197 of 223: 88.3% |
| `clock`, `proposers`, `wal` and the rest | 186 of 201: 92.5% | 194 of 201: 96.5% | 33 of 38: 86.8% |
| **All** | 3,624 of 4,680: 77.4% | 4,633 of 4,946: 93.7% | 804 of 888: 90.5% |

**The aim of 90% is met:** 5,437 of all 5,834 are killed, or 93.2%. The 90.5% is the better guide to a mistake that nobody has thought of, and its sampling error is two points either way, so it does not show that such mistakes are caught nine times in ten.
Drawn as in the first pass, the files with checks and the special rules have 2,104 of 2,151 killed (97.8%), and the fifth of the rest 637 of 707 (90.1%).

- The run before had a smaller budget, which makes its figure a little too low. Other changes landed in between, so the mutants are not quite the same.
- All 397 that were not killed count against us, the one that hung too. We did not sort out the equivalent ones. The largest group is 46 in the store that ignore an error.
- No survivor was a bug in the code. The worst of those that were kept back let a validator precommit without making the blobs durable itself, sign before it had listened for followers, and send a new session nothing.
  Tests for these and some others came after the run. With them that sample, which is then no longer fresh, has 818 of 885 killed: 92.4%.

## The way of a post

It was rewritten, and got new tests of each package by itself. These were first written from what the code must do, and only then held against the mutants.

```sh
bin/mutants -files '/protocol/(posts|blobs)/|validator/(proposer|supply)\.go' -seeds 20 -slowest 6s -budget 4s   # four minutes on 4 cores
```

| Run | Tests | Killed |
|---|---|---|
| `e045247`, `posts` and `blobs` only, before any mutant had been seen | Of those packages and `validator` | 1,365 of 1,542: 88.5% |
| `25d32e0` | The same | 1,519 of 1,679: 90.5% |
| `1d3cb3b` | All that take under 6 s | 1,557 of 1,698: 91.7% |
| `2b6cfd5` | The same | 1,576 of 1,702: **92.6%** |

In the last run `blobs` had 363 of 384, `cache` 29 of 31, `shard` 69 of 79, `posts` 254 of 279, `order` 155 of 162, `pool` 309 of 323, `queue` 281 of 310, and the validator's two files 116 of 134.
Twenty slow tests took no part, nor did two of the simulator's that were failing. Only the first figure is of mutants that no test was written against, and no survivor is excused.

The two worst survivors got tests after the run: `MakeDurable` could report success after a failed sync, and posts that no block could use could spend their namespace's tokens. Of the rest, most only save time or memory.
No test tells the following from their absence. The reasons are from reading:

| Where | What | Why |
|---|---|---|
| `Pool.finish`, `signAgain` | Handing out receipts that a post has collected | Every request that could use them has had them from `Commit` |
| `Pool.Commit` | `post.state == Spent` | `Renew` follows, and judges the signature again |
| `planner.pick`, `request` | A second look at a signature, or at `void` | `arrange` and `verify` have nearly always dropped such a post |
| `Queue.Signatures` | `slices.Contains(post.Refs(), ref)` | The next term implies it |
| `Load.Fits` | `Reserves` | With no excess the other test passes too |
| `Puller.OnPiece`, `pieces.add` | The count of what is owed, and the commitment | Each checks what the other does, for a repair |
| `Fetcher.endTurn` | `StopCollecting` | It frees memory, and the queue refuses the blob anyway |
| `proposer.name` | `Spread` and `Receive` | `tend` spreads the staged blobs just afterwards, so only the overlap with the disk is lost |
| `proposer.draft` | Dating a header no earlier than the pace allows | It is sealed only once that time has come |
| `Offerer`, `Forwarder`, `StageEarly`, `Spread`, `trim` | The early returns when nothing has changed | They only save time |
| `Intake`, `Spreader.Tend`, `Server.Sweep`, `rations` | Forgetting clients, rounds, pieces and accounts | A leak, which no test measures |

### After the work on stalls and overload

That work added held posts, the capacity, the estimate of slowness and spreading ahead of a height, and the score fell below 90%. This time we also tried `timing` and `deadline.go`.
We kept back 30% of the mutants, and looked at none of their survivors until the tests for the other 70% were written.

```sh
bin/mutants -files '/protocol/(posts|blobs|timing)/|validator/(proposer|supply|deadline)\.go' -seeds 20 -slowest 6s -budget 4s   # three minutes on 6 cores
# with -sample 70 for the first column, and -from 70 -sample 30 for the second
```

| Killed | Written against | Kept back | All |
|---|---|---|---|
| Before, `de689ef` | 1,403 of 1,595: 88.0% | 571 of 647: 88.3% | 1,974 of 2,242: **88.0%** |
| With the new tests | 1,502 of 1,583: 94.9%, at `836b779` | 588 of 646: **91.0%**, at `00a0b9b` | |
| With tests for some of those kept back, `a8f6d94` | | | 2,104 of 2,221: **94.7%** |

| Killed | Before | Kept back, at `00a0b9b` | All, at `a8f6d94` |
|---|---|---|---|
| `blobs`, with `cache` and `shard` | 493 of 548 | 151 of 160 | 521 of 548 |
| `posts` | 268 of 309 | 82 of 88 | 292 of 307 |
| `order` | 236 of 259 | 65 of 70 | 242 of 249 |
| `pool` | 378 of 436 | 107 of 117 | 418 of 432 |
| `queue` | 330 of 371 | 90 of 103 | 336 of 366 |
| `timing` | 28 of 29 | 15 of 15 | 28 of 29 |
| The validator's three files | 241 of 290 | 78 of 93 | 267 of 290 |

The 91.0% is the better guide to a new mistake. Its sampling error is two points either way, and the validator's files (84%) and the queue (87%) are below the aim in it.
Between 27 and 30 slow tests took no part in each run, among them most of the floods and the adversary's attacks. No survivor is excused, and none was a bug in the code. These were the worst:

- A validator never measured how slow the network is, so no wait was ever stretched.
- Nothing was spread ahead of a height, or the slots that this had spent were given out again.
- The remembered ages had no bound, and were never forgotten.
- An origin sent a region any number of stripes.
- A seal could carry a forged signature of a post in the commons.
- A proposer that hung up after a quorum of opens was awaited for the whole time.

Eight conditions could change nothing, and are gone. We had hoped for more dead code. But `Pool.finish` and `signAgain`, which the table above takes for redundant, are needed when a wrong clock is put right, and now have a test. So has the date in `proposer.draft`.

The tool still evaluates a term that it drops. So a term that checks a signature still voids a forged offer, and its mutant can survive although a test fails when the term is deleted by hand. That makes the queue's figure a little too low.

## The survivors in the checks

These are from the first pass. Of the 36, four are killed by tests that came after the run. The other 32:

| Where | Mutant | Why no test can tell |
|---|---|---|
| `Registration.validate` | ignores that a key is off the curve | The point is then left as the identity, which the next term refuses |
| `Machine.Header` | takes the zero proposal | Its hash is zero and its header nil, which is the answer anyway |
| `prevoteProposal` | does not ask whether there is a proposal | Without one the verdict is `Early` |
| `tally.add` | a tie changes the best block | Only its power matters short of a quorum, and two blocks cannot both have one |
| `tally.advance` | recomputes the honest round once more | The result is the same |
| `NewGuard` | ignores the result of `Check` | The error is still recorded, and there is then no commit |
| `watch.keep` | replaces the highest commit at the same height | It has no rival, so it is of the same block |
| `Memory.Latest` | a tie of the two heights | They differ in parity, so they tie only at height 0, where nothing is signed |
| `decodeFrame` | refuses a last entry with no body | Every kind refuses that |
| `judgeSeal` | gives a final verdict again | It is the same one |
| `validateDate` | `<=` for `<` | A header dated as its parent has already been refused |
| `settleRecord` (2), `relock` | the handshake is not marked settled | The end of `settleRecord` does it before `Next` returns nil |
| `handleLoss` | keeps the height of a recovery | The new floor is at least as high, and explains every statement through it |
| `Voter.step` | drops `ok` | There is then no polka either |
| `Voter.step` | takes the machine's next action before the pending effects are taken | They are queued in the same order |
| `Voter.Builds` | does not ask for its own open | Without one, the last statement is an adopted one, which the other term refuses |
| `Voter.resume` | ignores a false signature in our own record | `signer.Open` has verified the latest one and the log has checksums, so only a forged record has one |
| `Store.persist` (3), `restage` (2) | goes on after a failed write | The fuse has blown, so the call still fails before it commits or removes anything |
| `frameFollows` | looks one byte further | No frame fits there |
| **Not equivalent, but no check** | | |
| `Signer.save` | rewrites the log one byte sooner | |
| `segments.write` (2) | gathers small records differently | The bytes are the same |
| `segments.read`, `readLog` (2) | the wording of an error, or which of two is given | |
| `segments.scan` | does not close the file | A leak at the start, which we do not test |

## Every message that a peer can misuse

The table in `replica/forgeries_test.go` has 67 misuses, each sent between all four pairs of roles. A check for a ban alone would pass if the message did its harm first, and a check of the status would miss a changed vote.
So each test runs a twin that is not sent the message, takes both through an honest height, and compares all that they send, dial and report.

It catches today's forms of the review's bugs: an unverified polka in a seal, and a stream or a seal out of turn. `judge_test.go` catches the third, a header that lies about who missed a turn.

## The special rules

All stay. Each figure is from a scene with one validator, so it is the gain when the rule applies. We did not measure what any of them does to the p99.

| Rule | With | Without |
|---|---|---|
| `proposerIsGone`: the nil prevote | 70 ms | 300 ms |
| `proposerLost`: the nil prevote | 200 ms | 2 s |
| `proposerBehind`: a proposer that needs two round trips to catch up | keeps its round | loses it |
| `askThoseAhead`: asking one that has the commit | at once | 500 ms |
| `isCutOff`: asking for a seal, with no link to the proposer | at once | 1.45 s |
| `isCutOff`: asking for votes, when nearly all have come | at once | 350 ms |
| Asking for a seal on which a third has voted, or for a polka's header | 30 ms | 1.45 s, 350 ms |
| `nilRounds`: the next proposer's seal | at once | 300 ms |
| A post has waited a whole interval: the seal | 1 s | 1.25 s |
| A full stream is due at its tick: the nil prevote | 1.75 s | 2 s |
| `awaitsPoll`: a later round's block | has the blob | is empty |

`linger` and `maxLead` already had tests in the simulator. We switched off those two, `awaitsPoll`, the full stream's rule and the six other rules that the table names by hand, and saw a test fail each time.
Our first test of `isCutOff` had four validators, and passed through the other branch of the rule. The mutants showed that too.
