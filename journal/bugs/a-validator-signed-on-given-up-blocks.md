# A validator that started with given-up blocks signed on them, and locked itself out

- **Bug:** 221
- **State:** fixed
- **Found by:** a tester who attacked the eras
- **Tests:** `TestAValidatorWithBlocksThatWereGivenUpVotesOnceItsStoreIsMoved`, `TestAStartBeforeTheStoreIsMovedDoesNotUseTheOrderUp`, `TestBlocksThatWereGivenUpSetNoFloor`

**How it showed.** The order named block 6. A validator that still had 215 blocks started, and signed at 216 in the new era. Its store was then moved, but it signed nothing below 216, and the chain halted when it was needed.

**Cause.** A node that could not tell whether its blocks were kept refused its clients, but it voted.

**Fix.** Its voter does not run while it has blocks from before the order above the named one, and its status says so.
A first fix only kept it from signing. If its record was damaged too, it still set a floor above those blocks.

**Cost.** An order that names too low a block used to let a quorum above it go on. The chain now waits until their stores are moved or rewound, or a later block is named.
