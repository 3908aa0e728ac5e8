# Checks of the promises

2027-01-08

The [black box](../docs/testing.md#the-black-box) had no fault that takes most validators' disks while the holders of the chain are away. It had no reboots, no wrong clocks and no proxy.
This entry has what was added for those, and the runs since. The check is by a model that wrote none of the product. Earlier runs are in [audit.md](audit.md#the-black-box).

## What is promised

[The list](../docs/promise-list.md) has every row that it had at `b930fe78`, and three more: L8 for Celestia, and X1 and X2 for the proxy. D5 and L5 promise more than they did. These promise less:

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
