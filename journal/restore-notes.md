# The note of a restore

## The problem

We had argued that [no node can tell a restore from a reboot](two-histories.md). That was true of restores by script. But `barge restore` knows what it does, and so does a validator whose peers show it a vote that its record lacks. With only that command and those that the statuses asked for, the real programs forked in four ways (bugs 10901 to 10904).

## The rule

A restore leaves a note beside each copy of the signing record, and a record that turns out lost writes one. If the validators that answer a start make no quorum without notes, the operator can excuse nobody. The wait then ends only by a proved third, or when every validator and most followers have been heard, and one of them has no note. Otherwise it takes an order. `voter/witnesses.go` has the rule, and package `restorenote` the file.

| Choice | Why not otherwise |
|---|---|
| An order, and no `--height` | The last receipt that one operator holds need not be the last that was given. A new era tells every client and node that blocks were given up |
| The note has a date, and only a later order ends it | An era is the date of its draft. A note that any newer order than the backup's had ended would be ended by the `order.json` that the runbook copies in, whose era may have run for weeks |
| It ends with a block that is dated after the start | A node that has only fetched the blocks of other restored nodes knows no more than they do |
| Followers have notes too, also for an empty store | Otherwise a follower that was restored with the validators, or has just copied their blocks, is the one witness |
| Any follower without a note is a witness | The backups may be from before the only one joined |
| None is written if the store has survived, and beside a record only one that counts for a follower | Either shows how far a validator had come. A record that is lost beside its store is noticed from the peers' answers |
| A signer has its own, and hands it to its node | We first left it to the node to notice the lost record, [which forked](bugs/restored-signers-left-no-note.md) |
| A blank record beside a full store is no note by itself | A newcomer that had not enrolled has just that, and so has the benchmark's prefilled chain. It is part of [bug 12450](bugs/a-witness-that-missed-the-last-blocks-lets-restored-validators-go-on.md) |

## What the model checker found

In our first version a proved third switched the rule off, so that `barge resume` could end the wait before the vouchers had finished their round. The checker found a restored validator that proposed again in the round of its forgotten precommit. A real one also has [the fence](fence.md), which the checker lacks, but the argument should not need both. Now the vouchers end such a wait only in their own way. The search with notes has 39,345 states and no fault. Without notes it finds two committed blocks, after 999,002 states.

We also first held a recovery back whenever any answer knew of more. Three validators whose marks all showed the same lost block then waited for each other.

## What it costs

