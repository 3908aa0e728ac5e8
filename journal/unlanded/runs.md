# Runs and notes of the unlanded work

Each part continues the page that it names. The commits after `18e90a58` are not in this repository.

## [many-machines.md](../many-machines.md)

### Three runs of each

Single runs cannot tell the code from the machines, and one machine cannot emulate regions among 520 nodes. So two questions are still open:

9. What are W1, W2, W4 and W5 in three runs that pool 1,000 posts, in turn with `b930fe78`? Where does each miss spend its time?
10. What are A2 to A5 among 120 validators in three runs of the released code?

### Tidewater

`18e90a58` and `b930fe78` played each job in turn, seed by seed, each under its own driver. [BENCHMARKS.md](../../BENCHMARKS.md) has the waits.
The hosts withheld 3% of the median machine's processor time, and at most 17%. In `eager` with seed 2, one validator of each build was being profiled.

These are the mean stages of the three runs, in seconds. The machines' clocks drifted apart by some 30 ms, which moves time between the first column and the last.

| `18e90a58` | To a validator | To the proposer | Until the seal | Votes | Disk and follower |
|---|---|---|---|---|---|
| W1, all | 0.02 | 0.18 | 0.09 | 0.33 | 0.07 |
| W1, the slowest 2% | 0.04 | **0.65** | 0.10 | 0.36 | 0.06 |
| W2, the slowest 2% | 0.03 | **0.83** | 0.18 | 0.38 | 0.12 |
| W2 with loss, the slowest 2% | 0.00 | **1.72** | 0.22 | 0.52 | 0.06 |
| W4, the slowest 2% | **1.47** | 0.59 | 0.24 | 0.47 | 0.05 |

- **W1's median is distance.** In seed 1 a single post that missed no block took 0.57 s, and the votes alone take 0.33.
- **The tails of W1 and W2 are bursts that overflow six blobs.** In seed 1, each of W1's 15 posts over 1.1 s had waited behind a full block. Nothing is pushed after such a block, so the next proposer asks, and has the bytes 0.2 to 0.4 s after that seal.
  Our first guess was that one gateway carries a whole burst through TCP windows of ten packets, which is what `ss` showed on the long links. The traces show that a burst already uses all three gateways.
- **With loss, that fetch takes 0.4 to 1.2 s,** so heights are slower and more blocks are full. We did not look at the windows under loss. An earlier switch to BBR was not tried.
- **W4's slowest posts wait for an honest validator,** for up to 3.4 s in seed 1. That fits followers whose three gateways all flood. [flooded-gateways.md](../flooded-gateways.md) has what was tried.
- **W5 drains 180 posts at six a block,** and each of those heights has the same fetch.

**Pushing after a full block gained too little.** The commit "Try pushing a post again after a full block" does so if a recent block had room. The next one removes it.

| Mean; p99 | Without | With |
|---|---|---|
| These machines, seed 1: `18e90a58`, and 80 minutes later `be4fc39f` with it | 0.69; 1.25 | 0.68; 1.33 |
| `TestTheWaitInFiveRegions` with 40 validators for 330 s, seed 1 | 0.71; 1.36 | 0.70; 1.35 |
| Seed 2, where the run without is over that test's limit for 30 validators | 0.71; 1.59 | 0.72; 1.36 |
| Seed 3 | 0.71; 1.26 | 0.72; 1.23 |

**W9 still missed** in one run of `be4fc39f`: the longest gap was 2.22 s, and 5.4 s at a follower. The longest of 616 waits was 3.22 s. A follower took up to 109 MB.

### Bytes written

At the eager pace a block has about 215 kB of blobs, so 1.2 allows 43 kB more. A follower writes 32 kB more, and a validator 71. Files' sizes and the code give this account:

| For each block | kB |
|---|---|
| The signing log: two frames of two pages each, in two copies. They are mostly the others' votes | 33 |
| The index's log and the catalog: the header and a certificate of 81 signatures in each | 12 |
| Pages that a sync writes again: the ends of the segment, the index's log and the catalog, and the catalog's slot | 16 |
| The rest: the index's tables, further syncs of rows, the signing log's summaries | 10 |

So the first two rows alone are over the limit. **The target is missed at the eager pace, and we changed nothing.** The steady pace has blocks twice as large, and gets 1.19 or 1.20.

