# A Go reader that started just before a rollback missed it

- **Bug:** 10505
- **State:** fixed
- **Found by:** a model that tested ordered namespaces
- **Tests:** `TestAGoReaderThatHasSeenNoBlockEndsAtARollback`

**How it showed.** `Records(3)` was called within a block interval of the chain's stop, and an order gave up record 2. The reader waited for a record that was saved, or got the new record 3 on top of the old record 2.

**Cause.** It knew only the height after the block as of which its record was not saved, so its first block had no parent to compare.

**Fix.** It begins with the child of that block, or with the record's own block. [A stream is anchored](../anchored-streams.md) at nodes and proxies in the same way.
