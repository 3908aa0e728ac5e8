# Cold folders

## The problem

At 30 MB/s a node holds 47 TB, and all of it had to be on the disk that commits sync. Symbolic links to a second disk did not work: pruning removed only the links, and losing that disk stopped the node.

A slow disk must not reach a vote. Reading the code showed six ways in which it would have:

| Way | Now |
|---|---|
| Repairs and older blocks were written under the lock that commits need | The write returns what it wants done on a cold disk. That is done with no lock, and the write begins again |
| The replica made those writes itself, and filled in an archive's reserve | They wait in the writer of package `catchup`, whose queue holds back requests |
| An adoption read shelves under that lock | It reads first |
| The replica read a lost registry file from its block | Only the chore reads a cold one |
| A start lists the segments, and its survey asks for each one's size | Both go by markers on the fast disk |
| Any failed write stopped the node, and a missing file was damage | `ErrOffline`, which is neither |

The simulator fails a run in which a replica touches a cold path.

## Options

None of those that lost was built.

**Where is a segment?** *Trying each folder in turn* needs no state. But one hung disk would then hold up reads of the others, a start would have to list them all, and with one unmounted nothing could be called missing. *The index* can be lost, and its rebuild would need every disk. *A log of moves* needs a format, checksums and compaction.
We took an empty file for each cold segment, in a folder for each disk. It is atomic, takes no data block, and comes back from a listing if it is lost.

**Is the disk mounted?** A label file that is read after a failed open leaves a race with a remount. So the segments lie in a folder with a random name, and only a listing of that folder shows that one is missing. The node never makes that folder again, so it writes nothing under an empty mount point. A new store gets a new name, and never meets an earlier one's files.

**Fetched blocks.** *Writing them to the fast disk, and moving them later,* would have left the replica as it was. But a repair of a cold file would then be a second, partial file, which readers, rebuilds and backups would all have to merge. So a file has one home, and old blocks wait while no cold folder takes them. Otherwise a lost folder would be fetched onto the fast disk until that is full.
Blocks above the tip are commits, however old, and pass through the fast disk.

**A loss** is recorded in the index, block by block, before any marker goes. The first repair makes the file again, and its marker says nothing of the other blocks.

**Which disk?** Dealing single segments would turn the loss of one of four disks into 87,000 runs of heights, which the syncer copies at every step. So 64 in a row go to one disk.

**Wrong guesses.** One flag for a hung disk would have let slow reads abort the very fsync that slows them, again and again. So a late read stops only reads.
And the first pruning went through all cold files at each move, under a lock that appends share.

## Stamps

Testers found seven ways to lose or hide blobs, all because a folder was known by its name: an old copy had it, and so had the records in a copy of the home. And nothing that the chore did reached the device.

Each folder now has a stamp, with a serial number and the store's path and inode. The number rises before each new file, first there and then on the fast disk. Reading it past the cache each second is also the probe of the device.

| Option | Why not |
|---|---|
| Comparing only the lists of files | An old copy at the folder's own path looks like lost files. A copy from before a repair has every name |
| A lock on the folder | It does nothing while the original is stopped, and its descriptor would keep a failing disk from being unmounted |
| A random name of the home | `cp -a` copies it |
| The home's path or inode alone | A move and a snapshot change them. So they only say where to look whether the other store still exists |
| A checksum of each file in its marker | Repairs and shelves change files in place, and the headers already have every blob's hash |

No rule can tell every copy from a snapshot. So a wrong guess must cost nothing: a file that the store does not know is never deleted, and an adoption reads all such files for the blobs that are lacking.

## Figures

`BenchmarkColdFolders` commits 12 MB every 0.4 s to ext4 on a virtual disk. Its two cold folders are in memory, and each call to them takes 20 ms. It uses them in every other 10 s, at twice the moves and three times the reads of that load, so both kinds of commit meet the same machine. Each line is one run, on four shared cores.

| Window | Load on the 32 cores | Commits | Alone: p50; p99 | With cold folders | Moved; scrubbed |
|---|---|---|---|---|---|
| 150 blocks | 70 to 190 | 1,000 and 1,000 | 16.9; 193 ms | 17.7; 97 ms | 59; 90 MB/s |
| 60 blocks | 80 to 140 | 1,000 and 1,000 | 10.3; 51 ms | 11.4; 92 ms | 57; 91 MB/s |
| 600 blocks | 80 to 140 | 1,000 and 1,000 | 9.8; 53 ms | 11.7; 84 ms | 57; 90 MB/s |

**So a p99 within a tenth is not shown.** The last two ran together, on the same cores and in step, beside other work. Moves and the scrub compete with commits for the processor, which may be the whole cause: no commit waits for a cold call in `TestAHungColdDiskHoldsUpNoCommitAndNoOtherDisk`. It needs a run on a quiet machine.
A run with 1,500 blocks was stopped for lack of memory. No hard disk was measured.

The scrub's read of a block took 28 to 35 ms of CPU in the last two, which is about a quarter of a core at 90 MB/s. Segments on the fast disk came to 1.2 to 1.3 times the bytes of the hot blocks, which were only 300 MB.

**The fast disk on day 18** is extrapolated: 108 GB for the newest hour, 360 GB for 840 million blobs at 430 bytes in the index and the catalog, and 90 GB for two copies of 3.9 million certificates. That is about 0.6 TB.

Of 600 fresh seeds with cold folders, 301991426 exceeded the bound on work by 1.2%, with shards and stripes as in bug 1065. It was not traced.

## Limits

- If the catalog's newest files and the index are lost while a cold disk is away, the node starts only once that is mounted or declared lost.
- A path that is an empty mount point when it first enters `storage.cold` looks like any other folder.
