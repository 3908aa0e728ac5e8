# A damaged length hides later blobs from a rebuild

- **Bug:** 6791
- **State:** fixed
- **Found by:** a model that tested the store's handling of damage
- **Tests:** `TestADamagedLengthHidesNoLaterBlobFromARebuild`, `TestBlobsThatWereSetAsideBehindLastingDamageAreServed`, `TestRecordsInsideBlobsHideAndReplaceNoTrueOnes`

**How it showed.** An archive lost its index and the catalog's entries of blocks 16 to 22, and a bit flipped in the length of a record of block 7. The later blocks were sound on its disk, and got 503.

**Cause.** Only a record's length leads a scan to the next record. Blocks without an entry are found by a scan alone.

The same scan read the segments that a rebuild had set aside. Blocks behind the damage then stayed skipped, which means 410 once no contact has them.

**Fix.** Where no intact record leads on, the rebuild and the adoption try every byte. A blob may contain what looks like records, with right checksums, so:

- A blob counts only by its commitment, and a table only if its references lead to its root.
- A false record could reach over true ones. So every byte is tried for a blob's length beyond the first find, and every chain of records is followed.
- Staging and the tar file keep the plain scan. A false record must not be freed with its host, and nested ones would fill the disk.

Resuming at the places that neighbouring entries name was not built, since a segment that is set aside has no entries.

**Cost.** A blob that is made of false heads takes some seconds of hashing, if damage or a freed run lies just before it. That is worked out, not measured.
