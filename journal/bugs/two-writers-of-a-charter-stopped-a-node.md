# Two writers of one charter stopped a node

- **Bug:** 6900
- **State:** fixed
- **Found by:** a test of restored homes, on a loaded machine
- **Tests:** `TestTwoWritersKeepOneCharterAtOnce`, `TestTheHomesOfTheLastReleaseOpenWhole`

**How it showed.** A restored node learned a charter while it rebuilt its index, and exited with "cannot keep the charters".

**Cause.** The rebuild and the replica each wrote that link, through the same temporary file. The second rename found none.

**Fix.** A process writes one such file at a time.

**Cost.** None.
