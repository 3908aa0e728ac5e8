# A read from the nodes passed damage in the archive over

- **Bug:** 3208
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAFrameThatIsDamagedDuringTheRepairOfItsBlockIsRepairedToo`

**How it showed.** Pairs of frames were damaged and read, one after the other. All got 200 and no gap was left, but 3 of 16 got 503 with the nodes down.

**Cause.** It is [bug 1201](a-read-during-a-repair-missed-new-damage.md), found again.

**Fix.** See there.

**Cost.** See there.
