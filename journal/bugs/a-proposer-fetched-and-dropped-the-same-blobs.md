# A proposer fetched and dropped the same blobs

- **Bug:** 8200
- **State:** fixed
- **Found by:** the simulator's bound on work, on seed 268435930
- **Tests:** `TestNoBlobIsFetchedOnlyToBeDropped`

**How it showed.** After a stall, a validator asked for the same three blobs every 20 ms, and had received 4.5 MB of whole blobs when it passed the bound.

**Cause.** A post whose signature may not last until the seal holds no place in the plan, so the proposer asks for the next. It keeps only three turns of fetched bytes. With more such posts than that, each further blob was dropped as it came, and then found missing.

**Fix.** A proposer asks for nothing that stands behind three turns of fetched bytes.

**Cost.** A post with a fresh signature waits behind that many old ones, until they are committed or end. Its bytes would not have been kept before either.
