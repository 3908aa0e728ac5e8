# A survey that failed counted as clean

- **Bug:** 12353
- **State:** fixed
- **Found by:** a model that read the design
- **Tests:** `TestASurveyThatFailsIsTriedAgainAndCountsUntilItSucceeds`

**How it showed.** By reading: one refused call hid the missing files of 8,192 blocks, and the node was `live`.

**Cause.** The repairer logged the error, and left those blocks to the scrub.

**Fix.** The store knows how far its survey has got, and is not whole before the end. The repairer goes on with the later blocks, and then tries again every 2 s.
