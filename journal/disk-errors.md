# What does a node do when its disk says no?

2027-01-05. An independent review of `d4fbc82` found four faults. They have one cause: the node knew two kinds of failure,
"try again" for four error numbers and "give up" for everything else.

## Damage, or only a refusal?

The review shut down an ext4 volume under a follower and mounted it again. The node said that its index was corrupt and that
the store should be moved away, and `barge verify` then found that store sound. A truncated `OPTIONS` file and a newer format got
the same advice, which at full load discards 1.2 TB.

| Option | Verdict |
|---|---|
| Add `EIO` to the list of passing errors | The next error number is called damage again |
| Believe only the errors that Pebble marks as corruption | Read in Pebble's source, and not built: a table of the wrong size and a lost format marker are real damage without the mark |
| **No error number but "no such file" is ever damage** | Chosen (`884c58d`). What is left are bytes that were read and are wrong, and files that are gone |

Package `diskerr` names each kind of refusal and owns its advice. The rule depends on Pebble passing a failed read on, and not
taking it for a torn log. So `TestARefusedCallIsNeverDamage` fails each call of a verify, an open and a full read in turn, once
and for good, with three error numbers. Pebble has only words for an unknown format, which a test pins. It is shown `OPTIONS` as
empty, because the manifest holds the same facts under a checksum.

The same cause was in other places:

- **Staged blobs.** A failed read passed for the end of a segment, and a segment that then seemed empty was *deleted*. Copying staged blobs dropped those that could not be read.
- **Committed blobs.** One that could not be read was "damaged". It is still fetched and written again, which mends a bad sector, but `barge verify` counts it apart.
- **An unmounted disk** made every table "lost". A verdict of damage now needs the store's folder to be there.
- **The signing log** of a newer release was "damaged", and so was rewritten. It is now refused and left alone. For a log of another key the advice was to empty the data folder, store and all.
- **The witness** was ignored for good once it had a byte too many.
- **Evidence.** A line that a full disk had cut short spoiled the next one too. **Tokens.** A failed write left a file that passed for a damaged token.

The long runs missed all this because the simulator and the store's crash tests fail only writes, and because the test that damages every file
took any refusal to open for a right answer.

## A full disk

The documents said that lowering `storage.keep` frees room at the next start. But the bounds moved only with a commit, and merely opening Pebble writes a table.
The one test of a full disk enlarged it.

| Option | Verdict |
|---|---|
| Keep a ballast file, and delete it when the disk is full | Not built. It keeps the rule that the index gives a blob up before the file goes. But systemd restarts the node every 5 s with the old setting, and that or any other writer uses up the room before the operator comes |
| **Read the index without writing, and unlink first** | Chosen (`06b4b81`). It needs no free byte |

It is used only after an ordinary start has met a full disk, since it breaks that rule for a moment: [storage.md](../docs/storage.md#retention) says what that can cost.
Every start now applies the window, because a disk may have room for the index and none for the signing log or the first blob.
A validator on ext4 with no block free, started three times in vain and then with a lower `keep`, was voting again within a second.

A node prunes by its own tip. If nothing on the disk has expired by that, only a larger disk helps.

## Open files

With a limit of 4,096 files the API's 4,096 connections took them all, and the node exited when it next looked for an order to recover.
The tests ran with a far higher limit.

Package `files` (`98dfad9`) divides the limit: the store, the log and the members first, and strangers what is left. The admin port, which had no bound, has one now.
A budget cannot help when the whole machine runs out, so a second mechanism is needed. Making each caller handle the error would touch every read of the
protocol, and a store cannot undo half a write. Instead the file system waits for a descriptor, which to its users is a slow disk. Only a client's read of a blob
fails at once, with 503. A limit that is too low gets a warning and not a refusal to start, since the reserve is for the worst case: every peer being dialed at once, and every table open.

## Verifying a year

Each of a header's 18 hints was looked up in an index that is far larger than its cache. Now the hints and the headers are each read once, in order, and a keyed sum
of the hints is compared for each run of heights (`582d4d8`). Sorting the expected hints would have needed 9 GB. A run that disagrees gets the old check, so a stray hint is still harmless and damage
still has its height.

| Expired heights, six blobs each | Where | Before | After | Peak memory |
|---|---|---|---|---|
| 3,000,000, written by the store | memory | 656 a second | 82,000 a second | 51 MB |
| the same | a virtual disk, not cached | | 61,000 a second | 57 MB |
| 31,536,000, a year, 16 GB | memory | 308 a second | 93,000 a second: **340 s** | 63 MB |

`BenchmarkVerifyExpired` ran with two threads, on a machine with a load of over 100 on 32 cores. "Before" is a sample of 5,000 heights. The year was measured whole, but its tables were written
directly and ingested into four levels, because the store writes them far more slowly. At the disk's rate a year would take 520 s, which is an extrapolation. The chain had one validator, so its headers are 14 bytes shorter than with 120.
Blocks that are kept are checked as before, and take as long as reading their blobs.

A scan never reads a bloom filter, which every lookup needs, so each table gets a lookup as well. The first two versions of the test for this passed without those
lookups: Pebble had compacted their tables into a level that has no filters. One thing is no longer tried for an expired height: a filter or a table's own index that is wrong *under a good checksum*.
Hints and headers that are wrong in that way are found as before.
