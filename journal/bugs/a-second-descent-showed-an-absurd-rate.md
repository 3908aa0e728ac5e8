# A descent that began again showed an absurd rate

- **Bug:** 13259
- **State:** fixed
- **Found by:** a model that traced [bug 12905](slow-links-outlast-the-calm-with-a-long-past.md)
- **Tests:** `TestADescentThatBeginsAgainShowsNoRate`

**How it showed.** A joining node's status gave 10¹⁸ blocks a second, and no time remaining.

**Cause.** A new base begins higher, so the meter's position falls, and the difference was unsigned.

**Fix.** A fall counts as no progress.