| Option, none of them built | Would give | Why not |
|---|---|---|
| Leave out the votes of the height before | 1.29 | A validator with a lost record is told less after its peers restart |
| Keep the others' votes in one copy only | 1.29 | The same, once that copy is lost |
| Direct writes of 512 bytes | About 1.24 | Most disks write 4 KiB anyway, so only the counter would fall |

### A validator's processor time

One validator's profile of 95 s has 11.1 s against `b930fe78`'s 10.0. Attestations, which that version lacks, are at least 0.6 s of the difference. Reading sockets is 0.2, while verifying votes fell by 0.5.
The rest is spread thinly. Sorting the peers by their silence at each step is 2% in both versions, and could go. Nothing was changed.

### Harbor

`2d6c6584` played `a4` for 32 s and `a5` for 47 s, with seeds 1 to 3. That is a few commits before the release, and lacks its last changes to fetching and catching up. [BENCHMARKS.md](../../BENCHMARKS.md) has the figures.
The runs began late, and the machines stood idle for 20 minutes. So `a2`, `a3dead`, `a4entry` and the 400 followers were not run, and question 10 is only half answered.

- A1, A4 and A5 were met in every run. No freeze cost a round, so these runs do not show what a lost one costs.
- Small posts missed A3 once, with 1.88 s in the window after the first freeze of seed 1. It was the first run on fresh machines. The cause was not isolated.
- The region was at the tip 17.8, 20.7 and 16.7 s after its return, where 20 are allowed. `eb700bd9` had taken 11.9 s in one run on other machines, so this may be a regression. It was not examined.

## [promise-checks.md](../promise-checks.md)

**Those two have since been fixed,** as bugs [1200](../bugs/a-newer-copy-hid-a-receipt-that-held.md) and [1201](../bugs/a-read-during-a-repair-missed-new-damage.md). No byte was wrong or lost. The checks are unchanged, and the seeds were not run again.

### Attempts to break fixes

By a model that wrote none of the product.

**What is promised.** The documents promised four things that the list had only in an older, weaker form, or not at all. They are now F8, F9, K5 and E9.

**Bugs 2, 3, 5 and 6.** Their tests each script one restore, and the simulator has one backup for a node. `TestRandomRestores` goes back to any of many snapshots, again and again, in six cases of the fault model.
At `18e90a58` it found nothing in 300 seeds of each, and a first version nothing in 100. To learn what that is worth, we removed defences and played 12 seeds of each case:

| Removed | Of 72 storms, failed |
|---|---|
| The wait of a start | 4, by a fork |
| That, and the second copy | 10, nine of them by a fork |
| Passes and loss notices | 1, by a second signature |
| Only the second copy, only the passes, or only a recovery's wait for everybody | None |

So it is good at forks, and weak at second signatures. [Bug 552](../bugs/the-guides-frame-size-stopped-an-op-chain.md) was tried with a real OP chain.

**Later fixes.** "Fails" says that the fix's test was run without it, and failed.

| Bug | Fails | Attempt | Find |
|---|---|---|---|
| 1200, 1201, 1220 | Yes | Reading | None |
| 1221 | Yes | Orders that keep a block from a charter's announcement to its last pending height | None |
| 1010 | Not run | Lookups that fail or lie while posts work | **The proxy took no answer for a no, and issued a pointer. One liar's yes changed its certificates.** Both were fixed before the change was merged, and have tests |
| 1004 | Yes | Other namespaces, short pointers, made-up ones in the box, and expiry | A frame that is put again after its restoration has expired must also be restored again, or the old pointer stays at 410 |
| 1202, 1163, 1062 | Yes | Reading, of the first two | None |
| 1105 | Not run | Reading, for replays and retired keys | None |
| 1222, and the start of a new validator without questions | Not run | 360 new seeds with charters, and the box's `turnover` | None |

The fixes of bugs 1063, 1162, 1203 and 1310 have had no attempt but the box's runs.

### Runs before the last fixes

These had four cores. The first four ran in pairs, and were short of CPU for about half of their length.

