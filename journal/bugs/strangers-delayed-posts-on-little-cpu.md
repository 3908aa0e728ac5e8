# Strangers delayed token holders' posts by 20 s when nodes had little CPU

- **Bug:** 54
- **State:** fixed
- **Found by:** an independent review of the API
- **Tests:** `TestACrowdOfConnectionsWaitsInTheKernelAndNotForTheProcessor`

**How it showed.** With five validators on one core and strangers at 64 addresses, the 99th percentile of the wait was 17 to 29 s, against 1.4 s alone.

**Cause.** Both ports accepted connections for as long as any were waiting, and made a goroutine of each. Go runs those in turn, so every step of a vote stood behind thousands. That is inferred from what the fix did, and was not traced.

**Fix.** Before each accept, both ports let all else run that is ready. A crowd then waits in the kernel's queue. The 99th percentile was then 2.5, 3.8 and 2.9 s in three runs on a busy machine. The test covers the API's port; the peer port has the same line, and no test of its own.

**Cost.** A new connection waits in the kernel behind the strangers', as it did for the processor before. Not measured.
