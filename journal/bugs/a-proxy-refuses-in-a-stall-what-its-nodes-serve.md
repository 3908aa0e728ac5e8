# In a stall a proxy refuses frames that its nodes serve

- **Bug:** 2611
- **State:** open
- **Found by:** a model that tested the proxy
- **Tests:** `TestAProxyThatStartsInAStallServesWhatItsNodesServe`

**How it shows.** A proxy started while two of four validators were down. Each of its nodes served five pointers. The proxy answered 503 for all, and archived nothing. So it cannot save the data of a chain that has halted for good.

**Cause.** It reads a pointer's block with `Client.Section`, which waits for a testimony.

**Suggested fix, untried.** Read that block without a testimony, as `GetPayload` does, once the client has obeyed the archive's stored order (bug 2618).
