# Two histories that no node can tell apart

## The problem

The [fault model](../docs/promises.md#the-fault-model) counts some honest validators as faulty, and gives as its reason that no software can recognise their case. That was only argued, and in four cases it was wrong: the machine had a trace, or could have kept one.

| Trace | What overlooked it |
|---|---|
| The last commit | The mark did not note it, so [one recovery](bugs/one-recovery-discarded-the-mark.md) replaced that block |
| The same, beside an intact record | [Recoveries released its locks](bugs/recoveries-released-the-locks-on-a-committed-block.md) |
| What happened before a start was proved | [No mark was kept](bugs/an-unproved-validator-kept-no-mark.md) |
| Any commit or era in the mark | [`barge resume` excused it](bugs/resume-gave-up-blocks-that-a-mark-showed.md) |

The tables below are about snapshots. `barge restore` and a record that is known to be lost [leave a note](restore-notes.md), which was a fifth such trace.

## What is left

`internal/lab/mesh/histories_test.go` plays each of these twice with four validators, A to D. All stop at block 3. In the first history nothing happens, and in the second a quorum commits more blocks and is put back. The test hashes every message among those that return, and the hashes are equal. So any rule either stalls in the first history or forks in the second.

| Who returns | First history | Second history | Barge |
|---|---|---|---|
| All, rebooted | A power cut | All machines were restored, and most followers too if there are any | [Goes on](bugs/restoring-every-machine-leaves-no-trace.md) |
| B, C rebooted, D | A is dead | A is cut off, B was down, C was restored and D lies | [Goes on](bugs/one-restored-machine-beside-a-liar-forks-the-chain.md) |
| A, B, C, with matching marks | Their processes restarted, and D is dead | Memory snapshots, or homes that ran elsewhere | [Goes on](bugs/an-old-home-with-its-old-mark-signs-again.md) |
| A, B, C, rebooted | A power cut, and D is dead | They were restored, and D is cut off | [Stalls](bugs/a-rebooted-quorum-waits-for-the-operator.md) |
| The same, with `barge resume` | | | [Goes on](bugs/the-operator-can-leave-out-the-only-holder.md) |

Three more are argued in the same way, without a test that compares the bytes.

| Case | First history | Second history |
|---|---|---|
| [Backups from before a charter](bugs/restored-validators-did-not-wait-for-newcomers.md) | A power cut of all | The first row's, with a charter among the later blocks. No disk names its newcomers |
| [A silent validator in a recovery](bugs/a-silent-validator-holds-a-recovery-up.md) | It is a liar, and the recovery should go on | It is slow, and alone remembers a vote |
| A node that reaches no holder of a fork's proof | A partition | A partition, and a fork behind it. No promise covers a node that has not seen both branches |

## An order that undoes a charter

A charter has replaced C and D by E and F. [The fork](bugs/a-validator-that-an-order-missed-can-revive-the-given-up-branch.md) takes two decisions, and each has a harmless twin. This too is argued, without a comparison of the bytes.

| Who decides | First history | Second history | Barge |
|---|---|---|---|
| A to D, with an order that returns to them | E and F are destroyed, and the order is the only way on | They are cut off | [Waits](bugs/an-era-began-while-a-void-charter-could-go-on.md) |
| A rebooted, E, F | B is dead, C and D are switched off, and there was no order | A was restored from before the order, and B, C and D are cut off | Goes on |

In the second row A has the same disk and no mark in both histories, and E and F have heard nothing since before its backup. Its first history is one dead and one rebooted validator of four, which must go on. So the first row waits, and its first history must launch anew.

## The rule of two thirds

We changed the wait of a start so that it ends on proved validators with over two thirds of the power, in place of one third. The second row then stalls in both histories. That is one dead and one rebooted validator of four, which is an ordinary day, while the fork needs a liar, a restore and a partition at once. So the rule stays as it was.

## Looking for further traces

`TestSeedsThatRestoreAnyHomes` puts any homes back by any number of blocks, with and without reboots, across charters and orders. It keeps only the condition that the tables leave: one validator that all backups name has the last block on its disk or in its mark. Its operator runs `barge recover` wherever a status asks, and never `barge resume`.
We took the fixes of bugs 2001, 2102, 2103, 2104 and 4500 out, one at a time. It first failed at seeds 15, 7, 17, 4 and 46.
Seeds 1001 to 3000 show no fork, second signature, false read or stall. One shows [a needless ban](bugs/a-node-with-given-up-headers-is-banned.md).
