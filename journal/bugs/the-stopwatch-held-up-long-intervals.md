# Validators that had just started held a chain with long intervals up

- **Bug:** 224
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 13
- **Tests:** `TestValidatorsThatHaveJustStartedHoldUpNoLongInterval`

**How it showed.** With a block every 10 s, and validators that restarted in turn every 4 s, no block came in 103 s, where there had been nine. With 40 s, the first block after a blackout took 80 s and not 42.

**Cause.** The fix of [bug 13](clock-jump-deleted-blobs-early.md). A validator vouches only for uptime since its own start, but a header's counts from its parent's date. So rounds failed until two intervals after the start, and each restart began that anew.

**Fix.** A block that is built in the third round or later adds a second at most, which has passed by then. The tester's cases now make nine blocks, and take 42 s.

**Cost.** Such a block adds less than the time that it took, so it prolongs the window ([bug 157](blobs-outlive-their-window.md)): by a second more at a block a second. The rule for a header's `uptime` has changed.