| Commit | Seed | Chain | Phases | Verdict |
|---|---|---|---|---|
| `18e90a58` | 5003 | eager, expiry | Whole | None broken. S6 and T1 not judged (1). 259 reads fell short of B5 |
| `18e90a58` | 5006 | steady, expiry | Whole | **B2, B3, B5, U1 and U2 broken, by one read:** bug 1200. One more was bug 1201 (2). T1 not judged. 351 fell short |
| `be4fc39f` | 5013 | eager, large | `squall`, `giveup`, `wall`, `mesh`, `tokens`, `turnover` | Held |
| `be4fc39f` | 5011 | eager, expiry | `giveup`, `proxy`, `fork`, `pointers`, `clocks`, `turnover`, `keys` | None broken. 52 reads fell short of B5, and the one that was shown came from a new machine |
| A trial merge of four branches | 5019 | eager, expiry | `flood`, `failover`, `storm`, `backlog`, `wall`, `unlink`, `rot` | Held |
| `6839f292` | 5021 | eager, large | `squall`, `failover`, `tokens`, `wall`, `wreck` | Held |
| `8c51583d` | 5031, 5033, 5034 | | | **No verdict.** They were ended after two minutes, for a newer commit |

1. Fourteen nodes that started at once on full cores took over 5 s to give a status.
2. The box called it not judged, since the cores were full. So whoever reads a verdict must also look at the checks that it excuses.

### Parts on `3e3321f6`

**This commit has had no whole run,** and the fix of bug 1260 came after it. Eight parts shared 14 cores with other work, and were short of CPU for 80 to 95% of their length. So they judge answers, and say little about time. Each began with `blackout`.

| Seed | Chain | Phases | Verdict |
|---|---|---|---|
| 5107 | eager, expiry | `reseal` to `celestia` | None broken. T1 not judged, for 93 checks |
| 5101 | eager | `revoke` to `moves` | Held |
| 5103 | eager, expiry | `expired` to `moves` | Held, and no read fell short of B5 |
| 5108 | steady | `reseal` to `restore` | None broken. T1 not judged, for 27 checks |
| 5102 | steady, expiry | `third` to `laggard` | Held |
| 5104 | steady | `mesh` to `moves` | Held |
| 5113 | eager, large | `squall` to `homes`, where it gave up | None broken. **S6, S7 and F3 not judged** (1), nor T1 |
| 5115 | eager, expiry, large | `revoke` to `unlink`, `charter`, `turnover` | **U2 broken, by 165 reads of one block,** which we take for the box's mistake (2) |

1. Six emptied validators took about 110 s to fetch a thousand blocks, where S7 allows a minute. The box's operator stops after two minutes, and had then recovered one validator too few. So the chain stood still for the rest of the run. Whether quiet cores meet the minute is not known.
2. A node that had refilled its segments was cut off, and the box read a block that was 20 s past its `expires_at`. It served some 500 blobs, and gave 503 from the moment at which it called itself stalled, as W4 allows. With six blobs a block that reading ends sooner. The check is unchanged, so this can recur.

No seed was run again. **Not judged:** all phases on one chain; the keepers at the steady pace; and with `-large`, `reseal` to `tokens`, `reboot` to `celestia`, and all from `expired` on but two. The self-test was not run.

## [simulator.md](../simulator.md)

### Later sweeps

Each ran once. None lost data, forked or gave a wrong answer, but **none of 10,000 has passed together with its longer storms.**

| Code | Seeds | Longer storms | Failures |
|---|---|---|---|
| `18e90a58` with the fix of bug 1062 | 10,000 from 8000000 | 400 | The bound on work: 8009037. An unanswered post, as in bug 1163: the longer 8002597 |
| `be4fc39f` without the fix of bug 1163 | 250 from 8100000 | 10 | None |
| `6839f292` | 1,500 from 8200000 | 60 | The bound on work: 8200451 and 8201370 |
| `2d6c6584` | 10,000 from 9000000, in two halves | 400 | The bound on work: 9000467, 9003499 and 9005797. A payload that is never saved: 9009947 and the longer 9006297. A panic in the simulator's own liar: 9002578 |
| `3e3321f6` with the fix of bug 1260 | 10,000 from 9200000, in two halves | 400 | None of the 10,000. An unanswered post: the longer 9201157 and 9205897 |

