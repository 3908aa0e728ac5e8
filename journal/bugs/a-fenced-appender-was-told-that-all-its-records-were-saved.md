# A fenced appender was told that all its records were saved

- **Bug:** 10501
- **State:** fixed
- **Found by:** a model that tested ordered namespaces
- **Tests:** `TestAReceiptCountsOnlyOnceAllEarlierRecordsHaveTheirs`

**How it showed.** In a failover both appenders had the same bytes as record 3, and other bytes as record 2. The old primary got a receipt for 3, which says that all earlier records are saved, and only then `ErrFenced` for 2.

**Cause.** A saved record's repeat gets its receipt at any epoch, and the appender finished each ack as its answer came.

**Fix.** A receipt waits until all earlier records have theirs. If one of those fails, it fails too.

**Cost.** A receipt can wait for a slower answer to an earlier record.
