# Replacing two archives' disks by the runbook lost their old blobs

- **Bug:** 245
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestTheRunbookFreesATwinsDiskOnlyOnceTheNewOneHasItsBlobs`

**How it showed.** The runbook said that the twin's disk may be replaced once the status has no line `older`. The first archive showed none two seconds after its start, the twin's disk was replaced, and three quarters of the old blobs were gone.

**Cause.** That line counts the blocks that a node has jumped over. An archive whose twin begins at block 1 makes no jump, and a keeper has no such line before its jump.

**Fix.** The runbook's sign now also wants the node `live`, and no line `repair`.

**Cost.** None.
