# The runbook's backup held only the link to a key

- **Bug:** 7062
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestTheRunbooksBackupHasLinkedKeysAndAttestations`, `TestASignerTakesAVotingKeyFromBehindItsLink`

**How it showed.** `node.key` was a symbolic link. The backup and the restore succeeded, and the key was gone with the machine.

**Cause.** `tar` stores links as links. `barge signer init` made the same mistake, which the tester reported as 7069: it removed the link, and left the voting key on the node's machine.

**Fix.** The backup follows links, and the command erases the file behind one.

**Cost.** A restored key is a plain file in the home.
