# An unproved validator kept no mark

- **Bug:** 6201
- **State:** fixed
- **Found by:** a model that went through the fault model's exceptions
- **Tests:** `TestAMarkShowsAnOrderThatWasEnteredBeforeTheStartWasProved`, `TestNoRequestsBreakASignersPromises`

**How it showed.** A rebooted validator entered an order's era while it still waited, and its home was then put back. It went on in the old era. Likewise a node that never ended its wait left its signer without a mark, so after a restore that signed twice.

**Cause.** The mark was written only once the record was proved.

**Fix.** It is written from the first frame on. Until the record is proved it has a hash of the record's digest, which proves nothing, but shows a restore.

**Cost.** None.
