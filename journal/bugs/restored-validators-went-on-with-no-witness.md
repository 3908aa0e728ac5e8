# Restored validators went on with no witness, after barge recover alone

- **Bug:** 10904
- **State:** fixed
- **Found by:** a model that tried suspected forks on the real programs
- **Tests:** `TestRestoredValidatorsGoOnBelowAnAbsentFollowerOnlyByAnOrder`, `TestARestoredOrEmptyFollowerIsNoWitness`, `TestOneRestoredValidatorNeedsNoOperator`

**How it showed.** The backups were from before the only follower had joined. All four validators were restored while it was cut off, and `barge recover` let them replace its blocks.

**Cause.** Everybody whom they remembered had answered, and it did not matter that all of those had been restored.

**Fix.** One of the nodes that are heard must have no [note](../restore-notes.md). Any follower will do, unless it was restored too, or has started empty and not been live since.

**Cost.** If every node is restored, the chain goes on only by an order, although no later block may be left anywhere.
