# Checking the promises

**The problem.** The simulator sees every step, and a client of a real network sees only answers, late and overlapping. Two checkers
would drift apart, and the one for real networks would rarely be seen to fail.

## One checker, for both kinds of observer

Each observation is a span of time, and one thing came before another only if their spans do not overlap. The simulator's spans
have no length. Nothing is judged until the end, so records can be merged in any order.

Expiry was the hard part. To call a 410 early, the checker needs the highest block that could have been committed by then. The
highest that was *reported* is too low for an observer who polls, and would convict honest nodes. The wall clock is too high in a stall, and would
acquit a node that expires by its own clock. The checker takes every block that was reported by then, or whose own time had come.

Signatures are verified only when two claim one position, so a statement costs a map lookup, and a forgery frames nobody.

## Seeing signatures on a real network

Links are encrypted, and the node has no test switch. These were weighed:

| Source | Sees | Misses |
|---|---|---|
| Certificates | Precommits for the block that won | Everything that a restart is likely to get wrong |
| Nodes' evidence files | Conflicts that one node noticed | What it forgot in a crash of its own; and it trusts the code under test |
| A follower played by the recorder | Streams | Votes |
| A validator played by the recorder | All that is broadcast, and it never crashes | Nothing that reaches it; but it costs one of the f |

Chaos uses the first two and the last. The witness is cut off by partitions like any validator.

## Can it fail?

Each check has a unit test in which it alone fails. Four bugs were also planted in real nodes, by hand, on 12 validators and 4 followers:

| Planted | Faults | Verdict |
|---|---|---|
| The signing log is not appended to, and the handshake is ignored | 108 | 40 of 5,247 positions signed twice |
| The handshake is ignored | 108 | 1 of 5,307 positions signed twice |
| A 404 waits for a block 3 s too early | 27 | 123 of 7,546 reads denied a saved blob |
| Blocks expire 2 s early | 27 | 135 ranges and 13 reads were wrong |

The second was caught once in four storms: a validator must lose its disk within the very height in which it signed. So a short chaos run
says little about the handshake, and the simulator and `test/recall_test.go` have to.

## What a verdict hides

An early run on 31 validators kept every promise while honest validators banned each other three times, for a list of votes that
passed a size limit. The protocol rides out a ten-second ban, so only the logs showed it. Since then a ban fails a run.

## An independent review

Someone who wrote none of the node listed [the promises](../docs/promises.md), and checked them with a throwaway client that shares no code with Barge. It verified
blocks and signatures itself, and recorded posts, batches, reads, receipts, lists, events, Alt-DA and Nitro. Meanwhile real nodes were killed, paused,
cut off (also one way), delayed, flooded, wiped, restored, corrupted, kept away for longer than the window, and stalled for longer than it.
A second reviewer extended that client, and a third ran it at commit `d005a21`, six minutes on each of these networks, on one overloaded machine. **No check failed.**
Twelve kinds of false answer, planted in one record, were each caught.

| Network | Validators, followers | Faults | Heights | Blobs |
|---|---|---|---|---|
| Steady | 10, 6 | 171 | 777 | 4,222 |
| Eager, at 92% of the budget | 4, 3 | 641 | 2,295 | 10,357 |
| 60 blobs a block, overloaded | 4, 2 | 159 | 392 | 20,223 |
| Eager, three regions with round trips of 120 ms, cut off at random | 7, 6 | 194 | 2,448 | 5,897 |
| Many followers, a third of them failing at once | 4, 32 | 185 | 429 | 1,642 |
| TCP with 1% loss and a round trip of 40 ms | 4, 3 | 162 | 364 | 1,029 |

| Promise | Checks, in 1,313,456 answers |
|---|---|
| 1. One block at each height; each block verifies against the genesis | 502,513; 107,503 |
| 2. Receipts are true; a node serves every blob of its blocks | 598,041; 570,260 |
| 3. Heights only move forward; `earliest_height` passes only expired blocks | 396,639; 370,845 |
| 4. One signature for each position | 74,168 |
| 5. Exact bytes; no 404 for a saved blob; 410 only after the window; no bytes after it | 631,389; 720,836; 52,366; 28,791 |
| Progress within a minute of healing, with every follower fed (the slowest took 7.7 s) | 249 |
| The long-run budget holds, and no burst is over 11 intervals (the largest was 10.97) | 6,705 |
| No second slot; a batch shares a block, in order; a refused post takes no slot | 43,370; 4,514; 2,412 |
| Lists are whole; events have no gap; rollups' pointers are true | 13,920; 106,808; 6,971 |
| A receipt that is looked up is the newest in its namespace | 36,549 |
| Errors are clear; caches end at `expires_at` | 101,065; 584,962 |

