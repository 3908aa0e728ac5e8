# A piece that the store could not read counted as missing

- **Bug:** 820
- **State:** fixed
- **Found by:** a second reading of the skip bits, before any release had them
- **Tests:** `TestAValidatorThatCannotReadAPieceGivesNoVerdictOnItsManifest`

**How it showed.** A validator's store has the trace of a payload's piece, but not its reference, as after a rebuild that found no copy. The validator then prevoted for a header that skipped the manifest for no reason, and called an honest header invalid.

**Cause.** `sieve.has` returned false for any error of `Store.Ref`, a failed disk's too.

**Fix.** `Sift` returns the error. The validator gives no verdict, and prevotes nil when its wait ends. A proposer in that state assumes that the size is right, and the others check it. Any error but a damaged or pruned block stops the node, as elsewhere.

**Cost.** None.
