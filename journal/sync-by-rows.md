# Sync by rows

2027-01-08

## The problem

A reply held whole blocks, and its frame's limit was a block: now up to 512 MiB. The window was three blocks. A node that lacked one row of the next block fetched all of it again, from one peer.

## Options

- **Stage each row as it comes, and commit from the disk.** Memory would not depend on the block. But the store would commit something other than a `Block`, and older blocks, repairs, the reserve and the bridge would each need a second form. The live path holds a whole block anyway.
- **Make rows the unit of one new fetch loop,** in place of the seven kinds of request. That is the better end, and was not built: about 4,300 lines of tests look inside today's parts, and each must be ported as strictly.
- **Collect rows below the jobs.** A reply has only the header of a large block, and waits while the rows are fetched. Each job then gets the reply that it would have got. We took this. It adds 270 lines and two kinds of request, so `catchup` has grown, where it should shrink by a quarter.

Rows of the blocks above the tip go to any peer, by the choice that blocks use, so its bound on liars holds. For other blocks only the header's sender is known to have them.
A peer sends a large block's header without reading its blobs. Once a row has failed it lists the block for repair, and from then on refuses the header as it would a small block, which is what starts a bridge or a reserve at the asker.

## Wrong guesses

- A block was first given up after 2 s without a new row. That is also when a request to a silent peer ends, so one such peer made a node drop 15 of 16 rows. It is now 10 s.
- Counting a header's rows in its estimated size made replies of small headers a fifth shorter, and a jump among 39 silent peers missed its 15 s. The estimate is as it was for one row, and the server cuts by the true size.

## Figures

Four validators and their followers in five emulated regions, 1 Gbit/s, Harbor's traffic at 30 MB/s, all on four cores and a RAM disk. One node is frozen for 10 s, and timed until it is within two heights of another. The target is 15 s.

| | Back in | Its peak memory |
|---|---|---|
| A validator, at first | 33 s, when the load had ended | 571 MB |
| With the two changes below | 9.1, 6.5 and 9.0 s | 560 MB |
| A follower; its own clients' posts waited, so the load was 22 MB/s | 5.4 s | 324 MB |

A validator started no reply between a seal and its commit, which at this load is nearly always. And a peer had three requests at most, so three far peers could not fill the link. It now serves at any time if the pace is eager and blocks are large, and has six requests for rows.
The two were not measured apart. At half the load and half the link, both versions took 7 s.

A block of 512 MiB is still held whole before its commit, which was not run.