Later reviewers added three networks in which a third of the validators and all the followers leave and return together, and ran all nine at four commits.
No check failed at `9522168` or `8fdffca`. At `e8c53e1` one did: [a repeat got an expired receipt](bugs.md#a-repeat-that-joined-a-waiting-post-got-an-expired-receipt).
With its fix, `f9e92ea`, and the same seeds, none failed in 2,422,822 answers through 1,638 faults, and the same pattern came up twice. The slowest return took 16.4 s.

Then five stricter checks of repeats were added, and a tenth network that is cut off as retry windows end. At `e99604d` they found that [a waiting repeat could take a second slot](bugs.md#a-repeat-that-waited-at-a-cut-off-node-took-a-second-slot).
At `a7a26ce`, with the same seeds, the ten networks gave 2,477,190 answers through 1,655 faults. Fifteen kinds of planted false answer were each caught, and the slowest return took 14.7 s.

**One of the new checks was itself wrong.** It flagged three posts at `c98b7ae` and two at `a7a26ce`, all made *after* the window, because it took a 503 to mean that a post was not accepted.
A node that stops or rebases says 503 to a post that may still commit. The check was amended, each time by one reviewer and read by another, who once found it too lenient.
As it stands it flags nothing in the same ten records, and still fails the record of `e99604d`. No network was run twice on one commit. None of them stages old blocks from a stale peer; only the simulator does.

Earlier runs found two bugs: [an older receipt](bugs.md#a-receipt-that-was-not-the-newest), and, with these same seeds, [a token's share](bugs.md#a-tokens-default-share-was-less-than-a-block).
The check of bursts was also wrong at first: it counted from before a run's first block, but timed from that block. Corrected, it passed on the same record.
The check of signatures is a sample: certificates, what peers had saved of each other's statements, and evidence files. No node lied, and no unsynced write was lost; the simulator covers those.

The first review also ran each of the 12 fuzzers for 45 s, each with a cap on allocation, which found [one loose decoder](bugs.md#a-layout-could-list-any-number-of-blobs).
And it checked the fault tests that their authors had changed, mostly by undoing the fix that each guards. Three allowed more than their reasons called for, and were tightened.

## The tests that were changed

2027-01-05. An independent review read every change since `d4fbc82` to a test, a checker or a fault generator, and asked of each whether it is as strict as before.

**One loosening hid a bug.** Long storms and outages had been given fewer posts, after some seeds missed the calm's deadline. The reason given was true: seed 4910 made 90 blocks in its 90 seconds, and seed 611
filled 94% of its slots. Of 800 such seeds at the full load, the nine that took over a minute were all working off a backlog. But at that load seed 297 failed in another way. The write that released a recovered lock
took effect and yet reported failure, so the node stopped before it announced the release. The release was lawful, but no log would have shown it. It is now announced before it is written.
The full load is back, and only a backlog that full blocks could not commit in a minute moves the deadline.

**Another had no author.** A validator now takes any statement that its record lacks for a lost disk, so the simulator's liars heard their own lies repeated, raised a floor and fell silent: 43 times in 50 seeds,
where it had been twice. That is also why the test of floods failed on 7 of 12 seeds. A liar's replica is no longer shown its own statements. It is twice again, and that test passes on all 12 with no excuse.

| Also loosened | What was done |
|---|---|
| `inRoundZero` excused a liar's later round | Restored, on four seeds |
| `TestFollowersRefuseAFloodByThemselves` let 1% end undecided | None may |
| The retry window was not checked in real time once a quorum's clocks had been even slightly wrong | It is waived only if they were far off, which the old faults never allowed |
| A low floor was excused in any outage with a liar | Only if liars and lost disks hold a third of the power |
| The seeds that once failed drew other scenarios | Their 39 old scenarios are saved and replayed |
| The scripted attacks on locks still attacked, but nothing said so, and two of the three passed with the reports of locks removed | Each asserts a lone lock that costs one round, and all three fail without the reports |
| `TestHogsAreBounded` lost its waiters and listeners, and `TestAStrangerKeepsNoProbe…` its burst | Both are back. A burst may still push out a connection that has sent nothing, as [the docs](../docs/api.md#limits) say |

**A new rule made the old expectation wrong**, and the new one is as strict: `TestBoundsFollowBlockTime` (expiry also counts blocks), `TestASwappedPolka…` (a seal signs its polka's round), the consensus transcripts, the relations of timeouts
and `TestScoresCountWhatHappened` (waits run from a quorum of opens), the four tests of resending posts (one rule, with a table of its own), `TestOneAddressGetsOnlyItsPart` (connections are shared, no longer capped by address),
the queue's tests of flooders (room belongs to authors, no longer to names), and the signer's three tests of recall (a recovery takes no lock from a peer; their other cases are tests of package `voter`). The lint orders folders, and no longer the packages within one.

**Stricter:** the check of blocks' dates wherever the old one applied, the excuse for a lost lock, a damaged index (the node may not stop), `TestIdleSockets…` (384 sockets, from 128), and two lying standbys (every post is saved).

**As strict:** both scripted forks, `lockedAlone`, the invented history, `compareDisks`, `TestDamagedBytes…`, `TestAnOldReceipt…`, and the missing range of a node that rebuilds, which must still state one by the deadline.

**Limits of new checks**, which loosen nothing old: progress ignores posts that are sent once, and the bound on rounds leaves out a height whose parent is dated ahead.
That last one is narrower than "whatever happened before". Such a height is held only to the minute that follows a correction of the clocks.

## Runs of chaos

`barge chaos` held every promise in these runs, and no node crashed or failed to rejoin. A node that stopped on a corrupt index had its store removed, as the runbook says (about 45 times an hour).

| Commit | Validators, followers | Time | Faults | Of the rarest kind | Heights | Blobs |
|---|---|---|---|---|---|---|
| `9e5b4f4` | 31, 20 | an hour | 1,053 | 39 | 3,620 | 10,620 |
| `d845c03` | 31, 20 | an hour | 1,053 | 39 | 3,590 | 10,840 |
| `0976281` | 12, 4 | 6 minutes | 135 | 5 | 438 | 1,387 |
| `ef8359d` | 31, 20 | an hour | 1,080 | 40 | 3,657 | 11,060 |
| `d005a21` | 31, 20 | an hour | 1,080 | 40 | 3,585 | 10,619 |
| `f9e92ea` | 31, 20 | 28 minutes | 540 | 20 | 1,762 | 4,911 |
| `a7a26ce` | 31, 20 | an hour | 1,053 | 39 | 3,619 | 10,427 |

Runs at `9522168`, `8fdffca` and `e8c53e1` were stopped by hand, after 10, 46 and 21 minutes, because the node had changed again. The first and last had no wrong answer. In the second no node crashed, but its verdict was not kept.
So were runs at `e99604d` and `c98b7ae`, after 45 and 35 minutes. Neither had a wrong answer or a crash. Each failed *progress* once for every node, as an interrupted run does.

**On real machines**, at `a473e98`: 12 validators and 3 followers on 15 VMs in four regions, with 64 to 227 ms between them, recorded from a sixteenth for nine minutes. There were 42 faults:
12 power cuts that dropped unsynced writes (3 of every machine at once, 3 followed by a wipe), 21 partitions (6 one way), 4 spells of 5% loss and jitter, and 5 pauses.
658 heights and 1,598 blobs were committed, and every promise held.

## Recording thousands of nodes

One recorder reads every blob from every node, which cannot work for 2,000. Separate loads for each machine would never ask for a blob that was saved elsewhere,
and asking other machines directly fails in a partition, when it matters most. So all recorders compute one load from a seed, and ask their own nodes for each other's blobs.
The check used to pass without the record of a node; now it fails. Seven false lines were planted in real records, one at a time, and each broke the promise that it should.

| Rehearsal | Result |
|---|---|
| Simulated: `TestManyFollowersGetOverFaults -followers 1880`, 4 minutes and 5 GB | Every promise held. 1,877 followers were within three hops before the faults, and 1,868 after |
| 2,000 processes and 1,000 recorders on 32 cores, a block every 4 s | It does not fit: 0.15 blocks/s before any fault, and after them sessions timed out faster than they were made. *Progress* broke; no answer was wrong |
| 1,000 processes and 1,000 recorders, the same | Kept its pace, and no answer was wrong. *Progress* broke: 31 nodes had no record to the end, it seems because the script mistook reused process ids for running programs |

The rehearsal on ten VMs found that [a healed region and 1% loss together swamped cubic](transport.md#cubic-or-bbr).

On 740 VMs, [two recorders ended their minute early](long-runs.md#two-thousand-nodes), and `5c7f33f` mended that for a share. A recorder with `--host` but no `--start-at`
still had the defect, and is now refused. We could have let it wait like a share instead, but its load is one of the separate ones that were rejected above.

## A second independent check

Someone who wrote none of the node checked `477c0ea` with a new client, fault driver and checker that share no code with Barge. The client signed posts and verified blocks, certificates and registries
itself. Five networks of 4 to 7 validators and 3 followers ran for six minutes each: two steady, one eager, one with a window of 30 s, and one with a window of a minute whose quorum had wrong clocks.
They took blobs, batches, repeats, payloads, false manifests, Alt-DA and Nitro calls, and forged and replayed signatures and registries. Meanwhile there were 813 faults: kills, pauses, partitions, floods by a follower,
old, empty and damaged disks, lost indexes (also all at once), wrong clocks, registry changes, a revoked ticket, and 26 runs of `barge recover`. **None of the 215,635 answers, over 3,489 heights, was false.**
No node crashed, all but the revoked followers saved a new post within 32 s of each healing, and in a flood a writer within its share waited 1.0 s at most. Each of the 39 checks caught a planted false line.
Twenty-one networks at five earlier commits gave 733,914 more answers. Those from before reserved shares failed the check of shares, as they should.

It met two limits that [the promises](../docs/promises.md) state, and the documents now say both more plainly. When every validator was restored by the runbook, four times in five a validator signed twice at the height
that was open, since no validator remembered the first signature. The chain did not fork. And jumps of a quorum's clocks made a block expire at 0.78 of a window of 120 blocks, because each jump lets the chain
make up ten. The checker first flagged both, and also a 504 from an empty node that did not yet know that a namespace was registered; that post was never committed.
It was amended to allow those three cases before the last run. A second reader found each amendment somewhat wider than the documents allow, and they were not tightened. The first does not check that
the earlier signature was really lost. The second infers jumps from the blocks' dates instead of from the faults that were dealt. The third does not require that the node's disk was empty.

Not covered: no node lied, no unsynced write was lost, and links had no delay. Double signing was seen only where a node reported it. Posts with a token, TLS, floods by strangers, archives and full disks were not tried.
`barge verify` passed on 34 of the 39 disks. Four still had blobs that were damaged on purpose, since the check did not wait for the scrub, and the revoked follower of one network had no peer from which to finish rebuilding its index.

## A third independent check

Someone who wrote none of the node checked the new way of a post with a new recorder and checker. Each run had 10 validators and 4 followers as processes, over the emulated links of five regions, for about four minutes.
Two rollups within their shares, a greedy one and the commons posted blobs, batches, payloads, retries and forgeries, with bursts of 20 blobs a second. Meanwhile nodes were killed, paused and cut off, and got old and empty disks and wrong clocks.
Every run also had an outage of over 30 s, and three validators that flooded for a minute. The checker judged 23 promises, and caught each of 23 corruptions of a record.

There were 25 runs, with about 36,000 posts and 1.1 million reads. The last seven were of `5381efd`. **In those, 22 of the 23 promises held, agreement, durability and exact bytes among them. The registered share did not, in five runs, just after the outage:**
a rollup within its share was passed over by 10 to 16 honest blocks, where three are allowed. Its posts were saved in 7 to 10 s, and none was refused.

[That bug](bugs.md#a-rollups-backlog-from-an-outage-counted-as-beyond-its-share) has since been mended. One early run failed because another program had taken a node's port.
Not covered: power loss, validators that sign twice, a quorum with wrong clocks, damaged files, changes to the registry, the eager pace, and more than ten validators.

## A fourth independent check

Someone who wrote none of the node took over the third check's recorder and checker, with its network and faults, and extended them from the documents alone. The checker now judges 30 promises.
The new ones are the header's sums, the 503 at a node that cannot commit, its absence in a flood or a slow round, when a block with room is sealed, a rollup's retries after an outage, and what `barge post` and `barge get` answer and cost with three nodes.
Clients now retry through an outage's 503s, half of them at the same node, so that the whole backlog is still there afterwards. Each run ends with single failed nodes under those commands, and with links so slow that a height takes up to 9 s.

The checker caught each of 41 corruptions of a record. On `5381efd` it finds the old breach of the share, the late 503 and the slow failover.
There were 26 runs, with 59,000 posts and 1.3 million reads. Odd seeds keep blobs for 100 s, and even ones for 18 days. An "e" marks the eager pace.

| Commit | Seeds with no line failed | Seeds with a line failed |
|---|---|---|
| `524a5e6`, with the third check's clients and without the commands | 3, 6, 10 | |
| `8a61b1b` | 2, 8 | 5e |
| `642b108` | 7e, 12, 16 | 4e |
| `6110cb5` | | 9, 14e |
| `5132a49` | 18, 20e, 22 | 11 |
| `234472c` | 24 | |
| `1f93f52` | 2, 3, 5e, 6, 8, 12 | 4e, 9, 10 |

**The five promises held in every run.** No answer was false, no node crashed, and all rejoined. Posts that were waiting when a node lost its quorum were answered within 2.9 s, and no flood or slow round caused that 503.

**Three other promises were broken, and were not mended at `1f93f52`.**

- **The share, for a backlog after an outage.** With 18 days' retention it held in 16 runs of 18, and both failures were of `1f93f52`. In seed 4e a rollup's retries were passed over by up to 13 blocks, where three are allowed.
  A validator that had been frozen for the 41 s of the outage had 19 of the rollup's blobs waiting in its sockets. It probably took them for a flood, since they arrived at once, but that was not proven.
  In seed 10 they were passed over by four blocks, for no known reason. The posts were saved, and none was refused.
  With 100 s of retention, seed 9 at `6110cb5` and seed 11 failed too. The tokens for an outage are the chain's credit, which is at most a tenth of the retention, and the promise had left that out.
- **The 503 "at once from then on".** In seed 11 a validator restarted during the outage. For its first 2.5 s a node does not say that it is cut off, so a follower dropped `cannot_commit` for a second, and three posts waited up to 0.55 s for their 503.
- **A failed node costs a post less than 3 s.** The yardstick was a plain post that was sent to the second node at the same moment. Three of 288 posts took longer than that by 3.6, 6.6 and 8.0 s (seeds 10 and 9 at `1f93f52`).
  Blocks were full, and the last two waited behind their own namespace's backlog, so queueing may explain them rather than the failover.

**The other failed lines ask for more than the documents promise,** and were left as they are. In seeds 5e at `8a61b1b` and 14e, a follower that had just changed its upstream was `syncing` for under 0.1 s, and said 503 to three reads of fresh receipts.
In seed 9 at `6110cb5` another program filled the machine's disk, all validators stopped for 3 s, and 182 reads of expired blobs got 503.

**One new check was replaced after it had failed.** At first both posts of the comparison above went to the commons, where each waits for its own turn, and seeds 5e at `8a61b1b` and 4e at `642b108` failed by 5.0 and 3.05 s.
In the last 18 runs both used a reserved share, with the same limit.

Not covered: power loss, validators that sign twice, a quorum with wrong clocks, damaged files, changes to the registry, a post's age after a 503, a long-lived `Client`, `max_blobs` above six, and more than ten validators.
The nodes shared cores, so none of these times is a measurement.

## The reviews' cases, run again

Testers who had written none of the fixes ran the cases that first showed bugs 1 to 91 again: those of bugs 26 to 28, 44 to 48 and 51 on `6f8e48d`, and the other 96 on `b5293ce`. Bugs 75 to 78 have none.

- **Still open:** 54 in six runs of six, and one of the two cases of 47. Both are in the known issues.
- **Called fixed, and not:** 89 failed in some runs, and the case of 36 no longer reached its fault, which hid [bug 213](bugs/giving-up-blocks-stranded-half-of-the-validators.md). Both were mended afterwards, 89 only in part.
- **Ported, and then passed:** cases of 9, 16, 26, 29, 44, 45, 65, 66 and 70. That of 16 took any second jump for a loss, and was written anew with real processes. That of 66 gained the runbook's "Giving up blocks". The others had stopped building or running.
- All others passed as they stood.

At `1b1227a` the simulator passed 5,000 seeds from 31,000,001.

**All 118 cases ran again on `7e851d3`,** six at a time on a busy machine, with the ports above. 109 passed. The case of 54 and the same one of 47 are still open.
Those of 35, 36, 65 and 66 gave an order without `fork.chosen_block` or `fork.earliest_height`, which the runbook now asks for, and those of 26, 44 and 45 set a field that is gone. With that mended, by an author of fixes, they passed.

| Long run | Commit | Size | Result |
|---|---|---|---|
| The simulator, from seed 41,000,001 | `ee8049d` | Stopped after about 7,000 seeds | Two failed: bugs [269](bugs/a-disk-emptied-at-the-launch-signed-twice.md) and [321](bugs/repeated-questions-filled-a-slow-link.md) |
| The simulator, from seed 42,000,001 | `03747c0` | 12,000 seeds | None failed |
| `barge chaos`, seed 9301 | `ee8049d` | Half an hour with 31 validators and 20 followers: 544 faults, 1,547 heights | Every promise held, and no node crashed or failed to rejoin |

None of those is of the last fixes, and 120 validators have not run as processes since `6dca25a`.

Two tests have failed on cores that were far overloaded, and on no others. Neither has been changed.
`TestNobodyKeepsAMemberOut` with a forged ticket did so in 1 of 12 runs at `ee8049d` too: a follower's first call has [a chance in proportion](../internal/net/p2p/doc.go) to the tickets that the node has time to check. Its cause was later found to be [bug 480](bugs/a-crowd-kept-a-stage-from-giving-turns.md).
`TestADamagedIndexGivesNoWrongAnswer` has no time for a second pass of reads if its first, which begins before the node listens, takes 90 s.

`TestChaos` is close to its limit. Its storm takes 77 to 87 s, at `6dca25a` as after the fixes, and any command in a test gets 90. On a busy machine it was once killed for that. The limit is unchanged.

One run of `make test` gave the simulator a quarter of the cores beside the tests with real clocks, and not an eighth. Eleven of those tests failed, and most packages took two or three times as long as usual; a load generator sent its posts 25 s late.
The machine's host was also taking processor time away, so the cause is not certain. The share is an eighth again, with which the same code had passed. The second slots that the benchmark's tests then reported were on their stand-in for a chain, and not on a node.

In the next run Go's race detector crashed in `TestBodiesThatDrainUnseenAreNotAllSentAgain`, as it then did in about two thirds of the batches of that test and its two neighbours. Their link waited on timers' channels that were already due, which several goroutines of one bubble then ran at once.
The client's tests now wait for the same times through a context, and 39 batches of 39 passed. No limit or assertion changed. Nobody else has reviewed that change.

## The black box

The earlier checks were thrown away after use. [This one](../test/blackbox/README.md) is kept, with [the list](../test/blackbox/promises.md) that it judges by. Its authors wrote none of the node.

**It can fail.** At `6dca25a` its self-test caught 58 of 58 lies in the record of seed 2, and an earlier version caught eight of eight bugs that were planted in the node.
It was then given the phases `mishaps`, `tokens` and `squall`, and the promises P9 and C2. A 400 after a slow upload, which it had excused, is now a breach. Run alone on `6dca25a`, the first two showed bugs 79, 80, 83, 86 and 87.

**Every run at `6dca25a` and `1f03117` broke U1, U2, P6, P8, Q3 and C3.** None had a fork, a lost blob or a wrong byte.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Also broken |
|---|---|---|---|---|---|---|---|
| `6dca25a` | 0 | steady, 18 d, single | 258 | 7093 | 87049 | 195 | B4, T1 |
| `6dca25a` | 1 | eager, 18 d, single | 529 | 5965 | 101458 | 208 | B4 |
| `6dca25a` | 2 | steady, 1 min, single | 269 | 6707 | 70598 | 200 | B4, B5, T3, L6 |
| `6dca25a` | 3 | eager, 1 min, single | 322 | 7287 | 70082 | 183 | B4, B5, T3, L6 |
| `6dca25a` | 4 | steady, 18 d, spread | 263 | 6244 | 89312 | 199 | B4 |
| `6dca25a` | 5 | eager, 18 d, spread | 507 | 6406 | 106948 | 207 | B4 |
| `6dca25a` | 6 | steady, 1 min, spread | 269 | 7069 | 74129 | 192 | B4, B5, W11, T1, L6 |
| `6dca25a` | 7 | eager, 1 min, spread | 303 | 6796 | 69124 | 182 | B5, L6 |
| `6dca25a` | 10 | steady, 1 min, single | 261 | 6531 | 68327 | 182 | B4, B5, L6 |
| `6dca25a` | 11 | eager, 1 min, single | 292 | 5920 | 67563 | 181 | B4, B5, L6 |
| `1f03117` | 12 | steady, 18 d, spread | 275 | 7248 | 98122 | 202 | B4, T1, T3 |

The breaches are like bugs 5 (B4, U2), 10 (P6, U1, U2), 12 (L6), 19 (B5, U1, U2), 40 (P8), 44 and 45 (Q3), 48 (T3), 49 (T1), 51 and 52 (C3), and 60 (W11).
Bugs 48, 49 and 60 show in few runs, and 46, 50 and 57 in none, so trust their own tests and not the box.

**While those bugs were being mended,** with the new phases:

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Broken, and like which bugs |
|---|---|---|---|---|---|---|---|
| `0e0a626` | 13 | eager, 18 d, spread | 565 | 5884 | 122691 | 214 | B4 and U2 (5), Q3 (44, 45), C1 and C2 (80), C3 (51, 52) |
| `0e0a626` | 14 | steady, 1 min, spread | 310 | 7344 | 82224 | 230 | B4 and U2 (5), Q3 (44, 45), R2 (83), C1 and C2 (80), C3 (51, 52), T1 |
| `9b11aff` | 15 | eager, 1 min, spread | 379 | 7719 | 83599 | 224 | T3 (48), T1, B5. C3 was not judged: two commands were late while the machine was short of CPU |
| `f0edd0a` | 18, with only `blackout`, `queue`, `failover`, `storm` and `squall` | steady, 1 min, single | 142 | 933 | 34508 | 141 | C3 (51, and the inquiry below), T1 |

Other work shared the cores in seeds 11 to 15, which were short of CPU for 2 to 19 s. Three breaches were like no earlier bug:

- **T1, in seeds 14, 15 and 18.** A node that had just been cut off waited all 5 s of an inquiry before it answered a post that its registry refuses.
- **C3, in seeds 13, 14 and 18.** For the same reason such a node held a read of an absent blob for 5 s.
- **B5, in seed 15.** A live node served the right bytes of a blob that had expired by the list's rule W3. Since `ba90033` expiry needs the whole window of uptime, and not nine tenths, but the box still counted its 10 s from the old rule.

On the records of seeds 14 and 13 the self-test caught 61 of 61 lies, at least one for each of the 49 promises. At `1e60f0d` the short run passed 20 times of 20, ten of them on one core.

**After the fixes were merged,** on six new seeds, each run once. None was short of CPU, left a promise unjudged, or had a fork, a lost blob or a wrong byte.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Broken, as run | With the present check of B5 |
|---|---|---|---|---|---|---|---|---|
| `568a033` | 16 | steady, 18 d, single | 322 | 6445 | 106256 | 224 | T3 | T3 |
| `568a033` | 19 | eager, 1 min, single | 383 | 6958 | 83276 | 219 | B5, U1 | B5 falls short (157) |
| `38e9c86` | 17 | eager, 18 d, single | 619 | 6466 | 118334 | 224 | None | None |
| `38e9c86` | 22 | steady, 1 min, spread | 305 | 7362 | 82536 | 206 | B5, U1, T1, T3 | T1, T3, and B5 falls short (157) |
| `f54bccc` | 20 | steady, 18 d, spread | 338 | 6334 | 106731 | 228 | None | None |
| `f54bccc` | 23 | eager, 1 min, spread | 364 | 6311 | 80854 | 214 | B5, U1 | B5 falls short (157) |

The last column is from the same records, and its shortfalls are the breaches of B5 as run. Those with 18 days have no expiry, and were not checked again. The causes below come from reading the records and the code.

- **T3, in seeds 16 and 22.** One client waited 71.4 s, and four up to 79.1 s. Room in a pool takes no account of age: an old post got 429 for up to 34 s while younger ones were saved. In seed 16 the standbys seem to have turned it away first, so that it lost its room. This is not the cause of bug 48.
- **T1, in seed 22.** A follower that was cut off said 503 after 4.65 s. It took a peer for heard at the time when it hangs up its silent links, probably because `Silence` is zero for a session that has just ended. The chain had its quorum, so this is not bug 131.
- **B5 and U1, in seeds 19, 22 and 23: [bug 157](bugs/blobs-outlive-their-window.md).** 17 reads got blobs that had been expired for 10 s by W3, but not yet by [promises.md](../docs/promises.md).
  The check was first taken for wrong, and made to count from that document's rule alone. An independent review ruled that weaker, so the box now has both: late by the document is BROKEN, and late by W3 FALLS SHORT.

**While the last open bugs were being mended,** on new seeds, each run once. None left a promise unjudged, or had a fork, a lost blob or a wrong byte. None was short of CPU for more than 1.6 s.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Broken, as run | With the present check of B5 |
|---|---|---|---|---|---|---|---|---|
| `18f64a2` | 26 | steady, 1 min, single | 305 | 6360 | 77231 | 213 | None | B5 falls short (157) |
| `f7a0d2c` | 21 | eager, 18 d, spread | 637 | 5988 | 126879 | 251 | W5, U1 (134) | No expiry |
| `5c970e9` | 24 | steady, 18 d, single | 349 | 6675 | 108123 | 264 | None | No expiry |
| `f76e0ba` | 27 | eager, 1 min, single | 397 | 7073 | 78806 | 264 | None | B5 falls short (157) |
| `cb39f76` | 30 | steady, 1 min, spread | 315 | 7222 | 78812 | 250 | None, but B5 falls short (157) | As run |
| `7999907` | 32 | steady, 18 d, single | 350 | 6302 | 106148 | 265 | None | No expiry |
| `7999907` | 16, with only `minute` | steady, 18 d, single | 53 | 3220 | 18282 | 29 | None | No expiry |
| `7999907` | 22, with only `minute` | steady, 1 min, spread | 53 | 4373 | 16268 | 29 | None | As run |

- **W5 and U1, in seed 21: [bug 134](bugs/a-stalled-node-gave-a-payloads-receipt.md).** A follower that was cut off gave a payload's receipt 12 times. The four whole runs after its fix made the same reads, and both promises held.
- **B5, in seeds 26, 27 and 30: [bug 157](bugs/blobs-outlive-their-window.md),** in one, one and three reads.
- **Seeds 16 and 22 are not new.** They first showed [bug 147](bugs/the-oldest-posts-were-turned-away-after-an-outage.md). The longest wait is now 63.9 s, and was 79.1 s. The phase ran without those before it, so the case is not quite the same.
- A record from before `92dec07` has the older manifests, which the present box takes for blobs that nobody posted. Checked again, seed 26 so breaks P5 with its 20 manifests.

**The box was extended after seed 26,** by a tester who wrote none of the node. It has the phases `slips` and `wreck`, and a registry that a node shows may no longer be 6 s out of date (bug 119).
The case of bug 83 in `mishaps` had gone idle: since the fix of bug 119 a node that is cut off shows no registry, so the change was never sent. The cut now comes with the post.
With seed 102, `mishaps` and `slips` showed bugs 80, 83, 93, 94, 99 and 134 on `0e0a626`. With `wreck` they showed only 134 on `18f64a2`. No old build has been shown to fail `wreck` or the new check of the registry.
On the record of seed 27 the self-test caught 64 of 64 lies. The short run has the same phases as before.

**The box as it was first written,** for `6dca25a`, can no longer judge payloads, since [their pieces are masked](bugs/new-payload-expires-with-a-shared-piece.md).

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Broken |
|---|---|---|---|---|---|---|---|
| `5ada0f4` | 34 | steady, 1 min, single | 238 | 6456 | 63916 | 181 | B2, U1, U3, P5, L1 |
| `7999907` | 35, with the new format, and only the first three phases and `storm` | eager, 1 min, single | 179 | 577 | 27532 | 159 | None |

In seed 34 it did not recognize 25 masked pieces and 6 longer manifests (P5), and so missed the pieces of all four payloads that got a receipt (the others). All 94 reads of a payload that got 200 had the right bytes.
Its check of B5, which counts from W3, held in that run. For seed 35 it was given the change of format in `92dec07`, and nothing else.

**With those fixes merged,** on eight new seeds that cover all settings. Each ran once, four at a time on six cores each. None broke a promise, left one unjudged, or had a fork, a lost blob or a wrong byte.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Short of CPU | Broken |
|---|---|---|---|---|---|---|---|---|
| `1b1227a` | 40 | steady, 18 d, single | 351 | 6280 | 108906 | 274 | 2.1 s | None |
| `1b1227a` | 41 | eager, 18 d, single | 630 | 6374 | 124167 | 259 | 2.1 s | None |
| `1b1227a` | 42 | steady, 1 min, single | 319 | 7012 | 77428 | 259 | 0.5 s | None, but B5 falls short (157) |
| `1b1227a` | 43 | eager, 1 min, single | 380 | 6636 | 80093 | 245 | 1.6 s | None, but B5 falls short (157) |
| `1b1227a` | 44 | steady, 18 d, spread | 355 | 6352 | 109309 | 280 | 15.0 s | None |
| `1b1227a` | 45 | eager, 18 d, spread | 653 | 5920 | 125067 | 262 | 19.4 s | None |
| `1b1227a` | 46 | steady, 1 min, spread | 322 | 7056 | 77984 | 262 | 4.8 s | None, but B5 falls short (157) |
| `1b1227a` | 47 | eager, 1 min, spread | 407 | 6862 | 83738 | 264 | 7.0 s | None, but B5 falls short (157) |

- **B5, in seeds 42, 43, 46 and 47: [bug 157](bugs/blobs-outlive-their-window.md),** in four, five, six and one reads. So every run with expiry showed it.
- The runs with 18 days did not exercise W2 and W3. The others exercised all 49 promises.
- Why seeds 44 to 47 were shorter of CPU is not known. No lateness was excused by it.
- On the record of seed 42 the self-test caught 65 of 65 lies.

**The box was extended again at `ab500d8`,** by a tester who wrote none of the node. It had never asked for `/readyz`, an open-ended list or a namespace's blobs through `barge watch`. It did not judge the 503 of W11, nor whether a command whose first node failed got its answer at all.
It now does, and has the phases from `twice` to `keepers`, and the promises F3, W12 and D4. Only a node that is set to keep blobs may serve them past the window, and S6 excuses the time of a restore, which F3 limits instead. The short run makes the same requests as before.

Each seed ran once, with up to four runs sharing seven cores. None left a promise unjudged, or had a fork, a lost blob or a wrong byte. Seeds 48 to 51 were recorded before the extension, and broke nothing as run.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Short of CPU | Broken, by the present checks | Falls short |
|---|---|---|---|---|---|---|---|---|---|
| `ab500d8` | 48 | steady, 18 d, single | 353 | 5884 | 107749 | 272 | 0 s | W11 | |
| `ab500d8` | 49 | eager, 18 d, single | 595 | 5775 | 116626 | 264 | 9.9 s | W11 | |
| `ab500d8` | 50 | steady, 1 min, single | 320 | 6809 | 81873 | 273 | 0.5 s | W11 | B5 (157) |
| `ab500d8` | 51 | eager, 1 min, single | 408 | 6311 | 81180 | 250 | 14.4 s | W11 | B5 (157) |
| `ab500d8` | 54 | steady, 1 min, spread | 608 | 9805 | 148515 | 406 | 24.5 s | W11 | B5 (157) |
| `ab500d8` | 55 | eager, 1 min, spread | 880 | 10065 | 157401 | 405 | 17.4 s | W11, Q3 | B5 (157) |
| `ab500d8` | 58 | steady, 1 min, single | 610 | 9439 | 151625 | 407 | 5.0 s | W11 | B5 (157), C3 (161) |

- **W11, in every whole run.** A node that rebuilds its index answers a request for events from a named height with 200 and a silent stream. And at the end of a rebuild it serves blocks and blobs for some milliseconds while its status still has `rebuild`. The bytes are right. One node with a lost index showed both in ten rebuilds of ten.
- **Q3, in `twice` of seed 55.** More than three blocks passed over two posts. The one that was traced had been signed at the end of an outage, with a time that was then 16 s old of 30. Its signature ended while it waited, and it missed five blocks before its client had signed it again.
  The outages were longer than a tenth of the retention. It did not recur in six runs of that phase alone, nor in seven that were aimed at it.
- **Only some of the new phases,** on seeds 102, 106, 107, 110, 111, 114, 115, 118, 128 and 129, broke nothing but W11, in seed 110. B5 fell short in 106 and 107.
- **A false alarm.** As run, seeds 106 and 107 broke W5 and U1. The first version of `full` recorded an outage from when the disk was made small, but in seed 106 the chain went on for 8 s more. Without that line both records pass, and the phase now records none.
- In seeds 54 and 55 `expired` did not show bug 161: one blob had been posted again, and the other's node thawed too soon. It now reads a blob that is posted once, and freezes the node for 8 s and not 5.
- **It can fail.** With seed 114, `keepers` showed [bug 200](bugs/a-keeper-left-out-its-older-blocks.md) on `e955c3b`, and nothing on `ab500d8`. No old build has been tried with the other new phases. On the records of seeds 114, 110 and 50 the self-test caught 79 of 79 lies.

**On the merged fixes,** with the extended box unchanged but for the eras, the echo and the rule of uptime. Each seed ran once on six cores, beside the project's other tests. None had a fork, a lost blob or a wrong byte, and W11 held.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Short of CPU | Broken | Falls short |
|---|---|---|---|---|---|---|---|---|---|
| `fc3ac02` | 60 | steady, 18 d, spread | 492 | 8237 | 161411 | 364 | 6.0 s | W13, U1 | |
| `fc3ac02` | 61 | eager, 18 d, spread | 869 | 8643 | 181232 | 367 | 5.1 s | W13, U1 | |
| `fc3ac02` | 62 | steady, 1 min, spread | 602 | 10924 | 156856 | 397 | 0.5 s | W13, U1, Q3 | B5 (157), C3 (161) |
| `fc3ac02` | 63 | eager, 1 min, spread | 885 | 9386 | 155932 | 427 | 1.6 s | None | B5 (157), C3 (161) |

- **W13 and U1:** a malformed read got 503 and not 400 during a rebuild. That came from the first fix of [bug 216](bugs/a-rebuilding-node-answered-reads.md), which was W11 above, and `9301a34` mends it.
- **Q3, in three posts of seed 62.** The signature of the one that the verdict shows ended while it waited, as in seed 55. That is open [bug 256](bugs/a-post-is-passed-over-while-its-signature-ends.md). The other two were not traced.

**After that fix,** with the same box. Each seed ran once on six cores. None broke a promise, or had a fork, a lost blob or a wrong byte.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Short of CPU | Broken | Falls short |
|---|---|---|---|---|---|---|---|---|---|
| `9301a34` | 66 | steady, 1 min, single | 631 | 10707 | 153029 | 413 | 25.0 s | None | B5 (157), C3 (161) |
| `9301a34` | 67 | eager, 1 min, single | 865 | 9663 | 151458 | 411 | 22.3 s | None | B5 (157), C3 (161) |
| `ee8049d` | 68 | steady, 18 d, spread | 502 | 8709 | 167379 | 380 | 2.1 s | None | |
| `ee8049d` | 69 | eager, 18 d, spread | 822 | 8120 | 177914 | 363 | 3.1 s | None | |
| `ee8049d` | 70 | steady, 1 min, spread | 617 | 8773 | 150503 | 398 | 0 s | None | B5 (157), C3 (161) |
| `ee8049d` | 71 | eager, 1 min, spread | 891 | 9794 | 164753 | 415 | 0 s | None | B5 (157), C3 (161) |

**The box was extended again at `ee8049d`,** by a tester who wrote none of the node. It has the phases `third`, `revoke`, `giveup`, `fork` and `power`, and the promises F2, R4 and D1. The older phases deal each seed the same faults as before, and the short run is unchanged.
Each seed ran once on six cores, which other work shared in seeds 73 and 74. None left a promise unjudged, or had a lost blob, a wrong byte, or a fork or a double signature that the box had not staged. F2, F3, R4 and D1 held in all.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Short of CPU | Broken | Falls short |
|---|---|---|---|---|---|---|---|---|---|
| `ee8049d` | 72 | steady, 18 d, single | 603 | 9216 | 278871 | 697 | 1.6 s | B2, B3, B5, U1 | |
| `ee8049d` | 73 | eager, 18 d, single | 1182 | 9245 | 309413 | 680 | 725.0 s | B2, B3, B5, U1, W13 | |
| `ee8049d` | 74 | steady, 1 min, single | 736 | 10401 | 207945 | 722 | 209.2 s | B2, B3, B5, U1 | B5 (157) |
| `ee8049d` | 75 | eager, 1 min, single | 1020 | 10529 | 216387 | 738 | 0 s | B2, B3, B5, U1 | B5 (157), C3 (161) |

- **B2, B3, B5 and U1, in three, one, four and four reads.** A node that has `fork.settled_through` says 503 for blocks that it has reported, for some milliseconds after each start and after a rebuild.
  The API takes the range from the store, but whether the node is on the chosen branch from the loop's last status, which it does not have yet. One node showed it in 6 of 80 restarts and 13 of 320 rebuilds, and never without an order.
- **W13 and U1, in one read of seed 73.** While such a node rebuilds its index or cannot tell its branch, a malformed read gets 503 and not 400. It is the gate of bug 216's first fix, which `9301a34` left in place for orders.
- **Only some phases, in other orders,** on seeds 200, 202, 204, 207, 210, 213 and 218 and on busy cores. Seed 210 first showed both of the above, and the others broke nothing, apart from two false alarms. Six rounds of `third` in a row did not show bug 6.
- **The false alarms.** In seed 200 a validator that had been rewound said 503 until it could tell its branch, as the runbook says. The box now allows that below the chosen block, although W4 has no such exception. In seed 218 the everyday traffic repeated a post of the revoked key, and rightly got 403.
- **It can fail.** With seed 204, `power` broke B2, B3 and B5 on a build that does not sync its index, and U3 too on one that does not sync its segments. No faulty build has been tried with the other new phases.
  On the records of seeds 218, 74 and 70 the self-test caught 88 of 88 lies. It first missed one, which it had planted in a read with no height, where it was no lie.

**On the fixes of those two, which are bugs 300 and 322,** and of the others up to each commit. The box was that of the last table, and an author of fixes ran it. None broke a promise or left one unjudged.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Short of CPU | Broken | Falls short |
|---|---|---|---|---|---|---|---|---|---|
| `4f54fbf` | 76 | steady, 18 d, spread | 635 | 9079 | 304139 | 702 | 0.1 s | None | |
| `5676255` | 78 | steady, 1 min, spread | 804 | 10115 | 246732 | 721 | 738.3 s | None | B5 (157), C3 (161) |
| `dc0c851` | 77 | eager, 18 d, spread | 1220 | 9501 | 338466 | 688 | 3.6 s | None | |
| `dc0c851` | 79 | eager, 1 min, spread | 1243 | 10540 | 262243 | 727 | 10.4 s | None | B5 (157), C3 (161) |

A second reader found that `fork` excused evidence against any validator. Since `023fd6f` it excuses only that against the restored quorum.

**The box was extended again at `d79b565`,** by a tester who wrote none of the node, with the requests and faults behind bugs 280 to 355. It has the phases `replay`, `wall`, `mend`, `unlink` and `raise`, resumes events by hash, reads with another chain's genesis, and limits a cache to 15 s for a blob that is read by height.
The older phases deal each seed the same faults as before, and the short run makes the same requests. Each seed ran once on six cores: 83 before the extension, 84 without `replay`, and the others with all of it.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Short of CPU | Broken | Falls short |
|---|---|---|---|---|---|---|---|---|---|
| `d79b565` | 83 | eager, 1 min, single | 1131 | 9445 | 248311 | 738 | 0.1 s | None | B5 (157), C3 (161) |
| `d79b565` | 84 | steady, 18 d, spread | 691 | 9926 | 322840 | 775 | 1.5 s | None | |
| `d79b565` | 85 | eager, 18 d, spread | 1382 | 9416 | 357625 | 804 | 0.5 s | None | |
| `d79b565` | 86 | steady, 1 min, spread | 880 | 10636 | 295472 | 850 | 0 s | None | B5 (157), C3 (161) |

- **B5, in a way that the box does not judge.** In the last reading of seeds 83 and 303, every keeper said 503 for a whole minute for a block that had expired and that nobody had, although all its contacts were up.
  With four validators and no fault, such a blob got its 410 again at once if one became an archive, after 7 and 8 s with two, after 55 s with three, and after 94, 95 and 105 s with four. The likely cause is that word of a search goes round a ring of keepers for eight hops, with a rest of 10 s for each. It is [bug 403](bugs/keepers-kept-each-other-searching.md), since fixed.
- **Only some phases,** on seeds 300 to 304 and on two busy cores, broke nothing.
- **It can fail.** On `ee8049d` the new checks showed bugs 281, 282, 297, 320, 324 and 325. `unlink` did not show bug 283 there, perhaps because the box reads each blob at once, and so has it repaired. The reads for another chain passed there too, and `raise` has not been tried on a faulty build.
  On the records of seeds 304, 300, 302 and 83 the self-test caught 97 of 97 lies. It first missed two older ones, which it had planted in a wait of `mend` and in a keeper's read.

**On the fixes up to `c3a12ca`,** with that box, run by an author of fixes on six cores each, beside other tests. Neither run broke a promise or left one unjudged.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Short of CPU | Broken | Falls short |
|---|---|---|---|---|---|---|---|---|---|
| `c3a12ca` | 87 | eager, 1 min, spread | 1256 | 10899 | 268453 | 852 | 36.2 s | None | B5 (157), C3 (161) |
| `c3a12ca` | 88 | steady, 18 d, single | 694 | 10221 | 329579 | 792 | 64.6 s | None | |

The keepers' slow 410 above is [bug 403](bugs/keepers-kept-each-other-searching.md), and was fixed before these runs.

**On `5c78731`,** run by an independent tester. The details of these runs are lost. Seeds 80, 81 and 89 broke nothing, and on seed 90 B5 (157) and C3 (161) fell short. With seed 400 the new phase `straddle` showed [bug 416](bugs/a-payload-that-spanned-an-order-was-false.md). A run of seed 91 was interrupted, and has no verdict.

**The box was extended again at `2c1ca08`,** by a tester who wrote none of the node. It has the phases `laggard`, `deed` and `recount`, and the 503 of [bug 448](bugs/a-node-with-an-order-withholds-sound-blocks.md), which it had excused, now falls short of B2.
Each seed ran once on six cores, which other work shared. None had a lost blob, a wrong byte, or a fork that the box had not staged. No later fix was in these runs.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Short of CPU | Broken | Falls short |
|---|---|---|---|---|---|---|---|---|---|
| `2c1ca08` | 92 | steady, 18 d, spread | 821 | 10388 | 420449 | 913 | 159.1 s | None | B2 (448) |
| `2c1ca08` | 93 | eager, 18 d, spread | 1610 | 10391 | 449852 | 893 | 175.6 s | None | B2 (448) |
| `2c1ca08` | 94 | steady, 1 min, spread | 994 | 11400 | 333126 | 958 | 348.8 s | Q3 | B2 (448), B5 (157) |
| `2c1ca08` | 95 | eager, 1 min, spread | 1472 | 10383 | 321072 | 975 | 324.0 s | None | B2 (448), B5 (157) |

- **Q3, in eight posts of `backlog` in seed 94,** while the machine had CPU to spare. Of the four blocks that passed the traced post over, three were by the one validator that had been restarted in the outage, and so had full buckets. That is bug 470.
  The breach did not recur in four short runs that were aimed at it, but in one of them restarted validators again gave the commons four slots without a token while the rollup waited. That happened in neither of two runs without restarts, nor in four with the fix.
- **C3 (161)** is missing from seeds 94 and 95 only because the machine was short of CPU just then. The frozen node held the read up for 8 s in both.
- **A false alarm.** In seed 406, with only some phases, the first version of `recount` broke B2, B3, B5 and U1: a node that lost both its index and its whole catalog began again at height 0. The documents at `6dca25a` already count that as a restored disk, so the phase now records a lost one.
- **It can fail.** With seed 404, `deed` showed [bug 421](bugs/a-damaged-registry-blob-was-not-mended-from-its-document.md) on `484cfb0`, and nothing on `2c1ca08`. On the latter record the self-test could plant 56 of its 102 lies, and caught them all.
- **Not staged:** a liar (417, 447), a disk that returns errors (418), a change to the registry that waits through an order (419), a slow first round after an outage (446), and an archive that waits for its twin (449).
  `recount` has the losses of bugs 420 and 422, but not the jumps and repeats that they need too. Bugs 415 and 425 are left to the chance of `third`, `storm` and the everyday batches.

A second reader agreed that those documents allow what `recount` allows, and found no older check weaker.

## On the last fixes

These runs were made by an author of fixes, side by side on one machine, which they overloaded. **None is of the very last code.** After `4e58caf` came the fixes of bugs 471 and 453, which make `bcaabc1`, and then that of 458, which makes `087fe0c`.
All three still had the fix of [bug 455](bugs/a-validator-on-a-tight-link-never-catches-up.md), which was undone afterwards, and none had that of bug 459.

**The black box** broke no promise in eleven seeds. It does not judge a timing while the machine is short of CPU, which it was for about a third to two thirds of each run. So these runs say little about timings, and five left a promise unjudged.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Short of CPU | Broken | Not judged | Falls short |
|---|---|---|---|---|---|---|---|---|---|---|
| `4e58caf` | 96 | steady, 18 d, single | 822 | 10560 | 407176 | 886 | 368.7 s | None |  | B2 (448) |
| `4e58caf` | 98 | steady, 1 min, single | 1011 | 11114 | 326526 | 954 | 515.7 s | None | C3 | B2 (448), B5 (157) |
| `4e58caf` | 100 | steady, 18 d, spread | 840 | 10521 | 424994 | 868 | 347.7 s | None | C3 | B2 (448) |
| `bcaabc1` | 97 | eager, 18 d, single | 1614 | 10585 | 461367 | 867 | 524.2 s | None |  | B2 (448) |
| `bcaabc1` | 99 | eager, 1 min, single | 1587 | 11274 | 329674 | 952 | 481.2 s | None |  | B2 (448), B5 (157) |
| `bcaabc1` | 101 | eager, 18 d, spread | 1675 | 10373 | 480482 | 871 | 589.5 s | None | C3 | B2 (448) |
| `bcaabc1` | 102 | steady, 1 min, spread | 1049 | 11084 | 339065 | 937 | 625.3 s | None | T1 | B2 (448), B5 (157), C3 (161) |
| `bcaabc1` | 103 | eager, 1 min, spread | 1551 | 10989 | 342191 | 961 | 798.5 s | None |  | B2 (448), B5 (157) |
| `bcaabc1` | 104 | steady, 18 d, single | 805 | 10274 | 404165 | 886 | 658.8 s | None |  | B2 (448) |
| `bcaabc1` | 105 | eager, 18 d, single | 1714 | 9837 | 446534 | 902 | 659.9 s | None |  | B2 (448) |
| `bcaabc1` | 106 | steady, 1 min, single | 1032 | 11381 | 317040 | 952 | 551.0 s | None | T1 | B2 (448), B5 (157), C3 (161) |

| Long run | Commit | Size | Result |
|---|---|---|---|
| The simulator, from seed 43,000,001 | `01f9b6c` | 5,000 seeds | None failed |
| The simulator, from seed 44,000,001 | `bcaabc1` | 5,000 seeds, where 50,000 were wanted | None failed. The search for a planted bug met one that did: [bug 458](bugs/two-inquiries-had-one-digest.md) |
| `barge chaos`, seed 9401 | `4e58caf` | Half an hour with 31 validators and 20 followers: 510 faults, 1,717 heights | Every promise held, and no node crashed or failed to rejoin |

**120 validators and 10 followers ran as processes** at `087fe0c`, with `barge bench --signed --retention 10m --seed 1 --drain 90s`, which checks every answer. Each ran once, and saved every post without a wrong answer.

| Fault | Posts | Mean wait, s | Longest wait, s | Longest time without a block, s |
|---|---|---|---|---|
| 39 validators are killed | 216 | 0.70 | 1.8 | 1.4 |
| A minute without a quorum | 334 | 28.8 | 78.1 | 63.3 |
| Tokyo is cut off for 40 s. The emulator of the links warned that it was short of files | 251 | 1.08 | 2.1 | 1.4 |
| 39 validators flood | 182 | 0.82 | 1.9 | 1.7 |

**The reviews' 117 cases ran again on `bcaabc1`.** 109 passed at once, and five more once the machine had `nft`. The case of 54 and the same one of 47 are still open.
That of 69 gave up waiting for its blob to expire before it asked anything, since the fix of bug 13 has given short windows a margin. With 130 s for that wait in place of 70 it passed. A second reader has checked that change.
Two ports were checked by one. That of 16 now asserts its second jump. That of 82 has the same 60 s, but allows a 503 within them after the node is live, and fails at once for a 404 or a 410.

**Leads that testers left,** none of them shown to break a promise: `barge verify` creates an empty `index/LOCK` if that is missing. `barge last-block` fails while the index is moved away.
A chain whose registry is lost both in its block and in `documents/` at every validator halts, and a repeat does not mend it. The runbook's remedy of copying the file in was not tried for that.

## After those

**On `4d4f20e`,** run by a tester who wrote none of the node, with the box unchanged. Each seed ran once with all phases, four at a time on eleven cores, which the scripts below shared.
None broke a promise or left one unjudged. The machine was short of CPU for a ninth to a quarter of each run. With 18 days of retention, W2, W3 and W12 are not exercised.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Short of CPU | Broken | Not judged | Falls short |
|---|---|---|---|---|---|---|---|---|---|---|
| `4d4f20e` | 107 | eager, 1 min, single | 1660 | 11561 | 360549 | 967 | 300.5 s | None |  | B2 (448), B5 (157) |
| `4d4f20e` | 108 | steady, 18 d, spread | 860 | 10482 | 438980 | 896 | 272.8 s | None |  | B2 (448) |
| `4d4f20e` | 109 | eager, 18 d, spread | 1822 | 10855 | 490032 | 900 | 286.5 s | None |  | B2 (448) |
| `4d4f20e` | 110 | steady, 1 min, spread | 1051 | 11567 | 335874 | 955 | 302.0 s | None |  | B2 (448), B5 (157), C3 (161) |
| `4d4f20e` | 111 | eager, 1 min, spread | 1491 | 10494 | 322594 | 964 | 132.9 s | None |  | B2 (448), B5 (157), C3 (161) |
| `4d4f20e` | 112 | steady, 18 d, single | 777 | 10547 | 399407 | 915 | 112.7 s | None |  | B2 (448) |
| `4d4f20e` | 113 | eager, 18 d, single | 1754 | 10062 | 472193 | 904 | 134.6 s | None |  | B2 (448) |
| `4d4f20e` | 114 | steady, 1 min, single | 1006 | 11602 | 324645 | 967 | 135.0 s | None |  | B2 (448), B5 (157), C3 (161) |

- **C3 (161)** is missing from seed 107 only because the machine was short of CPU just then. The frozen node held the read up for 8 s there too.
- **It can fail.** On the record of seed 110 the self-test caught its first 30 lies, and was then stopped for lack of time.
- **Of the kinds of request and fault behind bugs 415 to 472,** the box has a payload through an order (416), a damaged registry blob (421), a cut-off node with an order (448), and restarts amid a flood (470). It has lost disks of a third (415, 451 to 453) and lost catalogs (420, 422), but not their exact schedules.
  It asks for testimonies only through the commands. Scripts tried most of the rest, on four validators and one or two followers as processes:

| Kind | Run | Result |
|---|---|---|
| Testimonies at all nodes, with equal nonces too (458, 459), and system calls that return errors (418) | 8 minutes with 44 injections, 69 other faults, 4,547 testimonies and 99 changes to the registry. The heads' signatures were not checked | No stale testimony, wrong answer, lost change or ban |
| Commands that wait through an order (416, 419, 436, 437, 439) | 16 orders, through which 18 posts and 30 changes waited. 16 lookups began before the restart | No false receipt or confirmation, and none was slow. 8 changes ended as pending (exit code 5), naming a block that was given up. R2 allows that; the script at first did not |
| An archive's reserve, with kills, a flipped bit and an order (430 to 432) | Two runs, with 298 blobs | It lost none but the one that was rotten everywhere |
| The cases that first showed 418, 435, 436, 450, 451, 452, 456 and 471 | Once each, 471 in two forms | All passed. That of 456 needs the runbook's new step, and fails without it |

**Not tried:** a liar (417, 447), the schedule of 453, another release's log (457), and the open bugs 438, 446, 449, 455 and 472. Bug 425 was left to chance.


**On `5d80796`,** after the fixes of bugs 13, 473 to 476 and 478 to 481, run by a tester who wrote none of the node. The box had changed only to hash a header that is in doubt. Each seed ran once with all phases, all eight at once on twenty cores, which the cases below shared.
None broke a promise or left one unjudged. With 18 days of retention, W2, W3 and W12 are not exercised. No recorded block was in doubt, so these runs say nothing of that part of the fix of bug 13.

| Commit | Seed | Pace, retention, flood | Heights | Posts | Reads | Faults | Short of CPU | Broken | Not judged | Falls short |
|---|---|---|---|---|---|---|---|---|---|---|
| `5d80796` | 115 | eager, 1 min, single | 1501 | 11166 | 318685 | 971 | 20.9 s | None |  | B2 (448), B5 (157), C3 (161) |
| `5d80796` | 116 | steady, 18 d, spread | 792 | 10469 | 411026 | 899 | 19.9 s | None |  | B2 (448) |
| `5d80796` | 117 | eager, 18 d, spread | 1652 | 10161 | 452855 | 926 | 21.0 s | None |  | B2 (448) |
| `5d80796` | 118 | steady, 1 min, spread | 969 | 10772 | 326595 | 954 | 19.8 s | None |  | B2 (448), B5 (157), C3 (161) |
| `5d80796` | 119 | eager, 1 min, spread | 1378 | 10642 | 311770 | 947 | 22.2 s | None |  | B2 (448), B5 (157), C3 (161) |
| `5d80796` | 120 | steady, 18 d, single | 755 | 10267 | 380458 | 907 | 24.1 s | None |  | B2 (448) |
| `5d80796` | 121 | eager, 18 d, single | 1630 | 10178 | 421182 | 896 | 22.3 s | None |  | B2 (448) |
| `5d80796` | 122 | steady, 1 min, single | 974 | 11232 | 327223 | 944 | 20.9 s | None |  | B2 (448), B5 (157), C3 (161) |

The cases that first showed the newest bugs ran once each on that binary, as processes, and each met its schedule. Their controls were not run again.

| Bug | Case | Result |
|---|---|---|
| 474 | Two of four are put back, and one of them rebuilds its index | No second signature, and the chain went on |
| 475 | A bit flips in an archive's reserve | `barge verify` found it, and a start mended it |
| 476 | Two of four are put back, one of them without the order. Also at height 1 of an order that keeps only the genesis | No second signature in either, and the chain went on |
| 478 | Each disk is replaced in turn, and then every index is lost. Also a damaged draft and two losses of one index | All four were live in 2 s. The rebuild wrote the draft again, and the second needed no peer |
| 479 | An overlooked validator gets the order late, with its signing log alone or with its blocks too | The chain moved within 5 s in both |

**Not tried:** the cases of bugs 13, 473, 480 and 481, the open bug 477, a draft of headers whose reads fail, and the box's self-test.

The long runs of the simulator and of `barge chaos`, the runs of 120 validators and the price of the fixes were not repeated after `4d4f20e`.
