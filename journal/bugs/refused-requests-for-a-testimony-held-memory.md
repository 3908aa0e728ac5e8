# In a stall, refused requests for a testimony held memory

- **Bug:** 379
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 372
- **Tests:** `TestARequestThatHasEndedLeavesNoNonceBehind`

**How it showed.** Strangers sent a stalled node 12,500 requests for a testimony a second. Each got 503 at once, but its memory rose from 67 to 107 MB.

**Cause.** The nonce of a request that had already ended was kept all the same, and since [bug 372](a-slow-inquiry-leaves-a-saved-post-pending.md) for 30 s.

**Fix.** Such a request adds no nonce. With that the tester saw the memory stay at 64 MB.

**Cost.** None. A request that hangs up later, at a live node that [cannot testify](a-validator-without-sessions-with-a-quorum-cannot-testify.md), still leaves about 110 bytes for 30 s.