- Seed 8200451 has mostly answers to recovery requests. In 8201370 a proposer fetched one blob 94 times.
- The other runs over the bound have mostly stripes, pieces and shards. We match them to bug 1065 by those bytes alone.
- The two unsaved payloads are not traced. Seed 9009947 has three blobs a block and a retention of 2 s.
- The last sweep's two storms look like bug 1163, and are not traced. Of the earlier seeds, 8200451 and 9005797 still exceed the bound on its code.

## [charter.md](../charter.md)

### Where the gap went

`barge bench --wan --validators 20 --followers 50 --rate 2 --reads 5 --replace-validators 20 --seed 1` on three cores, with every node's trace. Each column is one run, in seconds after the old set's last commit. The four changes were not measured apart.

| | Before | After |
|---|---|---|
| The median newcomer has the last block | 0.19 | 0.13 |
| The last newcomer is in its first round | 0.64 | 0.33 |
| The first post reaches a newcomer | 0.94 | 0.37 |
| The first commit | 1.53 | 1.06 |
| The median follower has that block | 1.78 | 1.32 |

- **Followers dialed the new validators only at the boundary.** No post reached the first proposer, which then waited as on an idle chain. They now dial three of them 8 to 24 heights ahead.
- **A follower that crossed before its gateway held that against it.** The gateway's new replica looked like a lost session, so it was the last resort for 30 s. The follower now only asks it again.
- **Each newcomer asked a quorum what it had signed,** although it had a testimony that the charter had not begun. That took a round trip, and a certificate in each answer. Such a start asks nothing now.
- **Each new replica greeted every peer with the last commit,** and some twice. With those answers, that is up to 2.9 MB from each of 120 validators, or 0.23 s of its link. For its first 2 s a replica that takes over now leaves that commit out.

**On 170 machines W9 is still missed,** at 2.22 s in one run of `be4fc39f`. The first block of the wholly new set came about 1.2 s after the boundary. But three of the next four heights lost rounds, and the longest gap was a height that lost two. A follower went 5.4 s without a block.
The cause is not known. Two guesses are untested: addresses spread by one list a second, so some newcomers may have lacked sessions with each other; and all trees form anew, so unfed followers sync from the new validators.

## [full-links.md](../full-links.md)

### A backlog goes to one gateway

A backlog is in no hurry, so its backups buy little. It now takes the route of a payload's pieces, which ended [bug 1063](../bugs/posts-crowd-out-shards-on-slow-links.md).
Gateways that offer a post before they have its bytes would save as much, but a Byzantine follower could then make an honest gateway look late. That was not built.

`TestSaturatedLinksCarryFewCopies`, with `-tidewater-seed` from 1. Its limit is 1.5 copies as shards. A mean of eight seeds is uncertain by about one blob a second.

| Each adds to the last | Seeds | Mean blobs a second | Most copies as shards |
|---|---|---|---|
| `18e90a58` | 4 | 9.5 | 1.85 |
| One gateway, and a new signature without the bytes (`2a79a242`) | 24 | 16.5 | 2.00; three fail |
| A decided block's shards are borrowed even under overload, and stripes follow the capacity | 8 | 16.5 | 1.27 |
| A downlink that is a quarter full counts as bringing shards | 12 | 19.0 | 1.35 |
| A follower begins with a quarter of the capacity | 8 | 19.4 | 1.32 |
| A proposer that deals keeps its round before it opens, and fetches through a window up to its seal | 8 | 20.5 | 1.30 |
| That window is halved, or less | 8 | 22.1 | 1.21 |
| It counts only recent requests, so that a silent gateway cannot fill it | 24 | 20.3 | 1.49 |
| Gaps between shards may grow with the time since the seal | 24 | 20.1, with 11 rounds given up in place of 19 | 1.48 |
| Outside a backlog the window is a third of the capacity again (`f520147c`) | 12 | 19.6 | 1.33 |

**The margin is thin on about one seed in ten.** In the one such run that was traced, bursts of posts still overflowed the gateways' downlinks.

**Two wrong guesses.** A first draft passed 16 seeds of 16, and a small variation of it then failed one of 12. And the smaller window was not measured with Harbor's traffic, whose best rate it cut from 56 to 45 MB/s. It now has a floor on gigabit links.

**Two slips, both still in `3e3321f6`.** `d5f50736` gave every turn a window, but `queue/draw.go` still took a turn without one for a near turn. And the simulator's liar panics on a post without bytes, as in seed 9002578.

