# A backup took lost certificates for lost blobs

- **Bug:** 12764
- **State:** fixed
- **Found by:** a model that tested the fixes of backups
- **Tests:** `TestAnAuditCountsTheBlobsOfBlocksWithoutCertificates`

**How it showed.** An archive lost `data/`, and got its blobs back from its cold folder. It served them all, yet each backup exited with 5 and called them lost.

**Cause.** The record of damage does not say what a block lacks, and the audit took every block on it for one without blobs.

**Fix.** The audit reads the blobs of such a block if it has no certificate, and counts it as held if they are sound. The backup warns of the certificates. A restore counts a surviving store in the same way.

**Cost.** Each backup reads those blobs again. A restore's check still reports the lost certificates.
