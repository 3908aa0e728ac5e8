# In a stall a proxy refuses frames that its nodes serve

- **Bug:** 2611
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAProxyThatStartsInAStallServesWhatItsNodesServe`, `TestNothingIsSavedApartOnceAStallHasEnded`

**How it showed.** A proxy started while two of four validators were down. Each of its nodes served five pointers. The proxy answered 503 for all, and archived nothing. So it cannot save the data of a chain that has halted for good.

**Cause.** It reads a pointer's block with `Client.Section`, which waits for a testimony.

**Fix.** A pointer names its block by hash, so its block is read without a testimony. In a stall the archive also saves what the nodes have. It keeps those headers apart, and they serve only pointers.

**Rejected.** Archiving them as usual. A node that has missed an order would then decide a Celestia height or Nitro's verdict.

**Cost.** Those heights count as missing until a quorum is back, and their headers are then stored again.
