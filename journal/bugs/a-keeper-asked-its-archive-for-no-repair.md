# After a jump, a keeper asked its archive for no repair

- **Bug:** 255
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestAReplyAboutTheWindowKeepsNoRepairFromAnArchive`

**How it showed.** A validator with `storage.keep` came back after more than the window, and one of its old blobs rotted later. After 6 jumps of 23 it said 503 for that blob until it was restarted,
and its status called the repair unavailable, while a connected archive served the blob.

**Cause.** A request for new blocks names the chain's window, and an archive calls older blocks pruned. The asker noted that in the same mark by which it leaves a peer out of repairs.
The jump cleared the mark, but a second reply that was still under way set it again.

**Fix.** A peer has two marks. Only a reply to a repair, which names no window, sets the one that repairs go by.

**Cost.** A peer that has pruned a damaged block is asked for it once before that is known.
