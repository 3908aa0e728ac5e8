# A running writer kept the time of blocks that were given up

- **Bug:** 313
- **State:** fixed
- **Found by:** a tester of the clients and the operator's tools
- **Tests:** `TestARunningWriterPostsAtOnceAfterBlocksWereGivenUp`

**How it showed.** After 90 s of blocks were given up, every post of a running client with a key ended as pending for 72 s on a healthy chain. With a backup of a day ago it would have been 23 hours.

**Cause.** The client dates its signatures by the latest `elapsed_ms` that it has seen, and that never went back. The new branch was behind it.

**Fix.** A block of a later era replaces that time, and one of an earlier era is ignored.

**Cost.** None.
