# What a validator may sign after a start: the whole argument

[docs/signing.md](../docs/signing.md#what-a-validator-may-sign-after-a-start) has the mechanism. This is every rule with its reason, as of `b930fe78`. Most of the small ones are the fix of one [bug](bugs/README.md), and [recovery.md](recovery.md) has the options that lost.
"Rule 9" is one of the protocol's [departures from the paper](../internal/protocol/consensus/doc.go).

No disk can show that it is not an old one, and a forgotten statement may have reached nobody who answers. So a validator V treats every start alike. Opens and passes have no digest, so they are never a second signature.
All else rests on one fact: **an honest validator votes in a round only after a quorum has finished the one before.** For round 0 that quorum has precommitted a block at the height below. For a later round it has precommitted or passed, or is further on.
Each of them made that durable before it was sent, so its record still shows it.

1. **After every start** each answer names the latest rounds that its sender may have helped to begin: the one of its last signature, the next if that was a precommit or a pass, and round 0 of the next height if it is locked. Its commit names every round up to round 0 of the height above. The heights below the two in its record are named whole, since its store may be new.
   V signs a part, a seal or a vote in a round only if a quorum, itself included, has answered without naming that round or a later one of its height. It never does so at a height that was known to be committed when it began to vote, or in round 0 of the next.
   The one exception is the **launch**: V has no block and no record, starts at most half a second after the genesis time, and either no answer says that its sender may have answered an earlier run of V's, or [a quorum denies it](bugs/one-liar-made-a-launch-skip-rounds.md). Nobody signs until that is over, and such a run needed a quorum of answers to sign anything, whatever its clock showed.
   In such a round it sends again what its record holds, and signs a **pass**, which counts as being past every step (rule 9).
   Had V signed in a round before it started, a quorum had finished the one before. That quorum and the one that answered share over a third of the power. If one of them is honest and has kept its disk, it names that round, or shows that height's commit.
   So **V never signs twice while the liars and the validators that lost their disks, V among them, hold under a third.** Any quorum of answers will do, so a liar that names too much is no worse than one that is silent.
2. **If V knows of its loss,** it does not count itself, nor anybody who says that it may have lost commits too. The two quorums then share an honest validator beside any f liars, and that one shows a commit at most two below the last height at which V signed.
   An echo shows the same: that block was made after V's start, so no block had been committed at its height before, and V had signed nothing above it.
   V signs no statement through that floor. So it neither signs twice nor breaks a lock, and **it does not count among the f faulty**, only among those that are down.
3. **`barge recover`** gives up rule 2 for the peers' memory. Rule 1 still holds. V also passes as far as its adopted statements reach, whenever they turn up, and in round 0 of the next height, even after another start.
4. **If a third of the power has lost its records,** the answers may name too little. So every round that there has been time for is taken for used. Rounds are counted in **spans** of the **usual rounds**, which are as many as there are validators, and 64 more.
   A validator that cannot vouch for its record of its height and the next sends all others a signed **lapse**. It does so while it knows of a loss, and after every start but the launch,
   since those who are put back together see what they would after a blackout. It signs one before it answers anybody, also while it rebuilds its index, and another if it has to catch up before it votes. If it cannot, because it holds blocks that were given up or lacks an order, it does not answer. It signs one at each later height too, unless a third of the height below is as wide as the one that it has signed there, until it commits a block that is dated after its start or was built in a round in which it has prevoted. A lapse names one span, and one more for each 10 s that its clock shows since the last block, and another if that block was built after a skip round.
   Whoever has lapses of a third of the power passes them on, and goes straight to the end of as many spans as all of them name. They are saved with its next signature and shown again after a start, so nobody is left alone in a late round.
   At the next height they count only for the time since the block between, and for one span at least, so that the lapses of that height can get beyond them. Nobody ever votes in the last round of a span, its **skip round**, so the fact above still holds, and the next round begins once a quorum has passed in it.
   The order of proposers begins anew there, and so do the [waits](../docs/consensus.md#timeouts).
   No liar's word can prevent that, or have only some validators do it. Liars alone are less than a third, and cannot raise the number above an honest one's. Up to that they can raise it step by step, and end a round with each step. So everybody adds a lapse of its own to each new third, and the honest ones agree at once.
   One clock may tick before the others, which leaves another step. So after four thirds of a height, a validator adds a lapse only when they pass a multiple of the number of validators. The liars must then wait for the next multiple, which is 10 s for each validator's turn.
   They also have steps if one honest lapse is beyond the others' clocks. So from the fourth third that names two spans more than its clock, a validator's lapse names all 2¹⁹ spans that there are. That leaves those two heights nothing to skip for a later loss, but it takes an honest validator that is wrong about the time.
   Liars that climb to such a lapse no faster than the clocks look like honest starts. So after four thirds it [follows the clock only at doubling intervals](bugs/a-liar-climbs-a-wide-lapse-with-the-clocks.md).
   Wrong clocks alone cannot halt this. At worst they use up the spans of those two heights, or leave only the first span skipped.
5. **One that is still catching up has no lapse for V's height.** It shows its earlier one until it votes. Whoever has shown V a lapse below V's own is taken to name every round of V's two heights, until it has lapsed or voted that high. If it has gone by V's height without that, it still names every round there.
   V drops the answer of one that has lapsed in another era in that session, or whose commit may be of an abandoned branch, and asks it again.
   A peer may show it a lapse of its own earlier run. So it sends a lapse of its own, alone or in a third, only after it has lapsed at that height since its start.
   Likewise it passes on or repeats a statement of its own only once it votes at that height, or has lapsed there since its start.
   And what a peer has shown in an earlier session counts no longer if it had not answered by then, since the answer may come from another run.
   Each answer also says whether its sender has lost its record. If a third says so, V votes in a usual round of a recovery's two heights
   only if others with a third of the power have kept theirs and do not name it, since they share a member with any quorum. Otherwise it passes there.

What is left is in [promise 4](../docs/promises.md#the-five-promises), and [the journal](recovery.md#what-remains) says why.
Rule 1 costs nothing while the others hold a quorum and it is not V's turn. Otherwise it costs a round or two, of about a second each.
After a start of a third, as in a blackout, the skip round takes the place of round 0 at two heights, so their blocks have round numbers beyond the usual ones.