- A launch, a plain reboot and one restored validator beside a quorum take the steps that they took.
- Of four validators, one lost record, one reboot and one dead machine now need that machine or an order, where `barge resume` and `barge recover --lost` did. So do two lost records beside a dead machine. The simulator's storms reach the first case, so its operator now starts the absent validator until it has answered.
- A quorum of one that was restored needs an order.
- A clock that is wrong at the restore [moves the note's date](bugs/a-wrong-clock-misdated-the-note-of-a-restore.md). A start corrects that where it can tell.

## Recovery after barge restore

Both ways in which such a wait ends could still fork. Take A, B and C, restored, and D, which went down when their backups were made. A follower that joined later has seven more blocks, and is cut off. Every validator answers, no follower is remembered, and D has no note, so a recovery replaced those blocks. A witness [may have missed the last blocks](bugs/a-witness-that-missed-the-last-blocks-lets-restored-validators-go-on.md), and a proved third [may be a liar and a laggard](bugs/one-restored-machine-beside-a-liar-forks-the-chain.md). A block can be hidden whenever the restored, the absent and f liars make a quorum. So it is safe against every liar only if the validators that answer, and were not restored, are a quorum. But those need no recovery.

| Option | Result |
|---|---|
| A witness must have run without a break since its last block | It may have been cut off |
| All remembered followers must answer | One may have joined later, and among 400 one is always down |
| An order after every lost record that the quorum needs | Safe, but ends `barge recover`, which is released and promised |
| No recovery with the note of `barge restore` | Chosen at first. The order that it forces [lost a receipt](bugs/two-restores-forced-an-order-that-lost-a-receipt.md) after two restores of four |
| A recovery once a third of the power answers with intact records | With `--lost`, one liar hides the blocks of one restored validator. The model checker also finds a second signature after 330 states |
| **That, with no `--lost`, and only a proved third ends the wait** | Chosen. It leaves two restored validators of four beside a liar and a laggard |

Such a validator also takes its blank record for a lost one, whether or not a peer remembers a vote. `voter/backup.go` has the rule. The model checker restores three validators that have precommitted, lets all four answer, and runs both commands. It finds no fault, and without the rule a second signature after 334 states. With two restored, two rounds and `-more 1`, it finds none in about 890,000.

We first kept the kind of a note in one of its fields. Two storms then flipped a byte in the only copy of a found one, which passed for that of `barge restore`, and the chain waited for an order. So an empty file beside the note now says that the node has found the loss itself.

**Cost.** With a third of the power restored, or fewer beside dead validators, the chain needs an order. Clients follow a signed one by themselves, and a verifier must be given it.

## An order in the place of a recovery

Three forks were left that took only printed commands: homes rebuilt by hand beside a laggard, one such home beside a liar with `--lost`, and two restored homes beside a liar and a laggard. The argument above shows that no choice of answers is safe wherever a recovery is needed. We had kept it for two reasons. An order lost a block that was only locked, and it [no longer does](carried-blocks.md). And `barge recover` is promised (F6).

| Option | Result |
|---|---|
| Refuse only where a fork needs no liar | Two thresholds, and one liar with one lost record still forks the chain by a printed command |
| Change only what the status prints | A script that runs the command still forks it |
| Remove the recovery | It is promised, and an order makes every client and verifier change its era |
| **The status asks for an order, and the command needs `--force`** | Chosen |

A recovery needs no flag where the validator cannot have voted in the era: after an order that was made since the loss, and at a launch. The same rule holds for a lock whose blobs are lost, since with `--lost` its release can replace a decided block. `validator/trust.go` has it.

**Cost.** One lost record beside one dead validator of four, or a lock whose blobs all have lost, now takes an order: every node is stopped, and the era waits 15 s. A script that ran `barge recover` where a status said so must make that order, or add `--force`. One restored validator beside a live chain, a reboot and a launch are as before. The older tests of recoveries force them where a status asks for an order, and so still check what the flag does.

## An order whose later validators are destroyed

An era waits for a quorum of each charter that its order undoes. If the keys of a third of that charter are destroyed, it waits for good. We looked for a way out again, and found none that is safe.

| Way | Why not |
|---|---|
| The operator's word | It is the same word for destroyed validators and for ones that are cut off. Bug 10901 is that fork, on the real programs |
| A third of that charter, now that restores leave notes | The other two thirds and one liar among that third are a quorum |
| A waiting time | Cut-off validators go on for ever, unless every charter needs the operator's renewal. An absent operator would then halt a sound chain |
| The holders of the order forbid the old branch | They cannot reach it, which is the case in question |

A chain that has lost the keys of a third of its charter has no quorum without an order either. So the order takes nothing away: it only is no means to replace validators without their consent. A lost machine costs nothing while its keys are backed up, since a restored home with an empty store can show the order.

## The seeds of disasters

`TestSeedsOfDisasters` plays four validators and two followers, with charters that add or replace one. Each seed has two or three disasters. Some nodes first fall behind. Then any nodes are restored by the command, each from any backup, often just as a block is decided. Any others lose power or go away. The operator has no receipt, runs only the commands that the statuses print, and makes orders from the nodes in reach. A run fails on a fork, a second signature, a false read, a ban or a stall. It also fails if a decided block is lost without an order, or by one although a node in reach had its lock. It has no liars, signers, snapshots or wrong clocks.

We took three fixes out, one at a time, and ran seeds from 1 until about ten had failed:

| Taken out | Failed | How |
|---|---|---|
| The carrying of a locked block | 10 of 60 | A decided block is replaced |
| The note of a restore | 11 of 38 | The same, a fork, and a false read |
| Both fixes of bug 12450 | 10 of 37 | The same, and a false read |

No fresh seed forked the chain or lost a block that it had to keep. These failed otherwise:

| Seeds | Failed | Cause |
|---|---|---|
| 1 to 120 | 1 | [A crash](bugs/a-validator-with-blocks-of-a-void-charter-crashed.md) |
| 1,000 from 13350000 | 2 | [A status with no way on](bugs/a-status-named-no-way-on-from-a-lost-block.md). In the other, the test took a repair for done while two validators still sat out. It now waits until all vote |
| 2,000 from 13351000 | 1 | [A needless ban](bugs/a-shard-of-a-given-up-branch-got-its-sender-banned.md) |
| 1,000 from 13353000 | 2 | [A halt](bugs/overlooked-validators-stayed-mute-below-a-pending-charter.md). In the other, a simulated node lacked the links that a real order's file has. It now gets them |
| 1,200 from 13354000, after all those fixes | 0 | |

## The finders' scripts

The 19 scripts of bugs 10301, 10302, 10305 to 10309, 10311 to 10314, 10607, 10704, 10708, 10709 and 10901 to 10904 run the real programs. Those of 10902 to 10904 are adapted, since a step that they took is now refused. Each passed three times, and its control once, both before the order began to carry locked blocks and after `barge recover` got `--force`. After the fixes of bugs 13357 to 13365 each passed once more.
