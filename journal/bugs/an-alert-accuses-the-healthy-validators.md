# An alert accuses the healthy validators

- **Bug:** 3115
- **State:** open
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestASiteThatIsCutOffGetsNoHealthyValidatorAccused`

**How it shows.** A site with one validator and three followers is cut off, and the chain goes on. `BargeValidatorDown` names the other three validators, and not that one.

**Cause.** The rule averages over all nodes, and each follower repeats its validator's report as its own.

**Suggested fix, untried.** Count only validators' views, and only those of live ones while there are any.
