# A registry's file that was lost while the node ran was not written again

- **Bug:** 170
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 133
- **Tests:** `TestADocumentThatIsLostWhileTheStoreIsOpenIsWrittenAgain`

**How it showed.** `data/store/documents/` was removed on all nodes while they ran. Nothing noticed. Once the registry's block had expired, a clean restart of all halted the chain until one was given a backup.

**Cause.** A node read those files only at its start.

**Fix.** It checks them every second, and writes a lost or damaged one again from its block or from memory.

**Cost.** One or two small files are read and hashed every second, once the registry has been changed.
