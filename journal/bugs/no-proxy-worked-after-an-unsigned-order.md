# No proxy worked after an unsigned order

- **Bug:** 2607
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAProxyCanBeToldOfAnUnsignedOrder`, `TestBlocksOfAVoidCharterStayReadable`, `TestAStoredOrderDoesNotUndoALaterUnsignedOne`

**How it showed.** Puts got 504, and nothing was archived. The log asked for `--settled-through`, which `barge proxy` refused as unknown.

**Cause.** The proxy declared its own flags, and left that one out.

**Fix.** It has the flag. The archive's links from before that era count only once a node or a block of the era bears them out, since the order may have voided them.

**Failed attempt.** At first a signed order in the archive was obeyed at each start. That brought back a charter which a later unsigned order had voided.

**Cost.** None.
