# A validator that was restored from before its removal passed for a witness

- **Bug:** 12743
- **State:** fixed
- **Found by:** a model that tested the fix of [bug 10904](restored-validators-went-on-with-no-witness.md)
- **Tests:** `TestAValidatorThatIsRestoredFromBeforeItsRemovalIsNoWitness`

**How it showed.** Every node was restored, one of them from before a charter that had removed it. `barge recover` let the chain replace blocks.

**Cause.** That node took itself for a validator, whose heartbeats do not show a note. To the others it was a follower without one.

**Fix.** A heartbeat whose sender takes itself for a validator makes no witness. A validator that starts on an empty store now gets the note about its store too, in case it turns out to be a follower.
