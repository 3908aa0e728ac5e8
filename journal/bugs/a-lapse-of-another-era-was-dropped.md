# A lapse of another era was dropped, and a validator signed twice

- **Bug:** 476
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestTheAnswerOfAValidatorOfAnotherEraDoesNotCount`, `TestTheAnswerOfAValidatorOfAnotherEraDoesNotCountAtTheFirstHeight`

**How it showed.** Blocks had once been given up. Later two of four validators were put back, one of them from a backup from before that order, with its `config.toml`. The other sealed and prevoted a second block in one round, in three runs of three on real processes. No fork was shown.

**Cause.** The validator without the order lapsed in the old era. The other dropped that lapse unseen, and so counted an answer from an old record as a good one.

**Fix.** The answer of a validator that has lapsed in another era in that session is dropped, and it is asked again.
A first fix took it for one that is catching up from the first height. A tester who attacked that got a second signature at the first height itself, after an order that keeps only the genesis, in two runs of two, and in neither of two with this fix.

**Cost.** A validator that starts waits for a quorum of answers without that one. A liar gains only what it would by silence.
