# Old and empty disks

## The problem

A log protects a validator that crashes. It cannot protect one whose disk was wiped or put back from a backup: the
files look fine and say that less was signed than was. Operators do both, so the promise "never signs twice" needs an
answer that does not rest on them remembering a flag.

## Options

| Option | Verdict |
|---|---|
| Refuse to start on an empty disk without a flag | Misses the restored disk, and the flag ends up in the unit file |
| Always sit out a few heights after a start | A network that lost power everywhere never restarts |
| Look for one's own signature in recent certificates | Sees only precommits that made a quorum, not the height in progress |
| **Ask a quorum what they hold of this key** | Chosen. It costs a round trip at each start. We later added a pass in the rounds that may have begun |

## Why the floor is T + 2

T is the highest certified height in a quorum's answers. The validator may have been alone in committing T + 1, and so
have signed in T + 2. To have committed T + 2 it would have needed a quorum that had committed T + 1, and one of those
would have answered.

## What we decided on the way

- **Peers remember for free.** Each signature is an fsync anyway, so the statements witnessed since the last one ride in
  the same frame. A validator that signs nothing saves them after a second. The signing log, certificates
  and index together add 3 to 4% to the bytes of full blocks at 16 validators, and about 17% at 120 with half-full blocks.
- **Every frame is synced before the next.** The first idea was to append witnessed statements without an fsync. A power cut
  could then keep a later page and drop an earlier one, which looks like damage in the middle of the log, on every
  validator at once. The whole network would have gone to its floors and needed an operator.
- **The watch never ends.** A forgotten statement that turns up after the handshake, in a late answer, a repair or a
  certificate, raises the floor too. Two running copies of one key therefore silence each other.
- **Recovery is the operator's.** If the quorum needs a validator below its floor, the chain stalls and the status says so.
  `barge recover` trusts the peers' memory instead, which may be incomplete: a precommit that only a faulty peer saw is
  a lock that nobody will restore. That is a risk for a person to accept.

## What remains

This section is as of `b930fe78`. Its arguments assume that the record is lost with the blocks, and that a blackout must never need the operator. [A second copy](signing-copies.md) and [proved starts](proved-starts.md) gave those assumptions up.

