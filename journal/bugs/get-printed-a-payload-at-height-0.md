# Get printed a payload at height 0

- **Bug:** 7802
- **State:** fixed
- **Found by:** a model that tested the client's fixes, with real processes
- **Tests:** `TestGetPrintsNoPayloadsPlaceThatNobodyHasVouchedFor`

**How it showed.** In a stall with one of three nodes up, `barge get PAYLOAD --json --allow-stale` printed height 0 and an expiry in 1970.

**Cause.** Since the fix of [bug 7623](reads-by-hash-waited-for-most-nodes-in-a-stall.md) that read gives the bytes without a place, and the command printed the zeros.

**Fix.** It then waits for the receipt, as it does without `--allow-stale`.

**Cost.** That command times out, as it did before. Without `--json` it gives the bytes.
