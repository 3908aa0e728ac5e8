# The node: one loop, and its garbage

## One loop

The replica is single-threaded, so the node's job is to keep that thread free and never let anything wait for it
that need not. Reads go straight to the store, and the status is a snapshot.

- **A batch is bounded in time, not in messages.** The loop takes what has piled up for at most 500 µs, and then lets
  the replica act. Messages differ in cost by a factor of hundreds (a heartbeat, a certificate), so a count
  would either add latency under a flood or make the replica look at its state after every few votes. The figure is a
  choice; no other was measured.
- **The loop reads its inboxes after a timer too,** so that a timeout does not fire on a message that had already arrived.
- **A snapshot can go stale.** After SIGSTOP, or while an fsync hangs, the last status says `live`, and an HTTP
  handler may run before the loop does. So the snapshot carries the time by which the loop promised to wake, and
  two seconds after that it reads `stalled`.
- **The home's lock is on the folder itself.** A lock file in `data/` vanishes when somebody empties that folder
  under a running node, and a second process could then sign with the same key.
- **`barge recover` leaves a dated file,** so it needs no admin port and works before a start. The date is inside the
  file, because restoring a backup gives files new modification times.

## Garbage collection

The guess was that memory would be the problem, and that the node would need a limit. It was the opposite. With Go's
defaults a validator held 54 MB against a target of 150, and a follower 31 against 80. But the live heaps were only
15 and 6 MB, with 786 KB of blobs passing through each second, so the collector ran about once a block.

`barge bench --validators 120 --followers 40 --saturate --duration 25s --reads 50`, on one 32-core machine that was
heavily shared with other work. Each figure is one run's mean over the nodes; collections are from `GODEBUG=gctrace=1`.

| Collector | Validator: collections a block | CPU ms a block | Resident MB | Follower: collections | CPU ms | Resident MB |
|---|---|---|---|---|---|---|
| Go's default | 0.60, 0.62, 0.51, 0.53 | 53.7, 57.8, 54.8, 56.4 | 52 to 54 | 1.12, 1.08, 0.80, 0.82 | 17.2, 17.6, 15.7, 15.9 | 31 |
| Ballast of 32 and 16 MiB | 0.14, 0.14 | 53.1, 50.7 | 87, 88 | 0.16, 0.16 | 15.4, 13.2 | 47, 47 |
| Ballast of 64 and 32 MiB, `GOGC=50` | 0.14, 0.14 | 52.5, 52.8 | 80, 81 | 0.12, 0.13 | 13.6, 13.2 | 45, 45 |

The last was chosen, and [later tightened](cpu.md#peak-memory). Against the default runs that alternated with it (the third and fourth) it saves 5% of a
validator's CPU and 15% of a follower's. Unlike the second, it also allows less garbage than the default once the
live heap is larger than the ballast. Seal to commit varied more with the machine's other load (a median of 144 to
309 ms) than with the collector, so these runs say nothing about latency.

Not tried: a high `GOGC` under `GOMEMLIMIT`. A node that catches up may outgrow any limit that suits it at rest,
and the collector then takes up to half the processor just when it is needed.
