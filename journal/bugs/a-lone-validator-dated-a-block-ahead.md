# A lone validator dated a block 1.6 s ahead

- **Bug:** 12906
- **State:** fixed
- **Found by:** fresh seeds of the simulator
- **Tests:** `TestALoneValidatorWhoseDiskRecoversDatesNoBlockAhead`

**How it shows.** In seed 280436025 the only validator's fsyncs take 0.4 s for a while. Just after that it commits a block that is dated 1.59 s ahead, where the clock bound is 50 ms. `e22d41e2` does the same.

**Cause.** The simulator's witness was wrong, and the validator was right. A replica cannot be stopped within a call, so its clock runs ahead of the world's while it waits for its disk. This call had waited 6 s. The witness compared the block's date with the call's beginning. At the commit that date was 4.4 s in the past.

**Fix.** The witness goes by the time of the committing process. Its bound is the same.

**Wrong guess.** We blamed the proposer's estimate of its disk, and thought that a lone validator has nobody to hold its block back. But it judges its own header like any other, and does not prevote before that is due.
