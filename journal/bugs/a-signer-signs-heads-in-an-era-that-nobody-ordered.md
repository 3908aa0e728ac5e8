# A signer signs heads in an era that nobody ordered

- **Bug:** 2110
- **State:** fixed
- **Found by:** a model that tested signing
- **Tests:** `TestASignerSignsNoHeadInAnEraThatNobodyHasOrdered`, `TestNoRequestsBreakASignersPromises`

**How it showed.** On a chain that has had no order, a node that was taken over gets a valid head of era 7 from its signer. A vote of that era is refused. The head counts nowhere until such an era exists.

**Cause.** The server refuses only a head whose era is earlier than its record's.

**Fix.** A head must have the era of the record.

**Cost.** None.
