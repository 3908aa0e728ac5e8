# Flooders' turns in a row delay a rollup

- **Bug:** 179
- **State:** open
- **Found by:** the simulator's tests, run on other seeds
- **Tests:** `TestFloodersWhoseTurnsFollowEachOtherDelayNoRegisteredPost`
- **Known issue:** In the first seconds of a flood by a third of the validators, a rollup's post can wait over 3 s instead of 2.5 at most, if several of them have their turns in a row.

**How it showed.** `TestAFloodByAThirdOfTheValidatorsDelaysNoRegisteredPost` failed on 5 of the seeds 1 to 48, with waits of 2.6 to 3.4 s where it allows 2.5. After the fix below it fails on 3 of the seeds 1 to 24, and on 3 of the 4 later ones that had failed.

**Cause.** A flooder loses its turns only once it has missed one. The first such round takes 1.3 s, since the validators do not all throttle it at once, and each further one 0.26 s. On seed 25 six follow each other, and no honest validator may propose for 2.7 s.
On seed 13 an honest proposer also lost its round. It had proposed two heights before, and its shards waited behind the whole blobs of that block which others had asked for.

No promise is broken: a post within its share waits through liars' blocks, and a height may lose two honest rounds.

**What was tried.** [One cause](the-next-proposer-dropped-what-it-had-fetched.md) is mended. Skipping a flooder without a round of votes would need the validators to agree that it is one, which is what its round does.
With no wait at all for a throttled proposer, seed 25 fell from 3.2 to 2.6 s and seed 13 rose from 2.4 to 2.8 s, so that was not kept. Putting a validator last after one header omits it, and not three, changed neither by a millisecond.

We then built three changes, and ran the test with them:

- **A.** No wait for a throttled proposer.
- **B.** Origins offer to the first later proposer that is not throttled, and that one fetches, in place of the next round's.
- **C.** No wait for prevotes in the round of a throttled proposer that has not sealed, so that it takes one crossing and not two.

| With | Nothing | B | C | A, B | A, C | A, B, C |
|---|---|---|---|---|---|---|
| The longest wait on seed 25, s | 3.25 | 3.37 | 4.13 | 2.75 | 4.18 | 2.51 |

None meets 2.5 s. Quicker rounds alone make it worse, most likely because the honest proposer's turn then comes before it has the post. Of the 3.25 s, 1.1 pass in the first flooder's round, which most validators give up only after 0.9 s,
and 0.7 in the honest round. None of the three touches those. A also takes away the wait that grows with the round, which is what keeps the chain going if honest validators should ever throttle each other. So nothing was kept.

**Why no bound holds in a large network.** The order of a height follows from blocks that are committed before the flood begins, in which the flooders are like any other. So any number of them up to f can come first.
No honest validator may enter a round before a quorum has finished the one before, which [keeps it from signing twice](../../docs/protocol.md#what-a-validator-may-sign-after-a-start). Each such turn therefore takes a crossing of the network at least, and a row of about 15 or more can outlast 2.5 s whatever the waits are.
That shows nothing for fewer flooders, such as the six in a row of this test. There the waits make the difference, and a fix may be possible.

**Cost.** None, since nothing that was tried here was kept. What the mended cause cost is in its own file.
