# A validator whose store had lost a block signed a head below its last precommit

- **Bug:** 780
- **State:** fixed
- **Found by:** writing down what `barge signer` must refuse
- **Tests:** `TestAValidatorWhoseStoreHasLostABlockSignsNoHeadBelowItsLastPrecommit`

**How it showed.** Three validators of four had precommitted block 5, which only the fourth had committed. Their `data/` was put back to block 3. They then confirmed that a node with four blocks had them all, so it could answer 404 for a saved blob.

**Cause.** A head came from the height being decided. A validator may vote one height below its record, to decide a lost block again, and its precommit above was overlooked.

**Fix.** A head is never below the last block that the record shows to have been committed or precommitted.

**Cost.** Such reads wait for one more block.
