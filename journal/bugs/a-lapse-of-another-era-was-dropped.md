# A lapse of another era was dropped, and a validator signed twice

- **Bug:** 476
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestTheAnswerOfAValidatorOfAnotherEraDoesNotCount`

**How it showed.** Blocks had once been given up. Later two of four validators were put back, one of them from a backup from before that order, with its `config.toml`. The other sealed and prevoted a second block in one round, in three runs of three on real processes. No fork was shown.

**Cause.** The validator without the order lapsed in the old era. The other dropped that lapse unseen, and so counted an answer from an old record as a good one.

**Fix.** A sender's own lapse of another era marks it as one that is catching up from the first height, whose answer names every round. With that the tester's case showed no second signature in two runs.

**Cost.** A restored validator may pass in a round more. A liar gains only that its own answer does not count.
