# Flooders' turns in a row delay a rollup

- **Bug:** 179
- **State:** fixed
- **Found by:** the simulator's tests, run on other seeds
- **Tests:** `TestFloodersWhoseTurnsFollowEachOtherDelayNoRegisteredPost`, `TestAnIngressThatOffersToEverybodyIsThrottledAndOneThatIsBehindIsNot`

**How it showed.** `TestAFloodByAThirdOfTheValidatorsDelaysNoRegisteredPost` failed on 5 of the seeds 1 to 48, with waits of 2.6 to 3.4 s where it allows 2.5. After the fix below it fails on 3 of the seeds 1 to 24, and on 3 of the 4 later ones that had failed.

**Cause.** A flooder loses its turns only once it has missed one. The first such round takes 1.3 s, since the validators do not all throttle it at once, and each further one 0.26 s. On seed 25 six follow each other, and no honest validator may propose for 2.7 s.
On seed 13 an honest proposer also lost its round. It had proposed two heights before, and its shards waited behind the whole blobs of that block which others had asked for.

No promise is broken: a post within its share waits through liars' blocks, and a height may lose two honest rounds.

**What was tried first.** [One cause](the-next-proposer-dropped-what-it-had-fetched.md) is mended. Skipping a flooder without a round of votes would need the validators to agree that it is one, which is what its round does.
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
No honest validator may enter a round before a quorum has finished the one before, which [keeps it from signing twice](../../docs/signing.md#what-a-validator-may-sign-after-a-start). Each such turn therefore takes a crossing of the network at least, and a row of about 15 or more can outlast 2.5 s whatever the waits are.
That shows nothing for fewer flooders, such as the six in a row of this test. There the waits make the difference, and a fix may be possible.

**The real cause** showed in a timeline of seed 25: the flood begins at 3 s, and most validators throttle a flooder only at 8 s. It sends four times what its budget earns, and lives on savings that are meant for votes and shards too.
Until then a flooder's turn is awaited in full, or succeeds without the rollup's post. On seed 6 two such blocks and one failed round made 3.6 s with no more than three flooders in a row.

**Fix.**

1. An honest origin offers only to the coming proposers. So each validator counts the offers that reach it while it has no turn in view, and takes an origin for throttled once those amount to three turns' worth. That is 1.3 s into this flood. What a lagging origin can send is forgiven twice over, and nothing counts in a stall.
2. A, with the growing wait back after more rounds than liars have.
3. B.
4. A proposer asks a throttled origin for nothing. Its junk had made honest blocks slow, since posts beyond their shares are dealt only at the seal.

| The longest wait, s | Seed 24 | 25 | 27 | Seeds of 1 to 25 over 2.5 s |
|---|---|---|---|---|
| Before | 2.29 | 3.18 | 3.30 | About one in ten |
| With 2 to 4 | 2.28 | 2.57 | 1.58 | Not run |
| Those, and throttling as soon as a key that has used twice its savings waits | 1.31 | 2.72 | 1.30 | 3, of up to 3.8 s |
| With 1 to 4 | 1.28 | 2.00 | Not run | None; the worst is 2.00 s |

Other changes to the waits came between the rows, and any change deals the seeds anew. The quicker throttling was a wrong guess, and is gone: a flooder never draws that much before it waits.
One run of seed 5 with 1 to 4, on a build a few commits earlier, took 3.5 s, and was not traced. So the test can still fail, though far more rarely.

**What remains.** A liar that stays within its budget and its offers can seal a block without the post, and each such block in a row costs an interval. That is no flood, and the promise allows it.

**Cost.** An honest origin that is taken for a flooder by a third of the power loses its turns for 10 s. No test has shown that.
