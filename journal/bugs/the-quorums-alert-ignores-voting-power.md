# The quorum's alert ignores voting power

- **Bug:** 3117
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestTheQuorumsAlertGoesByVotingPower`

**How it showed.** Of eight validators, one with power 3 is down. Only 70% of the power votes, and the alert is not pending. The next stop stalls the chain.

**Cause.** The rule counts heads, and no metric has the power. By reading, so do `BargeManyClocksWrong` and the dashboard.

**Fix.** Each node exports `barge_power_ratio`. Both alerts and the dashboard sum it.

**Cost.** The new rules count a validator of an older release as absent, like one that is not scraped.
