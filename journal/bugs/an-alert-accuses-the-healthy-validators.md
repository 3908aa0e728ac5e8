# An alert accuses the healthy validators

- **Bug:** 3115
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestASiteThatIsCutOffGetsNoHealthyValidatorAccused`

**How it showed.** A site with one validator and three followers is cut off, and the chain goes on. `BargeValidatorDown` names the other three validators, and not that one.

**Cause.** The rule averages over all nodes, and each follower repeats its validator's report as its own.

**Fix.** A recording rule takes the views of live validators. Only where there is none does it take those of live followers, of any validators, and last of any node.