We once wrote here that a lost signature which no honest answerer holds cannot be detected, and left it at that. It cannot be detected, but it can be avoided:
[the protocol](../docs/signing.md#what-a-validator-may-sign-after-a-start) has the argument. Four cases are left, each with tests in `internal/lab/mesh` that are expected to fail.
The first three take validators A, B, V and a fourth, L. In each, somebody must act alike in two worlds that it cannot tell apart.

- **A restored quorum that no holder of the chain reaches.** It sees exactly what it would after a blackout at the time of the backup, and after a blackout it must go on by itself. No fix is possible.
- **An old disk that nobody can notice, beside f liars.** B is cut off, and V's snapshot is from that moment. A, V and the liar L go on. Then V is put back, and reaches B and L, who acts as if nothing had happened.
  V and B see exactly what they would if A had died at that moment, L were honest, and V had only restarted. They are then a quorum with L, and must go on. So V forgets its lock, or whole heights, and counts among the faulty. No fix is possible without a counter that a restore cannot put back.
- **A recovery in which every honest holder is silent.** The same, but V knows of its loss and the operator orders it on. If A is dead and L honest, the order must start the chain. If A is only silent, that forks it. [Below](#a-recovery-that-could-halt-the-chain) is the same for a lock. No fix is possible.
- **A third of the power loses its disks at once, in a round after the first.** If it does so twice, and its clocks do not show the time between, no fix is possible. That is below. If those who have lost their disks do not reach each other, each is in one of the two cases before this.
  One that is catching up signs its lapse for a height that is over, so its answer counts only once it has lapsed or voted at the asker's height. So that their lapses meet, each lapses again at every height until it has a block that was made after its start.
  It knows one by its date, or because it was built in a round in which it has prevoted. A clock that is behind the blocks' dates ends that too soon. We tried to go by the prevote alone, which closed that in its test.
  But a validator that is too far away to prevote then lapsed at every height for good, and liars could have ended a round with each.
  Nor is anything left to skip while the height is in a round that the clocks do not reach: for up to 20 s after a skip, after clocks that were ahead, and for good at the two heights where, beside a wrong clock, [liars have used up the spans](bugs/a-liar-stalled-a-height-by-timing-its-lapses.md).
  The 20 s are two spans. We tried to wait them out in the skip round, until a start would skip further. That closed the window in its test, but every start of a third must wait so.
  In `TestARegionReturns` a post then waited 6.9 s where 2.5 s are allowed, and in four tests a liar beside a wide lapse had steps without end, since each brought a new wait. Spans of a second end during the listening, and closed that window in its test. But liars could then use up the spans beside a clock that is 2 s wrong and not 20,
  [bug 362](bugs/a-liar-climbs-a-wide-lapse-with-the-clocks.md) would end a round every second, and the spans would last for an outage of 6 days and not 60. We kept 10 s.

## A third of the power at once

2027-01-06. Nobody may be left who knows how far the rounds had come. Take any rule, and start those validators on the same disks with the same readings of their clocks, twice.
They see the same both times. The first time they must go on, so a proposer seals a block in some round. The second time it is in that round again, with other posts. So a rule can use only what a restore does not put back, which is the clock.
Choosing the round by lot would not do: rounds are few enough to collide, and all would have to agree on the lot.

| Option | Verdict |
|---|---|
| Jump to a round that the clock shows to be unused | Only a third of the power can take the others there. A validator that jumps and is not joined is lost to the quorum for hours, and liars can make it believe that it will be joined |
| Sign a pass in that round, and go there only once a third has | It is then joined, since those passes move everybody. But f liars and one such pass are a third, so the liars could end every round below it, and with that choose the proposers |
| Go there round by round, and let no validator enter round r before a time that grows with r² | Sound while clocks are right. A quorum whose clocks are far ahead goes on to a round that, once they are corrected, may not be used for months. And the next height, whose parent is new, has no such bound |
| An order of the operator's that names the round | The operator cannot know it either, and a validator that misses the order or gets another number is lost as after a jump |
| Go round by round through a fixed number, the usual rounds, unless a third that has kept its records rules them out | Our first rule. A liar could be in that third, or [divide those who recover](bugs/recovering-validators-disagreed-on-passing.md), and a second loss came to the same round as the first. It remains for answers of validators that are still catching up |
| Have everybody pass round by round, once a third has signed that it lost its record | Built. But a height then took 68 rounds of honest proposers where those with records could have decided it in one, and the simulator's bound on rounds failed |
| **Jump once a third has signed for it, and show that third to everybody** | Chosen. It has none of the faults of the first two: whoever jumps keeps that third on its disk and can always bring the others along, and it goes to rounds in which nobody votes, which count for no other |

A span of usual rounds is a turn for each validator and 64 more, and one is skipped for each 10 s. A round that fails by its waits takes longer than a 68th of that. Clocks only choose how far to jump, so wrong ones alone cannot stop the chain. While the last block is dated ahead of them, they show no time, and one span is skipped.
A tester found three faults in this: [a stranded validator](bugs/a-blackout-stranded-a-validator-in-a-late-round.md), [the second height](bugs/the-height-after-a-skip-was-signed-twice.md) and [a liar's steps](bugs/a-liar-stalled-a-height-by-timing-its-lapses.md). The fix of the last [counted honest starts as steps](bugs/honest-restarts-used-up-the-spans.md), and to tell them apart by sessions [failed](bugs/restarts-beside-another-fault-used-up-the-spans.md) [both ways](bugs/a-flapping-link-gave-a-liar-new-steps.md). The model checker delivers no lapses, so it says nothing about skips.

Validators whose loss nothing shows see what they would after a blackout. So there is a jump after every start of a third. Three attempts at that failed.

| Attempt | Why it failed |
|---|---|
| Pass round by round after every such start | Too slow for the simulator's tests of a returning region |
| Sign a lapse after every such start | It stopped the double signature. But the first two blocks after every blackout had the waits of a late round. Four validators that each ran for 3.2 s at a time made 2 blocks in 100 s, where they had made 49. Two tests of a returning region failed, one with a post that waited 7.8 s where 2.5 s are allowed, and so did `TestTheCountOfBlocksKeepsAShortWindowThroughAJump` |
| The same, with the waits of the first 16 rounds after a skip round counted from it | That post waited 1.6 s. But the region's validators were back after 6.5 s, where 6 s are allowed and 5.4 s are usual, and the test of the count still failed. It expects an exact number, which seems to depend on when the first blocks are dated |

The fourth makes the jump cost what the pass in round 0 already did. A validator signs its lapse as it starts, so the third is gathered during the 1.2 s in which it may sign nothing else.
Waits count from the skip round, and the order of proposers begins anew there, since a skip could land among those who were put last. The skip at the second height stays: without it the validators that were recovered [disagreed again](bugs/recovering-validators-disagreed-on-passing.md).
The test of the count was wrong, and has been replaced. Its 109 blocks included that the first block after its start added 1.9 s to the uptime, which has nothing to do with its jump. One that follows a skip adds a second, so by promise 5 one more block must be held.
The test now takes that from the first block's header, and still expects an exact number, which for the old start is 109. To count a block's rounds from the skip in the rule of uptime would have made blocks of existing chains invalid.
A third whose disks are emptied before the first block sees what a new network sees, so a network that starts more than half a second after its genesis time begins with a jump too. [Nobody signs before then](bugs/two-disks-emptied-at-the-launch-sign-twice.md).

The jump does not give them back their locks, or heights beyond the next. Those are the first two cases above.

## A recovery that could halt the chain

2027-01-05, `756d150`. An independent review halted the chain through `barge recover` in two ways.

- **With no liar.** A validator alone sees a polka, locks, and loses its disk. It adopts the lock from its precommit. Nobody has the polka, so nobody can propose that block, and it refuses all others: 247 rounds without a commit.
- **With one.** To be careful, a recovery also locked on the latest polka in any answer. A liar answers with one whose blobs only it had.

The simulator had never run `recover` under faults: its lost disks stayed under a third, so the quorum never needed one.

**No rule is both safe and live here.** Take four validators: V has recovered, D is silent, and A and B say that they are not locked. If D is dead and B honest, V must give up its lock or the chain halts.
If D is only slow and B lies, then V, D and B may have decided the block, and giving the lock up forks the chain. V cannot tell which. So the choice is where to put the risk.

| Option | Verdict |
|---|---|
| Keep the lock, and have its block proposed without a polka | Fails if another validator is locked on an earlier block: each then needs a polka that nobody has |
| Send the polka with every precommit | 5 KB in each of 14,000 messages a height |
| Never adopt a lock | A fork with one liar, even when every honest peer could have supplied the polka |
| **Adopt the lock that one's own precommit proves, and release it if no answering peer has its polka and blobs** | Chosen. It is wrong only if every honest holder is silent, which is the risk that `recover` already states |

We later had it take such a lock on the latest polka in any answer too: see [the bug](bugs/a-recovery-ignored-a-polka.md).

Peers therefore remember each validator's latest precommit for a block as well as its latest statement.

Siblings, which had the same effect:

- A validator that alone committed a height and signed in the next adopted a position that it could never reach, since the others needed it in the first. The record and the peers' memory now cover two heights.
- A liar could keep one of the validator's old statements back, and show it after the recovery. That raised the floor again. A later statement in the recovered heights is now adopted.
- A lone lock holder whose disk damaged that block's blobs halted the chain with no recovery at all. The status now says so, and `recover` treats that lock as a bare one.
- Each repeat of the command restarted its wait, so a script that gave it every second never finished.

**A wrong guess.** We believed that asking after a quorum had opened a later round made the release safe whenever all honest validators answer. The [model checker](checker.md) found a fork in 17 steps: a slow validator
that is still in the lock's round answers "no lock", and locks afterwards. Since `a8479d6` its answer does not count until it has been seen to leave that round.

## Why a silent validator must be named

At `b930fe78` a recovery waited 2 s for answers beyond a quorum, so promise F6 needed no `--lost`. That cannot be restored safely.
Of four validators, V precommits a block, which reaches only H, and V then loses both copies of its record. H is slow. V, A and B are a quorum, so after 2 s V signs that position again: a second signature with one lost disk and no liar.
To V, a slow H and a liar that keeps silent look the same for any length of time. So either silence holds a recovery up, or a delay costs a right answer. The operator is already at the keyboard, and the command names who is missing.
