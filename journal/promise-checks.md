# Checks of the promises

2027-01-08

The [black box](../test/blackbox/README.md) had no fault that takes most validators' disks while the holders of the chain are away. It had no reboots, no wrong clocks and no proxy.
This entry has what was added for those, and the runs since. The check is by a model that wrote none of the product. Earlier runs are in [audit.md](audit.md#the-black-box).

## What is promised

[The list](../test/blackbox/promises.md) has every row that it had at `b930fe78`, and three more: L8 for Celestia, and X1 and X2 for the proxy. D5 and L5 promise more than they did. These promise less:

| Row | Change |
|---|---|
| S6, S7 | After nearly all machines were rebooted, the chain waits for every validator or for `barge resume`. A launch needs every validator once the genesis is a day old |
| C5 | Reads by height wait while there is no quorum |
| L4 | After an order, a long pointer that names another block than the chain's is served from any copy. That is the way back for a frame that was given up, and no node can tell such a pointer from a made-up one |
| F6 | A liar can hold a recovery up until the operator names it with `--lost` |
| D7 | Blobs leave the disk 7.4 hours and any outages after the window, where the row said two hours. `b930fe78` did the same, and called it bug 157 |

The first two are the accepted price of never forking after a restore, and of never believing a block that was given up.

## What the box gained

The phases `disks`, `homes`, `reboot`, `bare`, `pointers`, `proxy` and `clocks`, and reads of heights and pointers around each order.

**Wrong clocks.** The binary is static, so no preloaded library can fake its clock, and a time namespace shifts only the monotonic clocks. A flag or a special build would test another program.
So the harness rewrites `clock_gettime` in the vDSO of its own child. The checks subtract the known lead from such blocks' dates.

**Its own clock.** The test machine's wall clock jumped 24.6 s ahead during the second round of runs. In one of them over 8,000 checks then failed falsely, since they compare blocks' dates with the record's times.
The box now notes a jump or a suspension, and calls those promises not judged.

**Lost disks had become milder.** Once the signing record had a second copy, the old phases' wipes and restores of `data/` no longer lost it. They take both copies again, and `disks` has the milder fault.

## What it found

| Find | Whose fault | Outcome |
|---|---|---|
| After an order, any copy served a pointer with a wrong height, also one above the chain (B5, L4; seeds 1002, 1003, 1005, 1006) | The node's | Bug 553. The first plan was to allow this in the box for heights that the chain has. The fix was narrower, so the check stayed as it was |
| A node that became a keeper moved its `earliest_height` back (B3; seed 1010) | The node's | [Bug 580](bugs/a-new-keepers-range-went-back.md) |
| Eight of ten validators, rebooted on empty homes while the rest were frozen, began a second chain (seed 1004) | Neither's | On a chain's first day that cannot be told from a launch, and [the fault model](../docs/promises.md#the-fault-model) says so. The box's chains are minutes old, so `homes` now empties six homes at most, and puts the others back from backups. **So the box does not try a quorum of empty homes on an older chain** |
| `barge evidence` proved nothing (F2; seed 1003) | The box's | It had picked a file that an earlier phase had left. It now takes only one of this fork |

Another model checked the changes to existing checks. It found that the short run passed when it could not judge, and that a return of bug 157 would have failed no run. Both fail now.

## Runs

### After rows, charters and signers

A model that wrote none of the product checked again after the data path was replaced. All runs shared four cores of a crowded machine, and all but the last two were short of CPU for half of their length or more. **So they judge answers, and say little about time.**

**What is promised.** The list gained G1 to G7, for charters, keys, addresses and skipped blobs. Open bugs 761 and 762 break G3. S1, D7, Q6, W10 and L1 changed as designed. These rows promise less than the design allowed:

| Row | Change |
|---|---|
| P11 | A standby may delay a payload's pieces by eight full blocks or 2.7 s, and not only by four blocks |
| W8 | A page may have over 1,000 receipts, if they are one block's |
| A3 | Posts may hold 64 to 320 MiB, where they held 32 |
| E1 | A contact that a node itself dials gets in without a checked ticket |

**The verifier** had been adapted by the author of the formats. It checked roots, sections and skip bits soundly. But it took a receipt without a path, believed the hash of the traces, clamped a skip's index, and left skipped blobs out of a block's limits.
It now checks those, wants every piece of a marked manifest, and reads each skipped blob. The box also gained `-large`, `signers` and `charter`. Its self-test planted 122 of 123 lies in four of these records, and missed none.

| Commit | Seed | Chain | Phases | Verdict |
|---|---|---|---|---|
| `bc35ebc1` | 2001 | eager | `blackout` to `mishaps` | Held. T1 not judged: 40 of 8,515 checks were late, and the two that were shown took 0.6 and 0.7 s for 0.5 |
| `bc35ebc1` | 2003 | eager, expiry | `tokens` to `revoke`, `expired`, `keepers` | Held, once the box was mended (1) |
| `bc35ebc1` | 2004 | steady | `giveup` to `unlink`, `clocks` | Held |
| `bc35ebc1` | 2009 | eager, large | `reseal`, `squall`, `wreck`, `disks`, `power` | **No verdict** (2, 3) |
| `56a20a01` | 2011 | eager, expiry | `signers`, `charter` | Held |
| `56a20a01` | 2014 | steady, expiry, large | `squall`, `rot`, `signers`, `charter` | **B5 broken** (4), and 21 reads fell short. The rest held, once the box was mended (2) |
| `31fd271f` | 2021, 2022, 2025, 2026, 2029, 2031 | | | **No verdict.** Six runs on four cores starved each other, five of them in `blackout`, and were ended |
| `7ab1e266` | 2043 | eager, expiry | `reseal`, `forgetful`, `flood`, `storm`, `tokens`, `rot`, `third`, `pointers`, `signers`, `charter` | Held |
| `7ab1e266` | 2044 | steady | `squall`, `wreck`, `power`, `giveup`, `disks`, `reboot`, `mend`, `proxy` | Held |
| `7ab1e266` | 2045 | eager, large | `reseal`, `squall`, `wreck`, `charter` | Held, once the box was mended (5) |
| `7ab1e266` | 2046 | steady, expiry | `squall`, `failover`, `slips`, `unlink`, `expired` | Held, and never short of CPU |
| `7ab1e266` | 2049 | eager | `minute` | Held, T1 to T3 too |

Each run began with `blackout`. `7ab1e266` has the last fixes before the freeze.

1. A payload that is posted again now has the same manifest. The box judged every copy by the last one's pieces, and so called 18 right refusals early. Each copy now has its own window.
2. It did not know full pages, and called them short or stale. A page may now end early only if the next block would take it over 1,000, and it names that block.
3. Its sweeps read every blob of every block at every node, and fell hundreds of heights behind. So the record lacks the last blocks and most of the final reading, and U3 was not tested. A sweep now samples a large block; the final reading still takes all.
4. Ninety reads got the right bytes of three or so blocks 11 to 12 s after those had expired by W3, where the box allows 10. All nodes had been killed as the window ended, and the reads that we looked at came within 2 s of the first block after that stall.
   The documents say that nothing expires in a stall, and promise three minutes for 18 days. The check is unchanged. The cause was [bug 860](bugs/expired-blobs-came-back-after-a-stall.md).
5. The box kills `barge watch` at the end, and that fell amid a large block. The last block may now be a prefix.

Another model has [read these changes](changed-tests.md) to the box since.

**Not judged:** on the last commit, the 20 or so phases that its rows do not name, and large blocks with expiry; T1 in `backlog`; shares with large blocks; U3 after power cuts with large blocks; `raise` and `recount`; changes of validators, keys or addresses; whether a skip has a reason; and blocks with `?blobs=none` or `?namespace=`, except through the commands and the proxy.
The three long runs at six blobs had five blocks with a skip among them, and the large blocks had some hundreds of blobs, not thousands.

### After attestations, landmarks and the one fetch loop

Again by a model that wrote none of the product.

**What is promised.** The list gained G8, for retention and the operator's key, and V1 and V2, for attestations. P11 and A3 are restored. These rows still promise less than the design allowed:

| Row | Change since `b930fe78` |
|---|---|
| F6 | A silent validator holds a recovery up until the operator names it |
| D7 | Blobs leave the disk 7.4 hours and any outages past the window, not two hours |
| W8 | A page may have over 1,000 receipts, if they are one block's |
| E1 | A contact that a node itself dials gets in without a checked ticket |
| L4 | After an order a pointer may mean any copy of its bytes. The design only took its 404 away |
| C3 | Its words are the same. But a frozen node turns "expired" into "unavailable", and a read no longer outwaits an unnamed archive |

**The box** gained `turnover` and `keys`, reads of the charter, and attestations, whose BLS signatures it verifies.

| Find | By | Outcome |
|---|---|---|
| The client called a true block given up | Reading the fix of bug 762 | [Bug 980](bugs/a-stored-ancestor-hid-true-blocks.md) |
| A syncing node named an old charter as in force | The box | [Bug 981](bugs/a-syncing-node-named-an-old-charter.md) |
| A rotation silently ended a node's right to write | Writing `keys` | The command and the guide now warn |
| A follower of `barge init` had no contact file, and could not become a validator | Trying it | It has one now |

An operator's other tries did no harm: eight bad proposals, and blocks of 64 MiB followed by blocks of one blob, through which an empty follower, a wiped validator and a new client all read. A reading of the fetch loop found nothing.
The guide for rollups works as written, up to a frame that the proxy serves with every node down. No block of a rollup was derived.

A whole run now takes over half an hour, so seeds ran **in parts, each on a chain of its own**. Each part begins with `blackout`.

| Part | Phases |
|---|---|
| A | `reseal` to `wreck` |
| B | `twice` to `proxy` |
| C | `revoke` to `laggard` |
| D | `mesh` to `expired`, and `clocks` |
| E | `signers`, `charter`, `turnover`, `keys` |
| K | `squall`, `expired`, `keepers`, `raise`, `recount` |

| Commit | Seed | Chain | Phases | Verdict |
|---|---|---|---|---|
| `667c137e` | 3001 | eager | `wreck`, `disks`, `rot`, `giveup` | Held |
| `87d558e9` | 3003 | eager, expiry | `turnover` | **Bug 981.** The box had left the newcomers' voting keys out of the record, and they were added before it was judged |
| `87d558e9` | 3005 | eager | `signers`, `keys` | G2 broken, by the box's mistake (1) |
| `87d558e9` | 3006 | steady, expiry | `failover`, `squall`, `slips`, `unlink`, `expired` | Held, C3 too |
| `87d558e9` | 3014 | steady, expiry, large | Those of seed 2014 | Held, B5 too |
| `c67f734a` | 3025 | eager | `charter`, and then `wreck`, `rot`, `proxy`, `pointers`, `mend`, `reboot`, `giveup`, `power` | **Bug 981** |
| `c67f734a` | 3023 | eager, expiry | A to E | **Bug 981** and (1) in E. T1 not judged in A, for 4 of 15,196 checks. In D, S6 and P8 not judged (2), and 136 reads fell short of B5 after wrong clocks |
| `c67f734a` | 3016 | steady | B, C, E | **Bug 981** in E. **No verdict** on B and C (2) |
| `13bc9b1b` | 3041 | eager | A to E, which are all that need no expiry | None broken. T1 not judged (3) |
| `13bc9b1b` | 3046 | steady, expiry | A to E, and K, which are all | None broken. T1 not judged (3). 49 reads fell short of B5 after wrong clocks |
| `13bc9b1b` | 3051 | eager, expiry, large | `squall`, `rot`, E | **P6 broken** (4) |
| `13bc9b1b` | 3053, 3057, 3059 | eager | `minute`, `backlog` and `twice`, one each | Held, T1 too, on five or six cores of their own |

1. It expected the first rotation at a signer to be refused until the node has the new network key. `barge signer init` makes that key beforehand, as it should. The step is gone.
2. Six more runs were started on the same six cores by mistake. They starved these, whose chains stood still for over a minute, and left no verdict of their own. Eight later runs were ended within a minute, to make room for the last commit.
3. Of some 39,000 checks in three parts, 25 failed while the cores were full. The three that were shown are posts at followers whose 503 took 0.54 to 0.71 s, for 0.5. Seed 2001 looked the same. On quiet cores, with other seeds, those phases had none.
4. A client posted a registry again whose receipt had expired. That got 409 until the operator's key was replaced, and then three times 400, for its signature. Nothing was lost, and the check is unchanged. This is [bug 982](bugs/an-earlier-operators-registry-got-400.md).
   `postRegistry` verifies by the present operator unless the registry is in force or pending. So, by reading, one that is still in its window also gets 400, where R3 promises its receipt.

`13bc9b1b` has the last fixes of the protocol. Its parts at six blobs were short of CPU for 14 to 39% of their length. The self-test planted 68 of 130 lies in part E of seed 3041, the new ones among them, and missed none.

**Not judged:** all phases on one chain, and more than two seeds' worth on the last commit; `-large` in most phases, and shares with it; a registry that is posted again within its window after the operator's key has changed; changes of addresses, retention or version; erased keys; and the contracts.

### Whole runs before 1.0

Again by a model that wrote none of the product.

**What is promised.** The list moved beside the box, and now names the only changes that the design allowed. F6, D7, W8, E1 and L4 have their words back, and became bugs 1000 to 1004. Bug 161 is open again for C3. Only 1003 has been fixed.
The first table of [limits.md](limits.md) has further places where the code does less than the list.

**The box** now demands every block's attestation, where a 503 had passed at all but eight heights. It gained `celestia`, `window` and `moves`, and clients at a node whose signer is away. So it judges G5, G6, G8 and L8 too. Of the new promises it lacks only V2, which needs an EVM.

| Find | By | Outcome |
|---|---|---|
| The contract took a voided charter's word | Reading the fix of bug 960 | [Bug 1005](bugs/a-revived-order-drops-no-charter.md) |
| A follower's key ran twice unnoticed (G6) | Seed 4013 | [Bug 1006](bugs/a-followers-key-ran-twice-unnoticed.md) |
| A wiped node said 400 to a committed registry (P6) | Seed 4003 | [Bug 1007](bugs/a-node-that-was-behind-called-a-registry-invalid.md) |
| Keepers waited for ever for a validator that had been removed, and said 503 for 410 (B5) | Seeds 4003 and 4019 | Bug 1008 |
| Keepers held two empty blocks without certificates, for good (B5, D4) | Seed 4003 | Bug 1009 |

The last three need phases from different parts on one chain, which is why the runs in parts had missed them. Tests against the fixes of bugs 928, 980 and 982 found nothing.

A whole run takes 30 to 40 minutes and about one core, so two to four runs shared six cores.

| Commit | Seed | Chain | Phases | Verdict |
|---|---|---|---|---|
| `0afe5bef` | 4003 | eager, expiry | Whole | **B5, P6 and D4 broken,** and with P6 U1 and U2: bugs 1007 to 1009. W12 too, by the box's mistake (1) |
| `0afe5bef` | 4004 | steady | Whole | Held, by the box as it was |
| `0afe5bef` | 4011 | eager, expiry | `celestia`, `signers`, `keys`, `window`, `moves` | L8 and G6 broken, by the box's mistakes (2) |
| Just before `6b875a76` | 4013 | eager | `celestia`, `moves` | **G6 broken:** bug 1006 |
| `504346de` | 4006 | steady, expiry | Whole | **No verdict.** It was ended after three minutes, since it could not have finished in time |
| `504346de` | 4003 | eager, expiry | `storm`, `keepers`, `raise` | Held. It was meant to show bug 1009 |
| `504346de` | 4019 | eager, expiry | `storm`, `keepers`, `turnover` | **Bug 1008.** The box called B5 not judged, since its own retries had filled the cores |
| `0b379169` | 4001 | eager | Whole | None broken. **T1 not judged,** for 48 checks, and the machine stood still for 10 s when its memory ran out |
| `0b379169` | 4021 | eager, large | Twelve from `reseal` to `celestia` | None broken. T1 not judged, for 8 checks |
| `5f1b0874` | 4023 | eager, expiry, large | Twelve from `squall` to `recount` | **No verdict** (3) |

1. `turnover` gave one of the keepers of `raise` an ordinary new home, and the box still judged it as a keeper. Later phases now spare those.
2. `GetAll` returns one of Celestia's namespaces after another, and the box wanted the order of the Submit across them. And the second process had a port of the first.
3. In `recount` a keeper with 356 MB of segments, and neither index nor catalog, refused to start until an operator moves those. That is deliberate, and less than S7 and D3 promise. So `recount` cannot pass with `-large`.
   The run was then ended in its last reading, in which a restored keeper took a second for each attestation from before the chain's window.

#### After the last fixes

`eb700bd9` has the last fix. Its six whole runs shared 16 cores, and the large ones had eight. The same seeds had begun on `65cf3c8b`, and were ended within a minute, with no verdict.

| Commit | Seed | Chain | Phases | Verdict |
|---|---|---|---|---|
| `6b2f6f6e` | 4027 | eager, expiry | Whole | None broken. 298 reads fell short of B5 (1) |
| `eb700bd9` | 4033, 4037 | eager | Whole | Held |
| `eb700bd9` | 4036 | steady | Whole | Held |
| `eb700bd9` | 4039 | eager, expiry | Whole | None broken. 468 reads fell short of B5 (1) |
| `eb700bd9` | 4035 | eager, expiry | Whole | **B2, B3, B5, U1 and U2 broken, by one read** (2). 316 fell short (1) |
| `eb700bd9` | 4032 | steady | Whole | **X1 and U3 broken, by one read** (3) |
| `eb700bd9` | 4041 | eager, large | `reseal` to `celestia` | Held |
| `eb700bd9` | 4045 | eager, large | `revoke` to `unlink` | Held |
| `eb700bd9` | 4043 | eager, expiry, large | `squall`, and `expired` to `moves` without `recount` | None broken. 5,378 reads fell short of B5 (1) |

1. Nodes that could not know a blob's age served its right bytes after it had expired. The reads that were shown came after wrong clocks.
2. A wiped node that was syncing said 503 to a read by hash, 0.3 s before it was live. It had reached a block with an older copy. That block was six minutes old, and wrong clocks had dated it 35 minutes ahead, so W4 wants it served. We have not found the cause.
3. The box had flipped a bit in two frames of one block in the proxy's archive. A read of each got 200, but the proxy logged only the first as damaged. With all its nodes down, the second then got 503. It was served again once they were back.
   Our guess is that the first repair closed the block's gap without checking its other frame. X1 allows a 503 from a damaged archive, so the box may ask too much here.

**Neither of those two is fixed, or has a test of its own.** No byte was wrong or lost. The checks are unchanged, and the seeds were not run again.

**Not judged:** a whole run at the steady pace with expiry; with `-large`, all phases on one chain, `recount`, shares, and Harbor's full rate; the contracts; a change of version; and nodes that lie.
The self-test ran only on the records of seeds 4011 and 4013. It planted 78 of 136 lies, and missed one, in a line that already showed bug 1006.

### After the fixes of 1.0.0's bugs

These ran beside other work, and by a model that wrote some of the fixes. `homes` empties any number of homes again, and `recount` ran with `-large`.

| Commit | Seed | Chain | Phases | Verdict |
|---|---|---|---|---|
| `a5ce67a8` | 7102 | steady, expiry | All but `moves` | W8 and G1 broken, since [the box was out of date](changed-tests.md) |
| `99416fbd` | 7105 | eager | Whole | **T1 broken** (1) |
| `99416fbd` | 4032 | steady | Whole | Held |
| `99416fbd` | 4035 | eager, expiry | Whole | **T1** (1), **B5** (2) and P2 (3) **broken** |
| `99416fbd` | 7111, 7112 | | `homes`, four times each | Held |
| `99416fbd` | 7115 | expiry, large | `expired`, `keepers`, `recount` | Held |

1. In four of 40,000 checks a follower's status lacked `cannot_commit`. The two that were shown came 7 s into an outage, and one lasted under 0.2 s. That is [bug 7760](bugs/an-old-heartbeat-suspended-a-503.md).
2. From `recount` on, all six keepers answered 503 for the blocks that none of them had. By reading, that is the fix of bug 3205: a node with blobs that it cannot place never ends its search, and its twins wait for it. Seed 7102 did not show this. No blob was lost. It is [bug 7720](bugs/a-repeat-kept-every-keepers-search-open.md).
3. The box kept version 1 at a raise of the retention, yet demanded version 2's longer retry window. It now goes to version 2.

Two more whole runs at `617f5aeb` had expiry. Seed 7771 held. Seed 7774 **broke B3, B5 and U1**, which is [bug 7763](bugs/a-long-rollback-brings-expired-blobs-back.md). In both, C3 fell short by bug 161.

### After the last fix

Two models that wrote none of the fixes checked `74967f57`, the last commit that changed the programs. Other tests shared the machine. No check was changed, and no run was repeated. They saw no loss, fork or wrong byte.

| Seed | Chain | Phases | Posts | Faults | Verdict |
|---|---|---|---|---|---|
| 9100 | steady | Whole | 13,549 | 1,293 | Held |
| 9105 | eager | Whole | 12,994 | 1,331 | Held |
| 9103 | eager, expiry | Whole | 14,408 | 1,365 | **B5 broken.** C3 falls short, by bug 161 |
| 9106 | steady, expiry, large | 13, from `blackout` to `recount` | 19,800 | 341 | Held. C3 falls short |

On seed 9103, `moves` restarted all nodes. Five keepers then took 61 to 66 s to end their search for blocks that none of them had. The sixth still said 503 in place of 410 after 89 s, and gave 410 for other such blocks at 96 s. The box allows a minute. That is probably [bug 13262](bugs/a-retired-contact-made-a-keepers-search-last.md).

An independent record of 195,900 requests amid 315 faults exercised 231 of the 506 promises that the reviews had listed, many only in part. It called two broken, W6 and HT38, for six refusals by nodes that were syncing. Three were at a validator just back from 97 s away. The others were at followers that fell two or three heights behind for about 0.2 s, amid a flood on busy cores.

The reviews' 177 scripts ran once each. Of those, 161 passed, and one showed [bug 3214](bugs/a-removed-validator-erases-its-only-key.md). The other 15 could not set their scenes, since the release has changed a step on purpose. Three of the passes tested nothing, for the same reason. All 19 pass once their set-up follows the manual, with their controls, and still show their bugs on `18e90a58`.

### Early receipts, by hand

A model that wrote none of the code checked `d7ff2ffd`. **The check is not complete, and must be repeated.** The machine was so crowded that no time and no 503 can be judged.
Four validators and three followers ran as processes, at 1.2 MB/s. One follower had a downlink of 5 to 7 Mbit/s, and one had fsyncs of 1.5 or 2.5 s. Outside the proxy's scene, each receipt of theirs was used at once at both and at a validator: by commitment, by place, in lists, and in a repeat.

| Scene | Result |
|---|---|
| A charter replaces a validator. Then the slow followers are killed six times, five of them just after a receipt | 295 receipts came before their block. No 404, 410, wrong byte or second receipt. The last reading of everything was cut short, and 145 of its reads got 503 while the chain stood still. That began after another run had started on the same cores, and was not traced |
| An order gives up 18 receipts while both slow followers are cut off, with those headers above their tips | Both answered 503 while cut off, and then went on without a rewind. All that was kept or posted again was read back. **What they served just after the order is not judged:** the script compared it with the new receipt in place of the old, and so raised 85 alarms, all about blocks of the new era |
| A proxy at a slow follower is killed at a put's answer, eight times, and started with no node | It served all 12 confirmed frames |
| A network and a proxy of `b8d36700` are killed under load, and upgraded | With no node, the proxy served the 65 old frames, and later all 98. It reported no gap. The nodes served all 61 posts |

With fsyncs of 1.5 s, a follower's height stayed at 22 for 25 s, and its status said that no peer had delivered. It went on once the disk was quick. With 2.5 s, one refused 42 of 54 posts. Neither was traced.
While a charter is proposed and pending, a follower that lags gives no early receipts. The two refused 178 of 202 posts then.

**Not run:** the black box (seed 9201 was stopped in its first phase, with no verdict), `barge chaos`, and so restores and signers.

### Records, and joining at the tip

A model that wrote none of the code added O1 to O6 to the box, and the phases `race` and `fill`. The appenders are part of the everyday traffic, so they meet every restore, order, charter and signer without a phase for each pair. Each of the new checks caught a planted lie.
The machine was crowded, so these runs show little about time.

| Seed | Build | Phases | Verdict |
|---|---|---|---|
| 9300 | Records, before they met joining and pulling | `race`, `giveup` | Held |
| 9305 | A merge from before `97275a0e` | 12, with `fill`, `fork`, four more orders, `charter`, `restore`, `signers` and `turnover` | **W2 and O5 broken, and O3** |
| 9302 | The same, with expiry and large blocks | 10, with `race`, `fill`, `giveup`, `keepers` and `raise` | **W12 broken.** T1 not judged |
| 9301 | An earlier such merge | All up to `turnover`, where it was stopped | **W2, O4 and O5 broken, and B3.** T1 not judged |
| 9305 | `1c6ca038` | `race`, `fill` four times, `fork` | Held |
| 9307 | `670d9b9d`, with expiry | `race`, `storm`, `fill`, `rot`, and stopped in `fill` | No wrong answer |
| 9313 | `670d9b9d`, with large blocks | `race`, `signers`, `charter`, and stopped in `giveup` | No wrong answer |

The three that were stopped lack the last reading of everything, so they do not judge U3, D2 and O2 at the end. **No whole run has been made.**

- **A validator that was filling said 410 for four unexpired records.** On seed 9301 a follower did so once, and gave a saved record's repeat `fenced`. `97275a0e` had just fixed that, and no later build did either.
- **B3 was the box's mistake.** It took a replaced validator, which ran as a follower, to hold the block of its early receipt. That record was not checked again after the change.
- **So was O3.** In `fork` a restored quorum opened epoch 22, which the other branch had too. That is beyond the fault model, and no rule can prevent it: both branches are in one era until the order, which fenced both appenders. The box now excuses just that opening, as it does that quorum's double signing.
- **W12 was the box's mistake too.** Two keepers that were cut off refused 3,714 reads by height, as W4 now demands, and served each with `stale=true`. The box now judges that second answer.

By hand, four validators, two followers and a proxy gave no wrong answer in these scenes:

| Scene | Result |
|---|---|
| `barge backup` under load, and `barge restore` of two nodes. Then all are restored, and an order gives up an epoch and three records | All seven streamed the same 221 records. Both older epochs were fenced, and a reader of the lost blocks got 409. With every node down, the proxy served the new records and none of the lost |
| The log idles for twice the retention, and two nodes join with empty disks | Both knew the position and took the next record. Readers resumed from an expired event |
| The namespace is removed and registered again | It kept its position, and took no plain post. Meanwhile a record got 403 at a node, but 503 at the proxy |
| Records move to cold folders, which are unmounted. Then the index is lost | Reads got 503 and never 410, and repeats their receipts. All came back |

After the last change to the programs, the black box ran twice more, beside other tests. Seed 9321 played `race`, `fill`, `giveup`, `signers` and `turnover` with large blocks, and 50 promises held. Seed 9317 played `blackout`, `storm`, `restore`, `proxy`, `race`, `fill`, `repeal` and `charter`, and 54 held. None was broken, and 25 and 21 were not exercised. No whole run has finished on these programs.

## Before and after the fixes of wholeness, restores and records

2027-01-10. Two models that wrote none of the code recorded clients' requests on real processes, and checked each record with a checker outside this project.

| Commit | Runs | Requests | Faults | Result |
|---|---|---|---|---|
| `f9313310` | 6, with 4 to 19 validators, power cuts, signers and lying nodes | 351,460 | 204 | No fork, crash, wrong byte, false 404 or early 410. Eight known bugs showed |
| `07eb031d`, `e06d24d1` and `52f83c72` | 9, with restores, cold disks, full disks and joins | 484,491 | 322 | No fork, loss, panic or wrong answer. [Bug 12780](bugs/a-repeat-at-a-filling-node-fails-its-verify.md) is new, and bugs 161, 1002 and 7150 showed |

One run of each row lacks its final reading, for want of disk. Seven alarms were put down to the checker or to crowded cores. The second row had no orders, lying nodes, shares or S3, and neither had rollbacks.
