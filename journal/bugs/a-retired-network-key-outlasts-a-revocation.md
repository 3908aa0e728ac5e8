# A retired network key outlasts a revocation

- **Bug:** 2004
- **State:** fixed
- **Found by:** a model that tested charters
- **Tests:** `TestARevokedValidatorDoesNotGetInWithItsRetiredKey`, `TestAReplacedKeyBecomesAGuestWhateverItsTicket`, `TestOnlyTheLastKeyOfALineStandsForItsNode`, `TestAValidatorThatMissesItsOwnRotationVotesAgain`, `TestAValidatorRestoredFromBeforeItsRotationSaysWhichKeyItLacks`

**How it showed.** A validator replaces its network key. Later it is removed, and revoked with the command that `barge charter propose` prints. A copy of its first home still goes live, reads new blobs, and has a post committed.

**Cause.** Every key that a member has ever had is admitted without a ticket, and a revocation covers only the key that it names.

**Fix.** A validator's network keys form a line, and only the last stands for the node. 64 heights after a rotation the old key is a guest, whatever ticket it has: its sessions carry only charters, orders and commit certificates. The API no longer takes its signature as a node's.
So `--network-key` shuts a thief out without any revocation. The validity of blocks is unchanged.

Three simpler rules fail:

- Refusing the old key strands a validator that was down during its own rotation, since it adopts the new key only on seeing a commit of the new charter. An order can also bring the old key back.
- Without the 64 heights, a validator that lags at the boundary cannot fetch the old charter's last block. If the quorum needs it, there is no later commit to show it, and the chain halts.
- Going by names joins a validator with the one that has replaced it under the same name.

**Cost.** A home from before a rotation no longer follows the chain. It still says which key it lacks. A thief keeps a follower's rights for those 64 heights, and at nodes of earlier releases. A retired key that is a registered writer stays one.
