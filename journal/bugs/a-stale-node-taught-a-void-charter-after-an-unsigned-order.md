# A stale node taught a void charter after an unsigned order

- **Bug:** 6821
- **State:** fixed
- **Found by:** a model that tested the proxy and checkpoints
- **Tests:** `TestAnUnsignedOrderLetsNoStaleNodeTeachAVoidCharter`

**How it showed.** With `--settled-through`, a client learned a charter that its checkpoint's order had voided, and failed until the file was deleted.

**Cause.** The fix of bug 6662 dropped the earlier orders.

**Fix.** They stay in the file, and bar the charter until a node proves a block of the named era on its branch.

**Cost.** Such a charter cannot come back before that block. A checkpoint that already has the void charter must be deleted.
