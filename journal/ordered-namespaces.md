# Ordered namespaces

2027-01-10

## The problem

A model that used Barge as a rollup's engineer would had 3 of 150 blocks overtaken, and a primary and its standby both got receipts for "block 7". Waiting for each receipt fell 5 s behind. Only validators can prevent the first two, since any proposer may reorder what it is offered.

This entry has the rule and its way through the protocol. The options that lost were argued, and not built, unless they have numbers.

## Where the epoch and the number go

[The first plan](version-3.md) had the epoch in the signed post, and only the number in the reference. Both are now in the reference, as its `Mark`, outside the leaf.

- The signed post, the pool's request, the offers and the wire needed no new field. A post is still its references.
- A header alone moves the positions, so a follower can do that from a certified header.
- A receipt says in which epoch its record was saved.
- It costs 8 more bytes a record, and a `BlobRef` takes 32 more in memory.

The plan also had `positions` cover each block's marks. That was not needed: the sections' root hashes each committed reference as it is encoded, and no contract reads it. Three holes remained:

| Hole | Closed by |
|---|---|
| Two rows with other marks had one name, since the root has only leaves | A row with any mark hashes its whole table where it hashed its posts |
| Nothing covers the mark of a skipped blob | A header's skipped references have none |
| A header could mark its blobs otherwise than its rows do | Voters compare them. The planted bug `marks-not-compared` leaves that out |

A Merkle path proves no number. A reader needs the namespace's section for that.

**Pieces are marked only in ordered namespaces.** Repeats are judged by traces, which have no room for the mark, so a piece and a plain blob with equal bytes are one post. In the commons anybody could then commit another's blob first as a piece, and hide it from readers who leave pieces out.

## Epochs

An epoch must be one JSON number, exact in JavaScript, and never repeat after a rollback. An era is a date in seconds.

| Option | Result |
|---|---|
| Era × 2³² + count | Beyond 2⁵³ |
| Era × 10⁶ + count, with a limit on the count | A script that takes over each second would use that up in 11 days |
| **The greater of the last epoch + 1 and era × 10⁶ + 1** | Built. It has no limit. It assumes fewer than a million openings for each second between two orders' numbers, which fails only for small numbers that were chosen by hand |

An opening names the epoch that it begins as well as the one that it replaces. So one from before a rollback is void, and a block can be undone without knowing its era.

The model check first reported an appender that a rollback had not fenced. That one had read an epoch of the new era, so it was not from before the rollback: the model was wrong. With 3 appenders and 2 orders it has 4,325 states.

## Keeping the positions

| Option | Result |
|---|---|
| The whole table in each header | No state at all, but 100 kB a header at the limit of 2,048 names, and every copy of a header would need it |
| The changed entries in each brief | Kept for good, and a node that joins still needs the rest |
| In the index | Lost with it, so it needs a second copy anyway. `Anchor` is part of the index's state, so a field there is a new format |
| A Merkle tree | A shorter proof. But the table takes about 30 bytes a name, and with a flat hash it is a blob, which peers can already ask for |
| **A file now and then, named by the hash, and a replay of the headers since** | Built. A commit writes one when 1,024 heights or 65,536 blobs have gone by, or the last would leave the window |

Every header names its table, so no file is believed, and one of a given-up branch, or from later than a backup's index, does no harm. A rewind undoes the blocks that it gives up, since a node that has joined lately has no earlier file.
A node that cannot work the table out asks a peer. Until then it abstains only on blocks that have records.

A record is found by a search of its namespace's blocks, since numbers rise with heights. That needs no index to rebuild.

## Gaps

A record behind a gap must be sent on, because its predecessor may be at another node. Holding it would give one record a block to a client that spreads its requests.

- It follows all ready posts, a turn's worth at most, and gives up its room to them. Otherwise such records could keep out the very one that they wait for, or its pieces.
- A proposer asks for no record that does not follow from the others, and counts no room for one whose predecessor is not there.
- Its node stops sending it at the first block that comes an interval and half a second after any progress, and answers three blocks later. Proposers forget the offer within three. So a caller who is told of the gap, and then uses that number for other bytes, meets no conflict unless a proposer lies.
- A record is never assigned to one turn, which might come before its predecessor's. Pieces still are.

## What order costs

`TestAStreamKeepsUpWithUnorderedPosts` keeps a window of posts in flight, in the simulator: 10 validators in five regions, with TCP's slow start, one seed, and the start included. The rate is the window over the mean wait.

| Posts | Links, window | Unordered | Ordered |
|---|---|---|---|
| 2 kB, at three followers | 250 Mbit/s, 128 | 0.36 MB/s, p99 1.27 s | 0.34 MB/s, p99 1.59 s |
| 128 KiB, at one | 250 Mbit/s, 32 | 4.4 MB/s, p99 2.32 s | 3.5 MB/s, p99 2.32 s |
| 128 KiB, at three | 250 Mbit/s, 32 | 2.8 MB/s, p99 3.03 s | 3.5 MB/s, p99 2.31 s |
| 1 MiB, at one | 250 Mbit/s, 16 | 6.0 MB/s, p99 4.04 s | 6.9 MB/s, p99 3.42 s |
| 1 MiB, at one | 1 Gbit/s, 64 | 30 MB/s, p99 4.18 s | 23 MB/s, p99 5.19 s |

**The last row misses the target of 50 MB/s,** which needs a mean wait of 1.34 s. Unordered payloads wait 1.8 s at the median, so most of the gap is the way of pieces. A trace showed the rest. A gateway in us-east assigned 10 MB to a proposer in Singapore, of which half came in time. The others went to a turn three heights later, and 49 records whose pieces were committed waited for them. Assigning a far proposer only what its cold connection can bring might help both. That was not tried: here a proposer has one neighbour to fetch for it, and among 120 validators it has 23, so this run could mislead.

## What the simulator found

Of 400 seeds with racing appenders, none broke the log's order, and two failed. In one the test was wrong: see [the changed tests](changed-tests.md). In 402654247, at commit ae5c0bb9, a validator lost its disk three times and was sent the same plain rows each time, which went 0.6% over the bound on work. That bound has no term for it.

## Limits that remain

- A validator offers at most 64 waiting manifests to a turn, so more payloads in flight at one node gain little.
