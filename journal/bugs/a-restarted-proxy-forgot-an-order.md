# A restarted proxy forgot an order, and called a void certificate valid

- **Bug:** 2618
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestBlocksOfAVoidCharterStayReadable`

**How it showed.** After a rollback a proxy restarted with its nodes down. It returned a Nitro batch that it and the nodes had called invalid.

**Cause.** Only the nodes told its client of an era.

**Fix.** The archive keeps the last signed order, and the client obeys it before the first stored block is read.

**Cost.** None. An archive of an earlier release gets the order when its proxy first reaches a node.
