# A liar alternated between the lapses of two heights, and stalled a slow one

- **Bug:** 363
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 361
- **Tests:** `TestALiarThatAlternatesHeightsLeavesASlowHeightItsTime`

**How it showed.** One honest validator started a block behind, and so lapsed at two heights. One liar of four stepped at each in turn. A height that needed 25 s had no block for ten minutes. It was shown with scripted replicas only.

**Cause.** [The fix of bug 361](a-flapping-link-gave-a-liar-new-steps.md) spaced out the steps of one height's third, and always added a lapse when the third was of another height.

**Fix.** It goes by the spans that are skipped at the current height, whichever height's lapses gave them. The tester proposed that.

**Cost.** None.
