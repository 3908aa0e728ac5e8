# `barge verify` passed over the reserve

- **Bug:** 475
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestVerifyFindsDamageToTheReserveUntilAStartHasMetIt`

**How it showed.** An archive stood before a block that was rotten everywhere, and held the next ones in `store/reserve/`. One bit was flipped there, and `barge verify` exited with 0, in two runs of two. It is promised to find damage to all that is kept. No answer of a node was wrong.

**Cause.** The reserve came to the disk after `barge verify` was written, which was never taught to read it.

**Fix.** A file's name has the hash of its bytes, so `barge verify` compares the two, and reports a difference at the tip. A start, which asks the peers for the lost blocks, renames the file for the bytes that it has now, or the report would never end.
With that the tester's case passed twice.

**Cost.** A start reads the reserve twice.
