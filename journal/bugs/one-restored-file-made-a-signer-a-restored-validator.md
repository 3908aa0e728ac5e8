# One restored file made a signer a restored validator

- **Bug:** 13354
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestASignerWhoseRecordHasSurvivedARestoreNamesNoNote`

**How it showed.** After a power cut, `barge restore` put one key back into a signer's home, whose record was intact. `barge resume` then refused, and the status asked for an order.

**Cause.** A signer has no store, so its home always gets the note of a lost store. It passed that on to its node as the note of a lost record.

**Fix.** It passes such a note on only while its record is blank.
