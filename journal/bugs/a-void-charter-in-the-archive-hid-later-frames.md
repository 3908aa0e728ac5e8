# A void charter in a proxy's archive hid all later frames

- **Bug:** 2612
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestBlocksOfAVoidCharterStayReadable`, `TestAClientDropsACharterThatAnOrderWhichItMissedHasVoided`

**How it showed.** After an order had undone a charter, a proxy restarted with its nodes down. All frames since got 503. After a second order it stayed so with the nodes up.

**Cause.** It learned the void link from its archive at each start, and kept no order.

**Fix.** The archive keeps the last signed order, and the client goes by that order's kept header: see [bug 3213](a-void-checkpoint-stopped-the-commands.md).

**Cost.** One put in each run. An archive of an earlier release gets the order when its proxy first reaches a node.
