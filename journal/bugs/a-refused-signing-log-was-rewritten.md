# A signing log of an older release was rewritten before it was refused

- **Bug:** 223
- **State:** fixed
- **Found by:** a tester who attacked the eras
- **Tests:** `TestASigningLogFromBeforeTheErasIsRefusedUnchanged`

**How it showed.** A validator whose store had been moved away started on a `signing.log` with an order from before there were eras. It refused the log, but had changed its bytes.

**Cause.** Opening a log writes it anew, and its entries were decoded only afterwards. By then a store in the new format had been made too.

**Fix.** The node reads and decodes the log before it opens either.

**Cost.** The log, of a megabyte at most, is read twice at a start.
