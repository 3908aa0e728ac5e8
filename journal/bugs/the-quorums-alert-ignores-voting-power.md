# The quorum's alert ignores voting power

- **Bug:** 3117
- **State:** open
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestTheQuorumsAlertGoesByVotingPower`

**How it shows.** Of eight validators, one with power 3 is down. Only 70% of the power votes, and the alert is not pending. The next stop stalls the chain.

**Cause.** The rule counts heads, and no metric has the power. By reading, so do `BargeManyClocksWrong` and the dashboard.

**Suggested fix, untried.** Export each validator's share of the power, and sum that.
