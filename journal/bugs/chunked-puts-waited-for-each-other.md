# Chunked puts waited for each other

- **Bug:** 6761
- **State:** fixed
- **Found by:** a model that tested the fixes of the API's limits
- **Tests:** `TestLargeUploadsOfUnknownLengthDoNotWaitForEachOther`

**How it showed.** Three chunked puts of 15 MiB at a proxy stood still for 5 s, and one or two got 429.

**Cause.** Since the fix of bug 3007, such an upload holds a part of the budget while it waits for more.

**Fix.** One upload at a time may go on beyond the budget, so one can always end.

**Cost.** Memory for one more upload. If that one stalls while the budget is full, the others wait as before.
