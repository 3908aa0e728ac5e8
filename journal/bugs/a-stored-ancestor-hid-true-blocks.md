# A stored ancestor made true blocks count as given up

- **Bug:** 980
- **State:** fixed
- **Found by:** a second reading of the fix of [762](a-retired-quorum-can-rewrite-its-own-blocks.md)
- **Tests:** `TestAStoredAncestorMakesNoTrueBlockOfARetiredCharterCountAsGivenUp`

**How it showed.** `CheckKept` returned `ErrGivenUp` for the last block of a retired charter, with no order and no fault. The client had first been shown an earlier block that a later charter's certificate proves. The proxy's archive stores such blocks where a run of headers crosses a boundary.

**Cause.** The client took every overruled block at or above its lowest current block for given up. It went by that block's height, and not by its certificate's.

**The fix.** The bound is the certificate's height. Blocks below it are proved by headers.

**Checked.** A model-written second reading found nothing. `TestTrueBlocksAroundTwoBoundariesAreKeptInWhateverOrderTheyAreShown` shows a new client 50 direct and indirect blocks in 20 orders.
