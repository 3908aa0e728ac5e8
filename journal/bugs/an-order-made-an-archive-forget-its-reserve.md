# An order made an archive forget its reserve, and lose the blocks after it

- **Bug:** 430
- **State:** fixed
- **Found by:** an independent review of the fix of bug 351
- **Tests:** `TestAnOrderCostsAnArchiveNoBlockThatFollowsItsReserve`

**How it showed.** An archive stood before a block that nobody could send, with the next ones in its reserve, and its twin was down. It was started with an operator's order.
Its reserve grew no more, and it waited four minutes for the twin while its peers pruned. In the test it lost the 70 blocks after its reserve. Those in the reserve were filled in as usual.
Two tries on real processes did not show the loss. In one the archive had jumped before the order; in the other it stood still for four minutes, but kept the ten blobs that were checked.

**Cause.** A start tells the syncer only of the reserved blocks that cannot be of an abandoned branch. After an order that is hardly any, since the headers below the named block have yet to be fetched. Nothing told it later.

**Fix.** The reserve is read again whenever fetched headers have been linked down to the tip.

**Cost.** A node that has a reserve reads it, up to 12 MiB, once more for each such run of headers.
