# Backing up a running node

## The problem

A backup took five pasted scripts of 53 lines, `rsync`, and a stopped node or a snapshot of its disk. Over a dozen bugs in [the list](bugs/README.md) are about those scripts: they leaked a key, hid a failure, deleted only copies and revived a revoked token.

## A consistent copy of a store in use

A store refuses an index that ends before its catalog, and counts a missing segment as damage. The node commits, compacts and prunes while it is copied, which at 30 MB/s takes days. These options were weighed. Only the last was built, so none has figures to compare.

| Option | Why not |
|---|---|
| The node makes a checkpoint when asked | It needs a guarded route, and a second way for a stopped node. It cannot copy a node of the last release, which is when a backup is wanted most. A dead backup could hold up pruning until the disk is full |
| Leave the index out, and rebuild it | A restore then cannot be verified before the node has run, and the rebuild reads every header. Blocks without a certificate are only in the index |
| Copy the index's files until two passes agree | Under load a compaction ends sooner than its tables are copied |
| **Copy all, take a snapshot of the index, and copy what has changed** | Chosen. The node does nothing, and cannot be harmed |

The snapshot opens every table and reads the logs between two readings of Pebble's manifest. If those are equal, no file was replaced meanwhile. The slow part, copying the tables, comes afterwards from the open files.

The first pass matters beyond speed: it has the oldest segments, which the node may prune before the second pass reaches them. The second pass leaves out the catalog's later entries. Before it does, the copy is opened with the first pass's catalog. So an index that really has lost its end is reported, and not hidden by that cut.

A copy begins again if the node has restarted, or if it lacks a file. Damage that is still there at the next try is the store's own. Such a backup is finished, and exits with 5. To refuse it would leave a node with one unrepairable block without any backup.

## Which backup is the last good one

A backup of a replaced disk is newer and poorer. So nothing is ever removed, and each backup records which heights it holds. A restore takes the newest store unless that lacks more of an earlier one's blocks than it adds, and never goes back across an order. The same count decides whether a store that has survived can stand for the backup's.

An option to keep the last few was left out. In a cron job it would delete the only copies a few days after a disk was replaced.

## What is unchanged

A file is shared if its size and its time are those that were recorded. A time under 2 s old is not recorded, since the next write could get the same. No file is written once it has its name, so a shared one cannot be spoiled.

## What exit code 0 means

The backup can be restored, and lacks nothing that the node has or knows to be lost. Testers got a 0 without a blob (10306), without the keys (10309) and with a rotten shared file (12550). The options for the blobs were weighed, and not measured:

| Option | Verdict |
|---|---|
| Trust the node's record of damage | It is used, but misses all that the scrub has yet to reach, and a fault of the copy itself |
| Check each record's checksum while it is copied | It needs no second read. But the holes of unused staged blobs fail on purpose, and only the index tells which blocks a bad record costs |
| Run `barge verify` on each backup | It reads the whole window every time: 52 TB at Harbor's load |
| **Check the blocks of each file once, and its checksum in turn** | Chosen. The manifest says which files are proved, and when each was last read. A sixteenth of a window is about what a daily backup writes |

A file that may still have staged blobs of later blocks is not marked as proved.

A backup that lacks a key is made all the same, since an archive's blobs need it no less then. Its manifest names what is missing, so that a restore looks for just that in earlier backups. To merge all backups' homes would bring back erased keys and old settings.

A node that is filling gets a warning and exit code 0. Its backup has all that it has, and cron would otherwise take every new node for damaged. Any backup that has blocks which the new one lacks is named.

## Cold folders

A backup has their files in its `blobs/`, so it fits any disks. A cold folder that cannot be listed fails the backup. A restore shares the older segments out by the disks' free room, in new folders. It does not adopt a folder that has survived, since that may have later blobs under the same names. A segment that has moved is copied once more, as its time has changed.

## Tests

The power is cut before every write of a backup and of a restore, with none, some and all of the unsynced data kept. Every single operation also fails once. The store's own test lets the node commit, flush, compact, prune and restart between any two reads of the copy.
Of ten defects that were planted one at a time, such as a missing `fsync`, the tests caught seven at first, and nine once three tests were added. The tenth overlooks a restart, which the check of the copy's catalog then notices.

Four validators and a follower ran at an offered 20 MB/s with a retention of 10 s, on a crowded machine with their homes in memory, where the follower fell far behind. All 38 backups of one validator and the follower were restored and passed `barge verify`. The first had 444 MB, and took 1.4 s. Nothing was measured at the size of a real window, or on a real disk.
