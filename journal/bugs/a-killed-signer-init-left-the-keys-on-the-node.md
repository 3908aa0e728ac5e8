# A killed signer init left the keys on the node, or needed another folder

- **Bug:** 7326
- **State:** fixed
- **Found by:** a model that read the signer's set-up
- **Tests:** `TestARepeatedSplitTakesTheKeysOffTheNode`, `TestAnInterruptedCopyIsMadeAfresh`

**How it showed.** If `barge signer init` was killed after writing both homes' settings, the voting keys stayed on the node, and a repeat was refused. If it was killed while copying, a repeat refused the folder.

**Cause.** The fix of bug 7068 let a repeat go on from one point only.

**Fix.** The command first marks the folder with an empty file that is named after the link key. Until the node has its new settings, a repeat copies everything into that folder afresh, since the node may have signed meanwhile. The file goes before the signer can run, so no signer's record is ever overwritten. From then on a repeat does the remaining steps, and erases the node's voting keys only if the folder has each of them.

**Cost.** A repeat of a finished command succeeds, where it was refused. It needs the folder, so it must come before that is moved away.
