# A start voided the machine's latest mark without reading it

- **Bug:** 4501
- **State:** fixed
- **Found by:** a model that tested the fixes of the restore forks
- **Tests:** `TestAStartKnowsTheFurthestOfItsMachinesMarks`

**How it showed.** Four validators were backed up, and given signers that shared their folders of marks. Their homes were put back 30 blocks later, with no reboot, and they forked the chain. So did validators that last ran by hand and were restored under `RUNTIME_DIRECTORY`.

**Cause.** A start voided all the validator's marks, and read only its own. The first form came with [the signer's own name for its mark](signer-init-left-a-mark-that-proved-an-old-record.md).

**Fix.** Opening the record reads every mark that it voids, and takes the furthest note. A mark that another has overtaken proves nothing, even if the record matches it. When the wait ends, all the marks get the new note, or heights that the operator gave up would return.
A mark that belongs to another user, or is in a folder that only another run was told of, stays out of reach.

**Cost.** An older copy of a test network is held back by marks in the usual folders, even if it is given a folder of its own.

A tester also ran an order on a copy of a network, with its own folder of marks. The untouched original on that machine then waited. It cannot tell that from a restore.
