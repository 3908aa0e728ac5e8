# A bad sector among the attestations stayed, and verify passed it

- **Bug:** 7180
- **State:** fixed
- **Found by:** a model that followed up leads
- **Tests:** `TestABadSectorIsFoundAndCostsOnlyItsOwnSlots`, `TestVerifyFindsDamagedAttestations`

**How it showed.** `barge verify` exited with 0 beside damaged attestations. On a model of a bad sector, the slots there could not be written again either, and a read of the whole file got none.

**Cause.** The command never read that folder. The slots did not go through package `sectors`, as the store does.

**Fix.** They do, and the command checks every slot's checksum.

**Cost.** It reads one more folder. An archive's damaged attestation that no peer has keeps it at exit code 1.
