# A keeper that is cut off just after its jump stands still

- **Bug:** 125
- **State:** open
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestAKeeperThatIsCutOffJustAfterItsJumpCatchesUp`
- **Known issue:** A node with `storage.keep` that is paused, killed or cut off just after its jump, for longer than its peers' grace, waits until the few blocks that it holds have left its window. Its status says so: add a contact that has the next block, or move `data/store` away.

**How it showed.** A node with a new disk was away for 14 s just after its jump, on a chain that keeps 40 s. It stayed at block 55 of 617, to protect 15 blocks.

**Cause.** A store holds one range of blocks, so a jump gives up all that it has. By then every peer has pruned those blocks, and this node may be the last to hold them.

**Fix.** None. Letting it jump is bug 16, which loses data, and no number of blocks is safe to lose. Both end only with a store that can hold two ranges. The status now names every way to end the wait.

**Cost.** Nothing.
