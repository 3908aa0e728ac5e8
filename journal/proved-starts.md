# Proved starts

## The problem

[The second copy](signing-copies.md) outlasts `data/`, but a backup of a whole machine holds both. Three restored validators of four then see exactly what they would after a power cut beside a dead fourth. At `b930fe78` they went on in both cases, and forked the chain in the first.
One of the two has to give way. A stall costs time and a fork costs receipts, so the power cut now waits. What was left to choose is how few starts have to pay.

## Which starts wait

| Option | Verdict |
|---|---|
| A longer timer before the first vote | It only moves the limit |
| Every start waits for every validator | Tried. It stopped the forks of bugs 2, 3 and 5, but not every double signature of 6. Four validators stalled when one was dead and another restarted |
| The kernel's boot id in the record | It tells a reboot, but not a home that was put back on a running machine |
| A third copy of the record in memory | It would undo a restore on a running machine. But a log that an operator has moved aside on purpose would come back |
| The last position in the mark, taken as a sign of loss | It would send every such validator to a floor and to `barge recover`. The position is used in another way, below |
| **The digest of the log, in memory** | Chosen. It needs no change to the log's format, and any other content fails to match |

The mark is written before and after each frame. With only the write after, a kill in between would look like a restore. With only the one before, a backup that lacks one signature would match.
Its name has the validator and the chain, but not the home's path, so a home whose copy has run on the same machine does not match.

At first the mark had nothing else. Two tests of bug 6 then still signed twice with whole homes, although no machine had been rebooted and each mark showed the restore. So the mark also has the last positions, and the validator passes through them.
They show lost blocks too: validators that were all put back used to answer each other and begin a second chain. They now wait for those blocks. The price is that a saved test network, started twice on one machine, needs its marks deleted.

## Whom they wait for

Proved validators with a third of the power share a member with every quorum, so they know of every decided block. With fewer, only everybody will do.
To cover restored machines beside liars too, the proved validators would have to be two thirds. One dead and one rebooted validator of four would then stall, so that case is left to the [fault model](../docs/promises.md#the-fault-model).

Our first rules were wrong five times.

| Rule | What broke it | Now |
|---|---|---|
| One answer from each of the proved third | On paper: a proved validator answers with no lock, and locks in the same round afterwards. With forgotten precommits that a silent validator holds, that decides a block | Each must have finished the round of its first answer. The waiting validator passes, so that it can |
| One answer from everybody | A model-written review: two restored validators hear one that is behind. That one then syncs from the holder, which is restored and answers. All have answered, and the chain forked | All answer again, each from the run that it was first heard in |
| An empty record and no known block is a launch | Three emptied homes forked a chain of any age | Only within a day of the genesis time, and only if the machine has no mark. A mark that does not match is voided, and not removed |
| A quorum of answers fixes the floor | Seed 1367: the quorum had been restored too, and the floor was a height too low | A floor is final only when the wait has its answers |
| A validator that sits out does not vouch | One lost home, one reboot and one cut link stalled four validators | It takes the lock that it is shown, and vouches |

A day is a compromise. Without any limit, a quorum that is rebuilt from its keys would begin an old chain again. With none of this rule, a launch would need every validator. We later chose that, after [the first day forked a chain](bugs/a-wiped-quorum-began-a-second-chain.md).

The second round of answers had two faults of its own. Asking again in every round, with whole certificates, broke the simulator's bound on work in 18 seeds of 2,000, by up to 2.3 MB in 7 s. A repeated question now says which certificates it needs, and the immediate repeats are rationed.
And a key that ran twice changed its run with each answer, so the status blamed every validator. It now names the one that changes.

## The model checker

The rule of the proved third was at first only argued. The checker now puts two validators of four back after they have precommitted, and lets each hear only two others.

| Search | Result |
|---|---|
| A restore at any moment, over two rounds | Not finished after six minutes and 3.3 GB |
| Only right after a precommit for a block in round 0 | Not finished after a minute |
| Also without nil prevotes, or nil precommits in the last round | 137,000 to 736,000 states, in 16 to 72 s. Nothing is broken |

Both bounds leave runs out, so this is no proof. It does catch the two mistakes that we planted: ending the wait on the first answers, and not taking the lock that is shown.

## What it costs

Two writes of 512 bytes to memory for each signature. A reboot beside a running chain ends its wait within the 1.2 s in which a start listens anyway. If the quorum needs the rebooted validator, it passes in the open round, as it did before.
After a power cut of all, one dead or lying validator needs `barge resume`.

## What it does not replace

A proved start needs no lapse, so we looked at leaving that out to close [bug 362](bugs/a-liar-climbs-a-wide-lapse-with-the-clocks.md). It would only narrow it: the bug needs a start with a clock that is far ahead, and that is most likely after a reboot, which is not proved. We did not build it.
Floors, passes and skips all stay too. They are what protects a validator after `barge resume`, and when everybody has answered and nobody is proved.
