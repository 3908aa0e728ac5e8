# A newcomer whose signer was down claimed that blocks were lost

- **Bug:** 4502
- **State:** fixed
- **Found by:** a model that tested the fixes of the restore forks
- **Tests:** `TestANewcomerWhoseSignerIsAwayCountsAsMissing`

**How it showed.** After a power cut while a charter was pending, everything returned but the newcomer's signer. The validators said that by its word there were later blocks, and pointed to a rollback. No status named the signer.

**Cause.** A newcomer that could not read its record answered as one that had signed.

**Fix.** It gives no answer until it can read the record. The validators name it as missing, and its own status says why. They go on when the signer returns, or after `barge resume`.

**Cost.** The chain still waits for that signer, since only its record shows whether the charter has begun. A signer that refuses to open the record also makes its newcomer count as missing.
