# A store test outlasted its lane

- **Bug:** 11101
- **State:** fixed
- **Found by:** a model that ran the whole suite
- **Tests:** `TestAPowerCutAtEveryWriteOfAJoin`, `TestAPowerCutCostsAKeeperWithGapsNoBlockThatItHeld`

**How it showed.** Under the race detector the first test had run for 44 minutes when its lane's hour ended, and the second took 38. The lane used a fifth of its six cores.

**Cause.** With the race detector, Pebble records a stack for each table that it reads. In a profile of a like test that was 45% of the time. The runtime prints a stack under one lock for the whole process, so tests that run side by side wait for each other. And each test checked its 140 to 180 disks one after another.

**A wrong guess.** A reader suspected a deadlock in Pebble's disk in memory. The dump showed the test at work.

**Fix.** `checkCuts` checks the disks on all cores, and the store's tests are dealt out to six processes. With two, each had not ended after a quarter of an hour, and used a third of its four cores. Every cut is still checked, with the race detector and without.

**Cost.** None for the product.
