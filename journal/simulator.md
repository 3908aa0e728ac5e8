# The simulator

**The problem.** The promises break only on schedules that real processes almost never take: a power
cut between two particular writes, a lock that one validator holds and the others do not. Such a
schedule must be cheap to try and, once met, possible to replay.

## Choices

**Real replica, store and log; simulated everything else.** A model of the store would run faster,
but "durable before it is sent" is a claim about the real one. It turned out to cost little: in a
profile of 3,000 seeds, checking signatures was over half of the time and opening stores 7%.
A seed takes about 0.1 s. A cache of verified signatures would about halve that, but it would be a
test switch in `chain`, so most networks have four validators instead.

**Pebble stays outside the dice.** It flushes and compacts on its own goroutines, so "the 17th write"
is not a function of the seed. Crash points are therefore the writes to our own files and the fsyncs
of Pebble's log, for which the replica waits. A power cut keeps exactly what Pebble had synced, which
is the same data whatever the background has done. Pebble's own way to keep some unsynced blocks
draws its random numbers in the order of a map, so the simulator tears our files itself, at any byte.
The price: it never tears Pebble's files. The store's own crash tests do.

The first replay test failed in 4 seeds of 1,000, and only on a busy machine. The runs were
the same; the trace named Pebble's log file, whose number depends on a race with a compaction.

**A process that loses power runs on.** To stop in the middle of a call would need a panic through
code that holds locks. Instead the disk is copied at that write, and the process finishes its call
unheard, on a disk that nobody reads again. A kill keeps the same disk, unsynced bytes included,
so that a later power cut can still take them.

**Liars are wrappers.** A liar runs an honest replica, which keeps it in step with the chain, and its
tactics rewrite what that sends. The strongest is also the simplest: tell every validator that you
vote as it does.

**Contests.** Each validator asks for what it lacks within 350 ms, so a lost vote rarely decides a
round. A contest hides chosen votes by their content, whoever passes them on, and shows the seal to
just a quorum. About a fifth of all runs reach a re-proposal, and one in twenty two conflicting locks.

**Few kinds of fault in each run.** A seed draws one to six kinds, and one to three tactics for a liar,
so that its chain keeps moving and each kind gets runs in which it dominates.

**A made-up past.** Blobs are held for ten blocks past their window, and a run has about thirteen.
So only 17 runs of 10,000 reached a rebase. Starting some on a chain of 12 to 27 blocks made that 1,184.

**Rules as well as promises.** An ignored lock forks the chain only if a second rare thing follows.
The witness therefore also checks, from what was sent, that a lock yields only to a later polka,
that a locked block's blobs survive a restart, and that a floor covers all that was signed.

## What the planted bugs taught

- A floor at T instead of T + 2 passed 20,000 seeds. The audit excuses a second signature if no peer in
  the handshake held the first, even when the validator had noticed its loss. Hence the check on floors.
- A floor at T + 1 still got past it, because no run wiped a validator that was alone in having committed. Now one fault does just that.
- Evicting the current stream's blobs was no bug by itself: they had been staged, and came back from disk.
- One bug was "caught" by a seed that failed without it too. The script now checks that.

## Failures that were the simulator's own

Each check was corrected, and its seeds are kept.

| Seeds | What was wrong | Now |
|---|---|---|
| 324, 600, 1402, 2065, 2884 | A liar offered a one-byte blob that was also in a batch, and so split it. Nothing can prevent that | The offer is recorded as the post that it is, and `docs/promises.md` says so |
| 1464 | A crash hid a commit, so the calm ended one block before the audit's goal | Heights found at a restart count |
| 1676 | One write of sync committed a block and pruned it, so it could not be read back | Blocks below `Kept` are not read back |
| 2052, 2577 | Liars and validators whose clocks were days ahead made a quorum, and dated a block | Such clocks and the liars together stay under a quorum. That hid a real bug: see [clocks.md](clocks.md) |
| 15690, 36544 | A node 120 ms away, or several such hops, had to be within one 100 ms block of the tip | A follower is allowed the travel time. Validators were too, wrongly: they are held to one block again, and pass |

The bugs that it found in the system are in [bugs.md](bugs.md). None broke agreement: they were about getting a post
answered or a node back.

## Long runs

