# Just after a rollback an opened epoch was called unopened

- **Bug:** 10510
- **State:** fixed
- **Found by:** a model that tested ordered namespaces
- **Tests:** `TestAnEpochIsFencedBeforeTheFirstBlockOfTheNextEra`

**How it showed.** A sequencer whose opening had been given up kept trying while the chain came back. It got the final 400 "Epoch 1 has not been opened", and 409 `fenced` a moment later.

**Cause.** A node has a quorum's word before the era's first block, and took the era from its tip's certificate.

**Fix.** From the block that an order keeps on, a node judges records and openings by that order's era.

**Wrong guesses.** The Go client reads the same way, and was first changed too. But it takes no testimony until a block of the new era exists, so it cannot get there.
