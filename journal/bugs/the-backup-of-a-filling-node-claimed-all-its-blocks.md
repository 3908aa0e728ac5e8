# The backup of a filling node claimed all its blocks

- **Bug:** 10709
- **State:** fixed
- **Found by:** a model that followed the manual as a newcomer
- **Tests:** `TestTheBackupOfAFillingNodeSaysWhatItLacks`

**How it showed.** It said "its blocks up to 303", and had none of 300 unexpired blobs.

**Cause.** The report looked only at the tip and the damage.

**Fix.** It gives the blocks that the copy holds, and goes by the copy's `Wholeness` to say that the node is still filling. The exit code stays 0: the backup lacks nothing that the node has or has lost, and the runbook asks for one just after a join, for the keys.

**Cost.** None.