At `a7a26ce`, 200,000 seeds committed 2,801,965 heights, and none failed. So many reached:

| Path | Runs | Path | Runs |
|---|---|---|---|
| A re-proposal | 41,492 | Sync at the pruning edge | 38,411 |
| Two conflicting locks | 7,937 | A rebase | 24,509 |
| A skipped round | 12,520 | A damaged block repaired | 10,467 |
| Votes or streams resent on request | 195,941 | A floor after a lost record | 31,879 |
| A blob pulled by hash | 141,237 | `barge recover` | 6,811 |
| Signed messages resent after a restart | 75,928 | Evidence of equivocation | 29,043 |

Earlier long runs failed on seeds 108690, 134666, 152162 and 196914. Each was fixed, and stays as a regression test. Seed 192299 was [a fault of the check](bugs.md#the-simulators-check-was-a-stroboscope).

Seed 176828 passes, but takes over seven minutes: it has thousands of tiny blobs waiting for blocks of 255. A profile put 83% in `spreadPosts`, which compares every waiting blob with the whole front of the queue
on each pass. With six blobs a block that is nothing. It is not mended, and would be the first thing to try for much larger blocks.

## Recovery under faults, and the bound on rounds

2027-01-05. An independent review halted the chain twice with `barge recover`, and once made a height last minutes. The seeds had run that command 6,811 times and seen none of it, for three reasons.
The faults stayed within f, so once the storm ended the quorum never needed the validator that had recovered. A validator that had lost a disk was excused from the rule on locks altogether. And any height passed that ended within 90 s.

So 16% of the seeds are now [outages](../internal/lab/sim/README.md#what-a-seed-can-draw), in which a third never comes back, and the record must excuse each lost lock.
Every height on a timely network is held to [three honest rounds](../internal/lab/sim/README.md#what-fails-a-run).

At `8d566bf`, 10,100 seeds committed 152,505 heights, and none failed. They are seeds 1 to 10,200, less the 100 with blocks of 255 blobs or with 20 validators or more, of which some take minutes.

| Path | Runs | Path | Runs |
|---|---|---|---|
| An outage | 1,552 | A recovery | 1,506 |
| just after a lone commit | 199 | A crash ordered in one | 429 |
| just after a lone lock | 399 | A lock made whole again | 57 |
| A damaged blob of a lock | 96 | A lock released | 125 |
| Charged for a second signature | 171 | Charged for a lost lock | 2 |

In 17 runs the liars and those charged reached a third, which ended the run before the calm was over.

The bound applied in 70% of the seeds, to 32,441 of the 60,486 heights of the calm. The conditions leave out, among others, the first rounds of the quarter of the seeds whose regions are 120 ms apart.
Of those heights, 2,080 went past round 0, four took two honest rounds, and none took three. Random liars are therefore a weak test of it, and the adversary's saved attacks are now held to it too.
One of them, `masked-polka`, takes ten honest rounds on the earlier core at `5e04108`.

| Planted mistake | Caught by seed | As |
|---|---|---|
| A recovered lock is never released | 22 | a halt |
| A peer chooses the recovered lock | 197 | a lock without a precommit. The halt needs the blobs to be evicted as well |
| A validator that alone committed cannot recover | 723 | a halt |
| A locked block is offered again only after round 8 | 6 | five honest rounds in one height |

Two seeds failed on the way, both by mistakes in the new checks:

- **611.** An outage lengthens the storm, and this seed's overload then posted more than the calm could commit. We spread the same number of posts over the longer storm, which [a review undid](audit.md#the-tests-that-were-changed).
- **3255.** A quorum whose clocks were 8 s ahead dated a block. Once they were right, proposers waited for that date, and the height took four honest rounds.
  That wait is a known cost of wrong clocks, but the argument for the bound had not excluded it. It now does, and so does the check.

The review's own scripts pass on the new core. Its two recoveries commit 4.6 s and 1.5 s after the command, and its masked polka costs no honest round among 31 or 120.

## Machines that run short

2027-01-05. On real machines a flood stopped the chain, and on one crowded core most posts were never saved. No seed could show either: work was free, and a downlink took any number of bytes at once.
So a scenario can now have [limited machines](../internal/lab/sim/README.md#limited-machines), and be held to [a bound on work](../internal/lab/sim/README.md#what-fails-a-run).

| How to charge for CPU | Why, or why not |
|---|---|
| The time that the code really took, as `BenchmarkValidators` does | A seed would not replay |
| Counting the calls that check a signature | It needs a test switch in `chain`, or a build with another library |
| A price for each type of message | Each new message would need one, and a forgotten one would be free |
| **Prices by size, lane and the signatures among a message's fields** | Chosen. It pays for signatures that a replica ignores, and not for what a replica computes by itself |

The prices are those of [validators.md](validators.md) for the slower core, rounded. At `28c6a8f`, `TestAFullBlockAmong120CostsAboutWhatItReallyDoes` (tag `long`) gives 108.5 ms for a full block, where a one-core VM needs about 100.
That is one total at one size, so the single prices are rough.

Links are modelled by segment, with a window, because slow start and loss at a full downlink both depend on it. On a round trip of 200 ms, a full blob takes 728 ms over a new connection, 132 ms over a busy one, and 716 ms after a pause of 3 s.

### What they show

"Origin" is the protocol of `6060c07`, in which a post's origin spreads it. "Proposer" is the draft `8aef6f2`, in which only the proposer does. Both had this simulator. Times are simulated, and each cell is the one run of its seed.

**The shortage of CPU is reproduced.** `TestNodesThatShareACoreSaveEveryPost` has 50 validators and 10 followers on one core, at 3 blobs a second for a minute.

| | Origin | Proposer |
|---|---|---|
| Unsaved of 180, a minute after the last post | 170 | 0 |
| The same with real processes | 178 | 0 |
| Blocks, and the rounds that they took | 23 in 47 | 65 in 66 |
| Bytes received for each byte posted | 3.1 | 2.4 |
| Most of the bound on work that was used | 146% | 57% |

That core is 2.5 times as fast as a VM's. With a VM's, the origin's way saved none.

**The flood is reproduced only as a delay.** In `TestAFloodByAThirdOfTheValidatorsDelaysNoRegisteredPost` 10 of 31 validators flood, and cores and links are 31/120 of a VM's.
The longest wait is 3.44 s by the origin's way and 1.49 s by the proposer's, against a limit of 2.5 s. A validator receives 18.8 and 5.2 bytes for each byte that the registered namespace posts.
But in no run did the chain stop, as it did on real machines, and every run that ended saved every post. These are the other runs, made while the bound's terms and the flood were still being set:

| Validators | Core, as a part of a VM's | Mbit/s | Volleys a second | Origin: longest wait; most of the bound | Proposer: the same |
|---|---|---|---|---|---|
| 16 | 16/120 | 100 | 20, one offer fewer | not taken; 117% | not taken; 58% |
| 31 | 31/120 | 100 | the same | 2.58 s; 98% | |
| 49 | 49/120 | 100 | the same | 1.48 s; 131% | |
| 16 | 16/120 | 100 | 20 | 2.71 s; 82% | 1.54 s; 62% |
| 16 | 16/180 | 100 | 20 | | 3.47 s; 57% |
| 16 | 16/240 | 100 | 20 | 3.75 s; 107% | 6.89 s; 61% |
| 16 | 16/120 | 30 | 20 | 2.68 s; 74% | 2.26 s; 60% |
| 16 | 16/120 | 20 | 20 | 4.16 s; 71% | 2.45 s; 47% |
| 16 | 16/120 | 15 | 20 | | 2.61 s; 47% |
| 31 | 31/120 | 26 | 2 | 3.42 s; 81% | 1.61 s; 54% |
| 120 | 1 | 100 | 2 | stopped after 17 s of 33; 143% | 2.61 s; 208% |

- The likely reason that the chain goes on is that a replica's own computing is free here. In a profile of the first row, over a third of the time went to reviewing the shared queue on every pass.
  That grows with the flooders, and makes their full rate too slow to simulate among 120. We have not shown that it is the cause.
- Among 120 the draft breaks the bound as soon as the flood begins. One validator had 4.2 MB of shards from honest peers when 7 KB had been named, probably the liars' stripes, which honest neighbours relay to a proposer.

**The bound's fixed terms were set by trial.** With 4 KiB added to each blob no seed came near the bound, since most seeds' blobs have 300 bytes at most. With 1 KiB, and 1 KiB a second for each validator, the origin's way failed 5 of 100 seeds.
The draft failed 1 of 200, mostly on parts and seals that were sent again. With 2 KiB a second, the origin's way fails seed 53 of the first 100, and the draft none of 400.

Seeds 1 to 100 took 31 s of CPU before and 30 s after, on shared cores, though five of the latter ended early.
One check was wrong on a busy machine: seed 9 blamed a replica for a session with a revoked follower while the news of that session was still in its inbox. A session now counts once the replica has been told of it.

## The time that the tests take

`make test` took 30 minutes on 32 cores, most of which were idle. Its last steps ran side by side, but the longest set their pace.

| Step | Before | What we changed |
|---|---|---|
| The simulator with the race detector | 965 s, for tests that need 270 s of CPU without it | A simulation has one goroutine, so only Pebble's goroutines and state that simulations share can race. The seeds reach both, and only they are now raced |
| The simulator with the tag `long` | 450 s | It runs beside the tests with real clocks. Three scripts of 29 to 51 s no longer run before the others |
| The store with the tag `long` | 400 s, nearly all in one test | That test draws the same damage, and tries it on every core |
| The store with the race detector | 200 s, while the next step waited | It needs no real clock, so it is among the last steps |

A third of the simulator's CPU time checks signatures, and a cache that its nodes share would save most of that. We did not build one: it would need a hook in package `chain` or a second stand-in for the library, and the simulator is no longer on the critical path.
What is left there is the real time of the tests with real processes, about 500 s, and that of the flood in package `p2p`, 256 s.

## Fresh seeds for version 1.0

At `eb700bd9`, `-from 7000000 -seeds 10000` failed on 7 seeds and on 4 of the 400 longer storms. None lost data, forked or gave a wrong answer.

| Failure | Seeds |
|---|---|
| Over the bound on work, mostly with votes and commits, as in bug 1062 | 7001459, 7001756, 7003834, 7005143 |
| The same with stripes, as in bug 1065 | 7000951, 7007220 |
| Too many honest rounds (bug 1164) | 7000111, and the longer 7002557 |
| A backlog that does not drain (bug 1163) | The longer 7000797, 7001117 and 7002897 |

The first two rows are matched to those bugs by their bytes alone.

## Fresh seeds from 11000000

We ran 7,000 seeds with the fixes of bugs 1064, 6421 and 7222, in batches of 1,000. Two failed, both on the bound on work: 11001140 by 0.3%, and 11005420 by 0.05%. Stripes were the largest part of their bytes, as in bug 1065, but we traced neither. None lost data, forked or left a post unsaved. A run of 10,000 without them was cut off before it gave a result.

## Fresh seeds from 12000000

At `21c53385` we ran 10,000 seeds and 400 longer storms, in batches of 500 seeds. Five failed. None lost data or forked.

| Failure | Seeds |
|---|---|
| One honest round too many ([bug 7762](bugs/a-late-loss-notice-costs-a-round.md)) | 12004953, 12005751 |
| Over the bound on work, mostly with stripes, as in bug 1065; not traced | 12005045 |
| A post still waited 97 s after the storm, on a live chain; not traced | The longer 12004005 |
| A wrong "expired", which was [the simulator's own client](changed-tests.md) | 12006272 |

With the last fix we ran as many from 13000000. Two failed, and we traced neither. Seed 13007420 was 0.1% over the bound on work, mostly with stripes. In the longer storm of 13004697 a post still waited 92 s after the storm.

Those four untraced runs pass with version 4's code. A seed takes another path once the code changes, so that proves no fix. Their symptoms are those of bugs 1065 and 1163, which stay open.

## Fresh seeds from 5200000

`ecb97b9e` played 10,000 seeds and 400 longer storms, with the bound on work tightened, and with honest peers held to their budgets. **One seed failed,** by [13454](bugs/a-lying-contact-keeps-an-archive-filling.md), and three longer storms: two by [13453](bugs/a-longer-storms-backlog-outlasts-the-calm.md), and one by [a mistake of the witness](bugs/the-witness-saw-pruned-blocks-committed-late.md). None lost data, forked or answered wrongly. The seeds with records, joins or cold folders were not among them.
