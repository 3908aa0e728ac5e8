# A keeper said 410 while its twin was still searching

- **Bug:** 215
- **State:** open
- **Found by:** a tester who attacked the filling in of older blocks
- **Tests:** `TestAKeeperDeniesNothingThatItsTwinStillSeeks`
- **Known issue:** A node with `storage.keep` says 410 and not 503 for an expired block that it skipped, if its twin lacks it too and the node that has it is down and not among its own contacts. It serves the block once that node is back. List every node that keeps the same blobs among the contacts.

**How it showed.** Two keepers had missed a block. A third had it, was down, and was a contact of the first only. The first said 503 and the second 410, in 3 runs of 3.

**Cause.** A peer's answer that it lacks a block does not say that it is still searching.

**Fix.** None yet. If a searching twin counted as one that may have the block, two twins would keep each other at 503 for good. An answer that names the contacts which its sender still waits for would avoid that, and has not been tried.

**Cost.** None.
