# A record was called expired just as its header came

- **Bug:** 12354
- **State:** fixed
- **Found by:** two models, by reading
- **Tests:** `TestARecordIsNotCalledExpiredWhileItsHeaderIsLinked`

**How it showed.** Suspected by reading, and then shown on the store with several readers: a search that overlapped a new node's last run of headers said that a saved record had been pruned, in 2 of 5 runs of the test. It was not tried on the real programs.

**Cause.** The search looked for missing headers only after it had passed their heights.

**Fix.** It also goes by the bounds with which it began. Of the blocks that it could not read, only those between the record's neighbours count, and any that may yet be read outweighs one that was pruned.
