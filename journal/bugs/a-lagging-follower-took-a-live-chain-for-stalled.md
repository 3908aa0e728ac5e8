# A lagging follower took a live chain for stalled

- **Bug:** 12453
- **State:** fixed
- **Found by:** the simulator, after the fix of [bug 10301](resume-refused-the-last-receipt-after-a-power-cut.md) had changed its timing
- **Tests:** `TestNodesThatShareACoreSaveEveryPost`

**How it showed.** Among 60 nodes on one core, a follower had committed nothing for 20 s, and was seven blocks behind. It sent its posts away with "no block has come".

**Cause.** That time ran from its own last commit, although its receipts come from certified headers.

**Fix.** It runs from the later of that commit and the last move of its head.
