# Waking for each flooder took a flood past its budget

- **Bug:** 473
- **State:** fixed
- **Found by:** CI
- **Tests:** `TestKeysThatWaitLongWakeTogether`, `TestNoTickKeepsAValidatorOutForLongerThanPromised`, `TestADialerWaitsForNoTick`

**How it showed.** `TestWhatAFloodCostsAValidator` failed in CI: votes with reconnecting cost 83 ms of a core in each second, just over its limit. On a busy machine three of its eight cases lay at their limits or above, up to 112 ms.

**Cause.** Each of the 135 keys that had to wait slept on a timer of its own. So the node woke hundreds of times a second, for a frame or two or for one handshake, each time with cold caches and with the runtime's monitor thread.
No price covers that. The scheduler and the monitor alone took a third of the time of a flood with reconnecting.

**Fix.** A wait of 0.5 s or more ends on a tick of 250 ms that all keys share. A key that waits to be read takes the tick before, so it is never read later than it was.
A call that is held takes the tick after, unless that is more than the promised 3.5 s away. Budgets, prices and the test that failed are as they were.
At first a dialer took the tick after too. A tester who attacked the fix showed that this kept a crashing validator out for up to 3.75 s, so it now waits exactly.

On a quiet machine, in ms of a core in each second, as the median of three alternate runs:

| Flood | Before | After | Limit |
|---|---|---|---|
| Votes | 33 | 26 | 55 |
| Votes, reconnecting | 49 | 38 | 83 |
| Blobs, reconnecting | 56 | 38 | 83 |

On a machine with four times more work than cores, in one run side by side, those fell from 53, 76 and 87 to 40, 59 and 60. Liars that never have to wait are [bug 477](liars-that-never-wait-cost-more-than-their-budgets.md).

**Cost.** A key that has used up its eight sessions can wait up to 250 ms longer for the next, though still at most 3.5 s. Flooders' frames arrive in four bursts a second, and honest votes take turns with them.

**The test's place.** It measures a real core, but ran among the steps that need no real clock, five at once. The tests of this package now run with the timed steps, one at a time. No limit, workload or seed has changed, which a second reader checked.
They no longer meet the load under which this bug and [bug 480](a-crowd-kept-a-stage-from-giving-turns.md) showed, and would pass without either fix. The tests on a false clock guard the two.