| Tried in the simulator, and left out | Seeds | Mean blobs a second |
|---|---|---|
| A near session's bytes under way halve for each 15 ms of queueing | 8 | 19.6 against 19.4, with a third of the drops |
| The same for all sessions | 4 | 17.5 against 18.7 |
| Router queues of 2 s | 4 | 18.9 against 18.7 |
| A backlog is paced to a tenth of each gateway's downlink | 12 | 22.0 against 19.6, with 1.24 copies at most. It would starve a chain that one follower fills |
| The same, only while blocks are full, and faster for such a follower | 12 | 20.8, with 1.31 (`3b923238`). Not measured with Harbor's traffic |

The last two also had drafts for bugs 1064 and 1065. So fewer drops alone gain no rate. In the good stretches of a trace the uplinks were nearly full, since ten validators also feed five followers.

On one machine with 32 cores, by the commands of [BENCHMARKS.md](../../BENCHMARKS.md) with `--drain 1s`, four networks at once and the builds in turn. 80 GB of memory had been touched first.
**The host withheld about 30% of the processor time that was asked for,** and `b930fe78` reached half of its earlier rate at 1 Gbit/s. So these do not compare with the tables above.

| Blobs a second | `b930fe78` | `2d6c6584` | Its lost rounds | Target |
|---|---|---|---|---|
| 1 Gbit/s | 101, 112, 113 | 118, 255, 218 | 3, 0, 0 | 600, missed |
| Five of 16 validators die | 27, 33, 40 | 152, 80, 184 | 1, 1, 0 | 440, missed |
| 100 Mbit/s | 28, 27, 26 | 37, 35, 36 | 0, 0, 0 | 60, missed |
| Six of 20 die | 17, 8, 12 | 25, 40, 27 | 3, 1, 2 | 43, missed |

At 100 Mbit/s a validator received 1.29, 1.54 and 1.48 bytes for each, and the rate is that of `f7519648`. `2d6c6584` also has other changes to failover.

- **Nothing but TCP's losses limits what many senders put on one downlink.** A window that follows the queue cut the drops in the simulator, and gained no rate there. It has not been tried on emulated links.

`1c8410f5` was taken out again. With it, `TestGiftsWithoutBytesOnlyDelayPieces` waited 2.2 s against its limit of 2.

## [return.md](../return.md)

### Bug 1162

A log of every request showed a block that was made just after the heal, and took 6.3 s to cross. Only two validators tried, since it was beyond the others' windows.
All 23 then asked its first holder. The last waited there for 2 s, because a validator leaves such a line only if it has no other request under way.

The fix has three parts. **It was finished too late for this release, and is not merged.**

1. The validators that fetch a late block double with each wait, wherever their windows are. That replaces four cases.
2. A validator leaves the line for its next block once it has nothing else to ask its region for.
3. A block that was asked for nearby in vain counts as absent from the region.

| Simulated; seconds until the validators vote | 1% loss, by seed | Copies over the ocean | No loss | A quarter frozen |
|---|---|---|---|---|
| The limit | 9 | 4 | 6 | 9 |
| `18e90a58` | 9.9 | 3.3 | | |
| Drafts of 1 and 2, not measured apart | 7.8, 7.2, 8.0, 7.8 | 3.6, 3.4, 3.3, 3.2 | 5.6 | 6.6 |
| The same, leaving a line at any time | | | 6.0 | |
| 1, 2 and a draft of 3 | 7.9 | 3.6 | 5.5 | 6.5 |
| **All three** | 7.8, 7.7 | 3.7, **3.8** | 5.6 | 6.8 |

The draft of 2 failed `TestNoCrowdOfLiarsKeepsARegionBehind`: it went on asking liars after one had failed. The second tries now end there.
That failure showed how liars that are good once hold a node for 28 to 34 s, over 20 seeds. With the draft of 3 it was 12 s on each.
That draft failed `TestANodeFollowsTheBranchOfTheNamedBlock`, since it asked a peer nearby only once for a block that it had not announced.

A lossy run takes 20 GB, mostly for the simulated disks. It lasts four minutes with `GOMEMLIMIT=19GiB`, and seven with 8.

## [one-fetch-loop.md](../one-fetch-loop.md)

