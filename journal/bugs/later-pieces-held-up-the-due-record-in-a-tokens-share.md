# Later pieces held up the due record in a token's share

- **Bug:** 13308
- **State:** fixed
- **Found by:** a model that tested the clients and connectors, with real processes
- **Tests:** `TestLaterRecordsPiecesLeaveATokensShareToTheDueOnes`

**How it showed.** Go appenders with a token of `--share 3` saved no record for up to a minute, while the chain took their pieces.

**Cause.** A piece does not say which record it is of, so all have one share at a node. The appender sent three blocks' worth of records, and the due one's pieces won that share only by chance.

**Fix.** Once a piece of an appender's later record has been refused for lack of room, that record waits until the earlier ones have their outcomes.

**Cost.** None was measured. In virtual time, with a share of 2, the first of 12 records came after 9 to 16 blobs, where it came after 10 to 69. All were saved by block 49, against 42 to 58. A sequencer that uses plain HTTP must keep its own window within its share.
