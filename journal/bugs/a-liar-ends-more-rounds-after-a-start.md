# A liar ends more rounds after a start

- **Bug:** 13412
- **State:** open
- **Found by:** a model that read the cost of an earlier fix
- **Tests:** `TestALiarEndsAtMostTwoHonestRoundsAfterAStart`

**How it shows.** A validator of four has started with its clock an hour ahead, and signed a loss notice as wide. A liar widens its own notice whenever an honest validator proposes. The two are a third, so each step skips that round. The height lost seven honest proposers' rounds, where two are promised.
With a right clock, one start after a stall of 100 s lost one round in the same scene.

**Why it stays.** Nobody can tell that third from one that has lost its signing records, and to ignore such a third lets it sign twice. The fixes of bugs [227](a-liar-stalled-a-height-by-timing-its-lapses.md), [361](a-flapping-link-gave-a-liar-new-steps.md) and [362](a-liar-climbs-a-wide-lapse-with-the-clocks.md) bound the steps, and name the alternatives that failed.
