# The range of a node that became a keeper went back

- **Bug:** 580
- **State:** fixed
- **Found by:** the black box, on seed 1010 in the phase `keepers`, before any release had it
- **Tests:** `TestAfterAnOutageABlobIsRefusedBeforeTheChainDeletesIt`

**How it showed.** A node that was restarted with `storage.keep` showed an `earliest_height` of 50 after 59, on the same disk.

**Cause.** A keeper does not [refuse by its own clock](../on-time.md), and so did not read the start of the window that its earlier run had shown.

**Fix.** It reads that, and does not move it. It serves the blocks before it as older ones.

**Cost.** None.

**Checked.** A model-written second reading found nothing, by reading alone.
