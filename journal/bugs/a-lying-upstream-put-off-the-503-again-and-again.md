# A lying upstream put off the 503 again and again

- **Bug:** 130
- **State:** partly fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestALyingUpstreamDelaysThe503ToTwentySecondsAtMost`, `TestNoHeadsButHonestOnesOfItsOwnHeightMakeAFollowerWait`, `TestAValidatorSignsHowLongItWillWait`, `TestFollowersLearnTheValidatorsPatienceFromHeadsThatAreNotCommitted`, `TestASecondTestimonyLengthensThePatienceOnlyIfItIsSigned`, `TestAValidatorThatHasJustStartedCountsAmongThoseThatWaitOutALiarsRound`, `TestLiarsAndOneLateValidatorDelayThe503ToTwentySecondsAtMost`

**How it showed.** In a scripted test with ten validators, the upstream said that it heard a quorum, and passed on the next round's open every 19 s. After 57 s the follower still took posts.

**Cause.** Since the fix for [liars' turns](liars-turns-sent-clients-away.md), the wait begins anew with each round. A follower sees no votes, so the proposer's own open is all its evidence that a round has begun.

**Fix.** A follower no longer goes by rounds. From 8 s before it would give up it makes [inquiries](../../docs/reads.md), and each validator signs, beside its head, its tip and how much longer it will wait itself.
The follower waits as long as a third of the power at its own tip says, among a quorum's answers, counted from when it asked. So no peer can add time, and without a quorum there is no answer. Heads that are not committed within a second are passed on all the same.
A validator signs only the patience that a failed round of that height has given it, and none for its own late start or commit.

**What remains.** Liars fill up the third, so one honest validator decides, and it waits 20 s from when it has seen a round fail. They can give it the quorum that it must hear.
The follower cannot tell those heads from the ones of a chain that is in a liar's round, where the patient are honest and those without patience lie: `TestAFollowerThatMissesALiarsRoundSendsNoClientAway` has four of seven that wait, as here. So a higher threshold would send clients away there.

**No fix is possible if only a bare quorum is heard.** Take seven heads of ten validators, because three honest ones are silent or a lying relay leaves them out. Take a validator V that starts 19 s into a height and is shown the votes that end round 0. In one run that round failed at once: three liars say that they wait, and three honest validators do not.
In the other a liar has dragged it out until now: three honest validators wait, and three liars say that they do not. Votes carry no time, so V is given the same in both, and signs the same. The follower is then given the same too.
If it says 503 at 20 s, a slow round has caused that in the second run. If it does not, it is late in the first. Both are promised, and Barge keeps the clients.

**That is not shown if all honest heads arrive.** Six honest validators then wait in the second run and none in the first, so V could sign no patience for a round that it has learnt of late, and relays could pass on all heads.
The open test makes up V's head, so it could not show such a fix. Nor does the argument make Barge free of that 503 today: a lying upstream [can cause it for a moment](a-lying-upstream-sent-a-late-followers-clients-away.md).

**Tried, and not kept.** A validator marked its patience as late if it saw the round fail within 2.5 s of being down, paused, cut off, behind or not voting. That counted toward a quorum that waits, but not toward the third. To sign none would send clients away after an outage, when all are late.
A relay went on taking heads after it had settled an inquiry, and answered again if they showed more patience. With a real validator's head the 503 then came in time.
But it only chooses the other of the two runs above: a follower with a bare quorum's heads then says 503 in a liar's round. `TestAValidatorThatHasJustStartedCountsAmongThoseThatWaitOutALiarsRound` fails with it, and passes without.
To send clients away from a chain that works is worse than a late 503. Nor would the change cover a validator that gets the votes late while it runs and hears a quorum.

`TestTheBacklogOfAnOutageIsSoonGone` failed with it too, with a wait of 2.65 s where 2.5 are allowed, but by chance. With that seed, with the change or without, the third height with blobs after the outage has a proposer that is a block behind, and needs a second round.
The next block waits for its tick. That loses 2.5 s, so the backlog ends just after the later posts begin, and without the change one of them waits 2.18 s. A head that is one byte longer, and nothing else, spares that round, and none waits over 1.9 s.

**Untried.** A follower could give up once more than half of the power says that it does not wait. Relays would have to pass on all heads, and the follower would have to take back what a bare quorum had told it.

**Cost.** Protocol `/barge/3`: a head is 12 bytes longer, and a follower can get two answers to an inquiry. In a height of over 12 s every follower makes one inquiry a second, for as long as a quorum is heard.
A follower learns of a new round a second or two late, so it can say 503 for as long if one round lasts over 18 s. If the liars say that they have no patience and an honest validator is cut off or behind too, a follower may give up after 20 s.
After an outage of over 20 s a follower says 503 until a block comes or a round fails, and no longer only until the validators have started.
