# The store at 30 MB/s

2027-01-08

## The problem

The store was made for six blobs a block. Read against blocks of 4,096, and profiled at 240:

- Every read, receipt and check for a repeat decoded a whole header. With rows that also rebuilt the roots: 9 to 11% of a validator's CPU.
- Each blob was looked up in the index twice before a prevote, at about 77 µs each.
- Headers stayed whole for good, twice: at 2,048 blobs a second, 9 TB a year with their hints.
- A slot of the catalog had 89 bytes for each of `max_blobs`, so an empty block cost 365 KB, and the size hung on the first charter.
- Each blob was a write of its own, through the page cache. A model had put buffered writes at 1.5 to 3 ns a byte, and direct ones of 4 MiB at 0.11.
- The deciding goroutine waited for each commit.

## Options

**What is a record?** *A row* would have made the row the store's one unit, with its references read from the segment. But a committed block has neither its skipped blobs nor its posts, so a synced node could not write the record that a live one does. Damage to a segment would also have taken the references, which repairs and shares need.
*A blob*, as before, with the row's table as one more record, keeps repair, spare copies and the search by content as they are, and format 9's segments need no second reader. A row is still one write and one run in the layout. We took that. It costs 8 bytes a blob.

**What stays for good?** The commitment alone cannot answer for a namespace. 20 bytes of it and 12 of the namespace's hash can, and all three hints follow from them. One bit is the manifest's mark, or a node that has jumped would judge repeats differently.
A first guess was that the trace was enough for any lookup. It is not: anybody can ask for a commitment with its last byte changed, and would have got another blob. So a lookup compares the reference while the block is held. For an expired block such a near miss gets 410.

**The catalog.** Slots that are widened when an entry does not fit rewrite a whole file inside a commit, up to 200 MB. A second file for the rest costs a third fsync. A log without slots needs a scan to find an entry, and lets one bad length hide the others.
A slot of 256 bytes that points into its own file's tail has none of these costs, and it reads format 9's wider slots with the same code. Widening is deleted. The price is 256 KiB a file, and that one bad sector now takes 16 entries where it took one to three.
To write an entry again had been harmless, since the bytes were the same. With a new tail it could tear, so an entry of the same size takes the old one's place.

**References after a rebuild.** With only briefs and traces in `headers/`, a block whose entry and index were both lost had blobs on disk that nothing could name. `TestOlderBlocksOutliveTheIndex` showed it for a block that was filled in.
So whole headers have a second file for as long as their blocks, and a shelf has each block's references before its blobs. One case is left: a block of the last, unfinished file that no peer holds any more. That takes a retention under 1,024 blocks, on a node that keeps more, and both losses.

**Repeats.** The retry window is an hour: 1.9 million blobs at 530 a second. A map would take 100 MB. Bloom filters with all bits in one word take 6 MB, and a hit goes on to the index, so no answer rests on them.

**Hints after the commit,** from a list in memory, would have taken 2 µs a blob out of the commit. Every reader would then have had two sources. At 200 blobs a block that is 0.4 ms, so it was not built.

**The commit on a worker.** While it runs, the replica reads and relays, and neither decides nor fetches. So nothing acts on a store whose tip is ahead of the replica's. Small blocks stay in place: they cost two fsyncs either way.

## What each change gains

Four cores of a busy EPYC VM, ext4 on a virtual disk. `go test -bench 'Rows|ManyBlobs' ./internal/storage/store`. Each is one run.

| Change | Before | After |
|---|---|---|
| Direct writes, rows of 2 MiB with an fsync each | 1.04 ns of CPU a byte, 642 MB/s | 0.49 ns, 837 MB/s |
| The filters: a new blob is judged, among 20 million | two lookups of about 77 µs | 1.1 µs; 5.8 at the p99 |
| A read of one blob, in blocks of 2,000 | a whole header, at 3 µs a blob | 83 µs; a path 89 µs |
| The commit on a worker: what the deciding goroutine waited for | 2.2 ms for 128 full blobs, 19 ms for 4,096 of 2 KiB | a worker waits |
| Entries decoded on all cores, and stored headers read without hashing: a rebuild | 6.9 µs a blob, with 2 million | 3.7 µs, with 20 million |
| The slot and tail: an empty block at `max_blobs` 4,096 | 365 KB of the file | its entry |

With 20 million blobs of 16 bytes the store opens in 0.8 s, fills its filters in 1.6 s, surveys in 0.03 s, verifies in 42 s and rebuilds in 74 s. It takes 268 bytes a blob without posts, and the run peaked at 880 MB.
With a signed post each, blobs of 2 KiB take 1.21 times their size, and full ones 1.004.

A commit of one full blob writes 22.6 KB beside the blob, against 22.4 before. So the store is not why a validator at six blobs a block writes 25 KB a block more than `b930fe78`. The second copy of the signing log is synced 2.5 times a block, which explains about 10 KB. The rest was not traced.

A row of 128 blobs of 2 KiB is under 1 MiB, and is written buffered. Its cost is the fsync and the maps.

The tests of power cuts took 42 GB. They kept every cut's disk until they ended, and each cleanup kept a closed store with its disk. They now take 1.8 GB for the same cuts.

## What is left

- Nearly half of a commit's time for small blobs is hashing references: roots, traces and sections take 3 µs a blob each time a header is decoded or validated.
- Failed rounds and skipped blobs stayed in their segments, so liars could push a disk past 1.25 times what is committed. [A commit now frees them](cpu-by-the-byte.md#promises-that-rows-had-weakened).
- Older blocks and repairs are still written by the deciding goroutine, and so are the wanted rows after more than four failed rounds.
