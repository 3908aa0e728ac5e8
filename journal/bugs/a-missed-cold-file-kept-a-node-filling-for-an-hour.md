# A missed cold file kept a node filling until the hourly listing

- **Bug:** 13266
- **State:** fixed
- **Found by:** the seeded test of operators' actions, on seeds 40585 and 41557
- **Tests:** `TestAMissedColdFileCountsOnlyUntilItsFolderIsGivenUp`

**How it showed.** One of two folders on a disk was an old copy, and the operator gave it up. The node stayed `filling`, with that disk `unknown`.

**Cause.** A read that misses a file counts against the disk until a listing in a turn without trouble. The last listing came while the folder was still refused, and nothing asked for another.

**Fix.** Each turn lists the disk for as long as that mark stands.
