# Strangers delayed token holders' posts by 20 s when nodes had little CPU

- **Bug:** 54
- **State:** partly fixed
- **Found by:** an independent review of the API
- **Tests:** `TestACrowdOfConnectionsWaitsInTheKernelAndNotForTheProcessor`, `TestAFavouredHostWaitsBehindNoCrowd`, `TestOnlyATrustedCallersHostGetsTheSecondQueue`, `TestStrangersDelayNoTokenHolderAtNodesWithLittleCPU`

**How it showed.** With five validators on one core and strangers at 64 addresses, the 99th percentile of the wait was 17 to 29 s, against 1.4 s alone.

**Cause.** Both ports accepted connections for as long as any were waiting, and made a goroutine of each. Go runs those in turn, so every step of a vote stood behind thousands. That is inferred from what the fix did, and was not traced.

**Fix.** Before each accept, both ports let all else run that is ready. A crowd then waits in the kernel's queue. The test covers the API's port; the peer port has the same line, and no test of its own.

In five runs on a busy machine the 99th percentile was 2.5, 3.8, 2.9, 6.4 and 5.3 s, and every post was saved. Only two of those are within 2 s of the ideal, which is the limit, so the bug is not gone. In the last run the API's queue in the kernel was full at times, and the slowest posts took up to 2.3 s to get in. The rest was spent in the nodes, whose core was still saturated.
In six later runs, by a tester, none was within the limit. The longest wait was 10.5 s on cores of their own, and 14.6 s on shared ones.

**What was tried since, and failed.** In a profile the node's own work is about a tenth of what it does. The peer port and the API take about a third each, much of it to accept and close sockets, which no queue inside the process can avoid.
These are the 99th percentiles of the test's workload, on a machine that was heavily overloaded. The limit is about 3.5 s, and without strangers it was 1.4 s.

| Attempt | Seconds, for each run |
|---|---|
| None | 22.0, 31.4 |
| A: both ports sleep for 1 ms after every four accepts | 10.7 |
| B: while timers fire 10 ms late, the API reads only 50 new connections a second from unknown addresses, and known ones pass | 12.9, 9.6 |
| A and B | 8.6, 12.8 |
| A, and B's limit at all times, with no goroutine for a connection that waits | 5.3, 8.9 |
| That, and the peer port accepts only 100 a second | 4.0, 4.5 |

None is within the limit, and none was kept, since each turns a delay into something worse. Under B a probe, or a token holder at a new address, competes with thousands of addresses for 50 places a second, and gives up after 10 s.
In the last, a validator that returns would wait longer in the kernel's queue than a handshake may take.

**A second queue in the kernel** was then built as a prototype. Each port had two sockets with `SO_REUSEPORT`, and a filter gave one of them the addresses that had shown a token or a member's knock. The other was accepted from at a fixed pace. Each row is one run of the test's workload.

| Unknown addresses, connections a second | 99th percentile, seconds |
|---|---|
| No second queue | 4.4 |
| 100 | 42.8 |
| 500 | 1.6 |

The last is the only attempt that has been within the limit, and is the one to go on from. It was not kept. An address that is not known yet waits behind the kernel's whole queue of 4,096, however many cores the node has: by arithmetic 41 s at the first pace, which fits its run, and 8 s at the second.
That would hit probes, and every token holder and validator after a restart, so the pace must apply only while the node is short of CPU. The prototype also knew only IPv4, forgot no address, and would let a second node take a port that is in use. There was no time to mend and test those.

**Dropping the busiest addresses in the kernel** was the next prototype. A filter on each listening socket dropped the first packet from any address that had opened over ten connections, and more than one a second, for up to 30 s. An unknown address that is quiet loses nothing by that.
The strangers made an eighth as many connections. In two runs of the test's workload the 99th percentile was 2.1 and 0.8 s above the ideal, against 2.2 s in one run without it. The mean was 0.15 and 0 s above, against 0.86 s. The machine was busy, most of all in the first run.
It was not kept. It spared the token holders' and members' address by a constant, knew only IPv4, and would shut out a reverse proxy or a member that shares a flooder's address.

**The second queue has since been built without a pace,** for the API and the proxy, on Linux. The last 128 hosts that have shown a token or a writer's signature get it, and the two queues take turns. So nobody is refused or paced. The first socket is bound before it is shared, so a port that is in use is still refused.
These are runs of the test's workload on a crowded machine, in seconds. The last two of each row alternated.

| | Mean above the ideal | 90th percentile | 99th percentile above the ideal |
|---|---|---|---|
| One queue | 0.84, 1.12, 0.54 | 3.7, 5.9, 2.3 | 4.8, 7.2, 3.6 |
| Two | 0.31, 0.23, 0.17, 0.33 | 1.5, 1.4, 1.5, 1.6 | 4.4, 4.4, 0.7, 4.3 |

**What is left.** Three of those four still miss the limit of 2 s. Where we listed the slowest posts, they came in the first ten seconds, and waited to get into a node. That fits a first post there, from an address that the node does not know yet. Until it has read a token, it cannot tell that connection from a stranger's.
The peer port still has one queue.

**Cost.** The API no longer offers Multipath TCP, and a host that is not known yet may get only half of the turns. A new connection waits in the kernel behind the strangers', at both ports, unless it has the second queue. What that costs a validator that returns amid an attack was not measured.
