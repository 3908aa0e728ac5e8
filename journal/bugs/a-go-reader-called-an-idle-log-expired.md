# A Go reader called an idle log expired

- **Bug:** 10512
- **State:** fixed
- **Found by:** a model that tested ordered namespaces
- **Tests:** `TestAReaderThatIsAwayForTheWindowEndsOnlyIfItsRecordHasExpired`, `TestAGoReaderThatHasSeenNoBlockEndsAtARollback`

**How it showed.** A reader was paused for longer than the retention while its namespace was idle. It ended with `ErrExpired`, although its next record was fresh.

**Cause.** It located its record once, and then followed every block.

**Fix.** When its next block has expired, it locates its next record again, and checks that the last block that it read has been kept.