A third reading saved 50 lines, which are not merged: one view of the store for serving in place of three wrappers, repairs of whatever a reply failed to read, and [one rule for late blocks](../return.md).
It judged the other rules by reading their tests, and did not remove them one by one. Rows are the one job that `b930fe78` did not have. Without their 228 lines the package would still be only 3% smaller than it was then.

**Constants of timing.** At `be4fc39f`, package `timing` declares 60 names in `const`, of which 55 are durations and five are counts. `b930fe78` had 80 and 76.
Five of the 55 follow from others. A search of the rest of `internal/protocol` found five more that stand alone, so **55 durations can be set independently**. With the derived ones that it found at package level, there are 64.

## [one-machine.md](../one-machine.md)

### Why a signed run took half a minute to begin

Since `889ba0e9` the driver asks all nodes together. Whole runs with `--validators 30 --followers 10 --wan --signed --duration 2s` and seeds 1 to 3, in turn on two cores of a busy machine, took 20.0, 19.9 and 18.5 s, against 29.1, 23.9 and 28.2 before.

## [reads.md](../reads.md)

Later the fingerprint was taken in one pass, since `maphash.Bytes` finishes a hash for every 128 bytes. In a profile of 40,000 reads it fell from 18 µs a read to 5, of about 190 with the client.
In five runs in turn on two threads of a busy machine, a read took 50, 49, 44, 50 and 52 µs, against 60, 57, 53, 50 and 56 at `18e90a58`. That is 0.56 to 0.68 of FileServer's rate, and 0.57 to 0.67 before: FileServer's own noise hides the gain.
XXH3 was passed over, since its guarantee against damage is weaker. So was noting the fingerprint when a blob is written, which would spare the first read its SHA-256: the disk's bytes would then never be checked against their commitment.

## [lanes.md](../lanes.md)

### Sharing cores

Lanes without a real clock need no quiet cores, and their need varies as they go from serial tests to parallel ones. They now share every core that no other lane holds.
With only that, a run with an empty build cache took 22:36 at `be4fc39f`, and 505 minutes of CPU. We had guessed that the simulator's serial tests were the longest chain, but they take under three minutes. The last two minutes were the raced seeds alone, mostly in the kernel.

| CPU seconds, user + system, one run each | Ten raced seeds | 60 seeds |
|---|---|---|
| Before | 58 + 77 | 34 + 7 |
| The curve's arithmetic compiled without the detector. Left out | 60 + 75 | |
| `GOGC` of 200 in place of 800 | 67 + 80 | 35 + 2 |
| The detector clears its shadow memory in place (`clear_shadow_mmap_threshold`) | 40 + 5 | |
| The last two together | 37 + 2 | |

`GODEBUG=madvdontneed=0` gained nothing. Under the detector Pebble records a stack for each iterator, which is 30% of the store's slowest tests. That has no switch.

## Harbor on separate machines

`2d6c6584` played `a4` and `a5` with seeds 1 to 3, and 20 followers. Every post was saved.

| | Targets | Small | Batch | Payload |
|---|---|---|---|---|
| Healthy, before either fault | 1, 1.5, 3 | 0.97, 0.93, 0.88 | 1.14, 1.33, 1.03 | 2.06, 1.52, 1.85 |
| Proposers freeze, which cost no round | 2.5, 3, 6 | 1.07, 1.07, 1.05 | 1.20, 1.30, 1.26 | 3.73, 2.34, 1.82 |
| Between the freezes | 1.5, 2.5, 4 | **1.88**, 1.03, 0.91 | 2.28, 1.35, 1.08 | 2.95, 1.47, 1.43 |
| A region goes silent | 4, 5, 8 | 1.30, 1.16, 2.41 | 1.52, 1.38, 2.61 | 1.91, 1.78, 3.60 |
| From 10 s later, through its return | 1.5, 2.5, 4 | 1.23, 1.15, 1.18 | 1.72, 1.32, 1.35 | 2.12, 1.86, 1.96 |

After 15 s away, the region was at the tip in 17.8, **20.7** and 16.7 s. The limit is 20.

In one run of `w9` at `be4fc39f`, which replaces a third of the validators and later all, the longest gap was **2.22** s against a target of 2. A follower took up to **109** MB, where 80 are allowed.
