# How does a slow follower delay none of its clients?

A receipt waited until its follower had verified and written the whole block. So a follower with a tight link, a starved core or a
slow disk delayed all of its clients by its lag, and beyond eight blocks it refused their posts. [followers.md](followers.md) has how blocks reach it.

A certificate already proves that a quorum has every row on disk. So the promise changed: **a receipt covers a quorum's disks, and no longer the follower's.**
The follower still commits only whole blocks.

## The design

A follower keeps the certified headers above its tip, in memory and without a gap. The last of them is its **head**.

| Part | Goes by the head | Still goes by the store |
|---|---|---|
| Posts | Receipts, repeats, a manifest's pieces, the date of a signature, `commits_by` | |
| The read index | A quorum's word and a testimony hold once the head has reached the quorum's heads | A final refusal also waits for those blocks |
| The API | Blocks, headers, paths, receipts, lists with an end, attestations, the three connectors | The status's height, `/readyz`, the latest block, events, pages of sections |
| Bytes | A blob is taken from the rows that have arrived, from the node's own posts, or from a gateway | |

- **Getting commits.** While a client waits, the follower asks two of its first three gateways for the commits above its head. A gateway sends each when it has decided the height, before it writes the block. The pair changes every eight heights, and at each retry.
- **Which headers count.** Each must pass the fork guard, be of the node's era, and name the head as its parent. None may carry a registry or lie where one is pending, and the node must know every charter that it names ([12960](bugs/a-lagging-follower-refuses-posts-until-it-has-passed-a-change.md)). So the charter that certified it cannot have been superseded, and the node's registry is the one after its head. Those few blocks get their receipts when they are committed.
- **Reads.** A follower fetches at most 2 MB/s, and one largest payload at once. A gateway serves 2 MB/s to all askers together, in turns, and reads on a worker. The read ends with the blob or the block, whichever comes first, so a spent budget only brings back the old wait.
- **One overlay.** `ahead.Store` is the store with those headers on top. The pool, the API and the attester read through it, so there is no second copy of any route.

## Options

| Option | Outcome |
|---|---|
| Answer the waiters, and keep the post in the pool until its block is here | The first draft. The posts keep their room and are handed over again, a repeat must wait, and signatures age with the lag. Turned down for giving the pool one chain, the certified one |
| The gateway pushes its commit to the followers whose posts it lists | The first draft too. It leaves gaps, so nothing can be looked up by commitment, and it does nothing for a reader or a testimony. A request that waits at the gateway serves all three, and costs two copies of a header in place of three |
| Take any certificate, with gaps | It is safe within the 64 heights of a charter's delay, but "the newest receipt" and "no such piece" need every header |
| Two kinds of read index, for headers and for blocks | Not needed. The API waits for the store to reach the confirmed head before a final refusal |
| Serve the latest block and events from the head | Turned down. Readers that follow the chain would then fetch every blob singly from the validators |

## What went wrong

- **Posting and then listing at one node could miss the post,** since a list without an end stops at the tip. Such reads now wait for the blocks of the receipts that the node has given.
- **An upstream got credit for a gateway's commit.** An empty block needs nothing else, so one that withheld everything kept its place.
- **Asking again after an interval and a half** was meant to spare idle chains. With one lying gateway, a read then took up to 2.0 s in the simulator. A commit that is due is now asked for again after 250 ms, and the longest read took 0.55 s.
- **The first rule for taking posts compared the tip with the clock.** It now compares the head with the highest certificate, so no clock has a part in it.
- **A proxy waited a second for its archive's stream,** which lags with the node. It now saves the post by itself if the block has not come in 300 ms.

## What still waits for a block

- A Nitro store at a proxy, without a scope, in a namespace that has no declaration. It needs the proof that something is absent, from the nodes or from the archive.
- A validator's own receipts.

## Measured

In the simulator, among four validators at a block a second, with two followers whose blocks come 12 s late (`TestASlowFollowerAnswersPostsRepeatsAndReadsAtOnce`):

| Gateways | Post, mean and longest | Read at the other follower, mean and longest | Blocks behind |
|---|---|---|---|
| Honest | 0.96 and 1.69 s | 0.04 and 0.09 s | 14 |
| One withholds | 0.93 and 1.72 s | 0.07 and 0.51 s | 14 |
| One lies about commits | 0.90 and 1.29 s | 0.10 and 0.55 s | 14 |

Over real TCP, with `barge bench suite`: 15 validators and 50 followers on 16 cores and a RAM disk, with two suites side by side. The followers
still formed trees, so this is the change by itself. The first run of each had much stolen CPU. No post stayed unsaved.

| Scenario | Small posts' p99 in three runs, s |
|---|---|
| Healthy | 3.13, 1.00, 1.00 (means 1.86, 0.69, 0.67) |
| A tenth of the followers have tight links | 2.32, 1.27, 1.06 |
| A tenth have fsyncs of 0.2 s | 5.52, 1.04, 0.98 |
| A tenth withhold | 2.40, 1.14, 1.30 |

In the second and third runs the longest wait was 1.12 to 1.54 s.
