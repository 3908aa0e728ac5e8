# Strangers delayed token holders' posts by 20 s when nodes had little CPU

- **Bug:** 54
- **State:** partly fixed
- **Found by:** an independent review of the API
- **Tests:** `TestACrowdOfConnectionsWaitsInTheKernelAndNotForTheProcessor`, `TestStrangersDelayNoTokenHolderAtNodesWithLittleCPU`
- **Known issue:** While strangers at many addresses flood both ports of nodes that have about a fifth of a core each, some token holders' posts wait 10 s or more instead of under 2.

**How it showed.** With five validators on one core and strangers at 64 addresses, the 99th percentile of the wait was 17 to 29 s, against 1.4 s alone.

**Cause.** Both ports accepted connections for as long as any were waiting, and made a goroutine of each. Go runs those in turn, so every step of a vote stood behind thousands. That is inferred from what the fix did, and was not traced.

**Fix.** Before each accept, both ports let all else run that is ready. A crowd then waits in the kernel's queue. The test covers the API's port; the peer port has the same line, and no test of its own.

In five runs on a busy machine the 99th percentile was 2.5, 3.8, 2.9, 6.4 and 5.3 s, and every post was saved. Only two of those are within 2 s of the ideal, which is the limit, so the bug is not gone. In the last run the API's queue in the kernel was full at times, and the slowest posts took up to 2.3 s to get in. The rest was spent in the nodes, whose core was still saturated. What is left to try: a queue of their own for token holders and members, and fewer turns for unknown addresses while the loop wakes late.
In six later runs, by a tester, none was within the limit. The longest wait was 10.5 s on cores of their own, and 14.6 s on shared ones.

**Cost.** A new connection waits in the kernel behind the strangers', at both ports. What that costs a validator that returns amid an attack was not measured.
