# Once any share was reserved, clients waited up to 87 s after an outage of 60

- **Bug:** 48
- **State:** fixed
- **Found by:** a review of the project's history, and a check of the promises
- **Tests:** `TestAnIdleShareDoesNotProlongTheBacklogOfTheCommons`

**How it showed.** With an idle rollup and 3 blobs a second in the commons, the longest wait was 78 to 87 s, where 70 is promised.

**Cause.** A block with posts beyond their share never spent the outage's credit, so the backlog left at the chain's usual rate.

**Fix.** From 2 s after the outage, posts of the commons that have waited through it may spend the credit. Posts within shares still go first in every block.

**Cost.** A rollup that returns late may find less credit left.
