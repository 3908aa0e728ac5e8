# The store

**The problem.** 66 GB of blobs a day, each written at most 1.2 times, on a node that must start in 2 s and
stay under 80 MB however long the chain is. [docs/storage.md](../docs/storage.md) has the formats.

All figures are from the benchmarks in `internal/storage/store`, on a 32-core VM that other work kept busy, with
`GOMAXPROCS=4`, 81 signatures a certificate and six blobs a block. Where there are two, the first was taken
before the tuning below, and the second after it, with the machine's load average near 100.

## Blobs in files, the rest in Pebble

An LSM tree writes a value to its log and then again at each level. Our own index writes each of its bytes 11
times on a long chain, which rules out putting blobs there; we did not try it.

| | |
|---|---|
| Written to disk per blob byte, 2,000 full blocks | 1.04 |
| The index's writes at height 1,555,200, over 10,000 commits with expiry | 66 KB a height, or 0.08 per byte of a full block |
| Commit of staged blobs, p50 and p99 | 0.3 and 1.5 ms; 0.5 and 3.7 ms |
| Batches of 16 full blocks, with hashing, against a plain file | 559 against 591 blocks/s; 621 against 786 |
| 50,000 small blocks in batches of 250 | 25,100 blocks/s; 14,700 |
| Reading a full blob, checked | 155 µs; 200 µs |
| Opening 1,555,200 heights after `kill -9`, under load | 147 ms; 175 and 242 ms with the files dropped from the page cache |
| A read by hash there, p99, in the same three runs | 1.9, 3.1 and 2.2 ms |
| Peak resident memory in those runs | 35 MB |

The page cache was dropped in the VM only; its host may still have had the bytes.

A read opens its segment by name and closes it again. A cache of open files was planned, and not built: hashing
is most of a read, and such a cache needs reference counts, holds on to pruned files, and hides a deleted segment from the scrub.

## Hints, not an index of record

The lookup by hash is kept for good, so its size matters. It holds 8 bytes of the hash and a height, and every
lookup confirms it in the header, which it needs anyway. That is 22 bytes a key on disk, less than a commitment.
It also makes a wrong or early entry harmless, so headers can be stored before a rebase with nothing to undo.

## Tuning Pebble

45 s of batches of 200 small blocks, then 2,000 lookups of a post that does not exist, as consensus makes for every post. One run each, side by side:

| First level | Filters | A table for each kind of key | Heights | Written a height | Tables | Lookup p50, p99 |
|---|---|---|---|---|---|---|
| 64 MB (default) | all levels | no | 237,200 | 26 KB | 731 | 13, 455 µs |
| 4 MB | all levels | no | 264,000 | 30 KB | 148 | 37, 581 µs |
| **4 MB** | **level 0** | **no** | 270,200 | 30 KB | 105 | 24, 147 µs |
| 4 MB | level 0 | yes | 266,200 | 23 KB | 817 | 26, 163 µs |
| 8 MB, 2 MB memtables | level 0 | yes | 278,000 | 19 KB | 2,600 | 37, 253 µs |

- **A wrong guess:** that bloom filters everywhere would help. Pebble reads a table's filter whole, and with a 6 MB cache that costs more than the two small blocks it saves.
- With the default first level, loading a long chain had slowed to 0.5 GB a minute when we stopped it halfway, at 2,752 files. With 4 MB, all 1,555,200 heights (8.9 GB) took under six minutes, and 360 files. A lookup there takes 43 µs, p99 341 µs.
- Separate tables for certificates save writes that we can afford, and multiply the files. We left them out.

## Pebble must not see a failed write

Pebble answers a failed write to its log or manifest by exiting or panicking, sometimes on a goroutine of its own
and with locks held, and retries a failed flush for ever. Recovering from the panic could not cover the
background. So Pebble gets a file system with a fuse: the first failure is recorded, and every later change is
dropped but reported as done. To the disk that is a power cut, which Pebble is built to survive, and the store
asks the fuse before it calls anything durable. The store also does its own waiting for compactions, since
Pebble's would never end once they fail.

## Pebble can lose batches silently

It takes some damage to its log or manifest for a torn write, and opens without the batches concerned. For us that is a
false "not found". Three small things catch a loss at the start, in the middle and at the end: a first record that
stays for good, a state record that each batch deletes and replaces, and a witness file. We first had only the last two; see [bugs.md](bugs.md).

## How it is tested

A workload of every kind of write is checked against a model after a power cut before each write, and after a failure of
each write (about 670). The long run has 16 workloads, and flips a bit in every byte of every file of a small store.

We also planted six bugs: three skipped syncs of segments, an unsynced batch, a floor too high, and an ignored witness. The tests
caught five. They missed a skipped sync before an unlink, because Pebble's in-memory disk always undoes an unsynced unlink, and
a real one need not. The power-cut test now has that case too, and catches it.
