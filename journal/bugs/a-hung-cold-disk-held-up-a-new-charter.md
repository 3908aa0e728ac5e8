# A hung cold disk stopped a validator at a new charter

- **Bug:** 10202
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestTheNextReplicaDoesNotWaitForWorkBelowTheTip`

**How it showed.** A validator was refilling a cold disk that hung at a charter's last block. With another of the four down, the chain stood still for 48 to 56 s. No release had the bug.

**Cause.** The next replica began only when all background work of the last had ended. That included repairs, reads for peers and adoptions, each of which may wait for a cold disk.

**Fix.** It waits only for commits, staging and the steps of a rebuild, which `host.Writes` counts. All other work goes on beside it, and its result is dropped. A write below the tip can be repeated, so at worst a block is fetched twice.

**Not taken.** Ending every wait for a cold disk at the handover would also have failed clients' reads and moves, and a slow survey of the fast disk would still have delayed the first vote.
