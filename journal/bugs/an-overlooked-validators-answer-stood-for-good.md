# An overlooked validator's answer stood for good, and the chain stayed halted

- **Bug:** 479
- **State:** fixed
- **Found by:** a tester who attacked the fixes of bugs 474 and 476
- **Tests:** `TestTheChainGoesOnOnceAnOverlookedValidatorHasTheOrder`

**How it showed.** Blocks were given up while one of four validators was down and another was overlooked. That one was then given the order, so three were right and connected. They passed in round after round, and no block came until the other two were restarted.
It happened in three runs of three on real processes, one of them before those fixes. No answer was wrong.

**Cause.** The overlooked validator had answered from the abandoned branch, which named every round of all lower heights. A first answer stands for good, so it was never asked again.

**Fix.** An answer whose commit may be of an abandoned branch is dropped, like one from [another era](a-lapse-of-another-era-was-dropped.md), and its sender is asked again. With that the tester's chain went on within 5 s.

**Cost.** After an order, a validator that starts counts a peer's answer only once it can tell that the peer's commit is of the chosen branch.
