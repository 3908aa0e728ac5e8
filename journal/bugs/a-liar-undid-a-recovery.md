# A liar undid a recovery two blocks later

- **Bug:** 34
- **State:** fixed
- **Found by:** an independent review of voting and recovery
- **Tests:** `TestAKeptBackStatementDoesNotStallTheChainAgain`, `TestAStatementOfARecoveredHeightNeverRaisesTheFloorAgain`

**How it showed.** A liar kept back a statement of a validator's, and showed it two blocks after `barge recover`. The validator set a floor again, and the chain stalled.

**Cause.** Such a statement was adopted only while its height was open, but counted as forgotten for two heights more. The recovered heights were also only in memory, so a restart opened the whole gap.

**Fix.** The log keeps the height through which the validator was recovered. A statement up to there is adopted while its height is open, and ignored afterwards.

**Cost.** One more entry in the signing log.
