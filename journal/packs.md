# A proxy packs its blobs

## The problem

The archive had one object for each blob. A year at 20 MB/s is 4.8 billion files, more than ext4 has inodes. Each start read all of them back, which would take 58 days at 1 Gbit/s. Both figures are extrapolated.
A fill cost a get and a put for each blob, and missed twice Harbor's load: 60 MB/s and 600 small blobs a second.

## How a blob is found

| Option | Requests for a blob, once its block is read | Against it |
|---|---|---|
| An index by commitment, in the store | Several | It must be merged, so it is rewritten. The store has no delete and no conditional put |
| An index on the proxy's disk | 1 | The bucket alone would no longer be the archive, and a new machine would first read every table |
| A table in each pack, and a folder for each segment | A list, a get for each pack, and 1 | Dozens of gets for one small blob |
| Locations only beside the headers | 1 | Headers can be fetched again at any age, and locations cannot |
| **A table in each pack, repeated in the part that has its blocks** | 1 | 40 bytes a blob, twice. No lookup without a height |

Only the last was built. A pack is named by the hash of its table, so a late put, a repeat or a second proxy writes the same bytes or another object. Packs come before parts, as blobs did.
A reader that the parts fail tries the old object of one blob, and then lists the segment's packs. A payload's piece is sought back through a retry window.

Two callers had no height:

- Nitro's declaration. A lookup through the headers would have let lying nodes hide one that is archived. That one blob also keeps an object of its own.
- The search for a copy after a rollback, which began only for a blob that the store had. Now any pointer can begin it. So one walk at a time serves all searches, and each remembers the heights that it has seen.

## When a pack is put

It is put when it is full, or when a save or a post needs it. So no post waits for a pack to fill, and a quiet namespace has one pack for each save with blobs.
One packer serves all workers and posts. A full pack has 1 MiB at first, doubles up to 8 MiB while puts take under 1.5 s, and halves when one takes over 4 s. A fixed 8 MiB would time out below 840 kB/s for each put.

A wrong guess: that a second put of a blob was as harmless as before. It now stays for good. A post of a payload stored its pieces again whenever the archive had any gap, so it now looks for them in the held blocks first.
Another: that a fill should stop when it cannot tell whether the store has a blob. An object whose gets time out was then never replaced, which `TestDamageIsSavedAlthoughNoBlockComes` showed.

## What a start reads

| Option | Against it |
|---|---|
| A cursor in `progress.json` | A backup carries it along, and it would vouch for what the backup lacks |
| List the packs at each start, and read none | It still reads all headers |
| **A file beside the checkpoint, tied to the store's stamp** | A proxy without a lasting folder checks everything at each start, as before |

The stamp changes every 10 s. The file is written just before, and names the old stamp and the new, so a kill between them costs nothing. It also says when the window was last checked, so restarts do not put that off.

## Figures

`go test -tags long ./test -run '^$' -bench ProxyFill -benchtime 1x -other-proxy OLD`, where the other binary is that of `d8943ae7`, just before this change.
The history has 100 blocks, each with 92 full blobs and 120 of 2 KiB: 1.23 GB. The time includes the proxy's start.
Node, proxy, relay and bucket shared three cores of a busy machine. The bucket is in memory and takes 100 ms. The relay adds 50 ms to each request, with no slow start. The runs alternated.

| | Before | After |
|---|---|---|
| MB/s | 41.9, 35.9, 43.1 | **69.5, 69.0, 74.1** |
| Small blobs a second, beside those | 409, 350, 421 | **678, 673, 723** |
| Objects | 21,228 to 21,233 | 184 to 185 |
| Requests | 43,924 to 50,101 | 378 to 707 |
| The proxy's CPU seconds | 38.4, 41.9, 36.5 | 14.5, 15.7, 14.2 |
| Its peak memory in MB | 148, 181, 138 | 204, 201, 195 |
| A restart after a kill: MB read; seconds until all is checked | 1,232; 10.9 to 16.1 | Under 0.04; 0.8 to 1.1 |

An earlier run, at idle priority beside other work and with the MD5 of each put computed twice, gave 57.2 MB/s and 16.9 CPU seconds. The two differences were not measured apart.

**Starved.** [Bug 8250](bugs/a-distant-bucket-let-blobs-expire.md) left a proxy slow on one core beside 16 busy loops. With `-fill-full 0 -fill-blocks 30 -bucket-delay 5ms` and the proxy pinned so, the earlier build filled 110 small blobs a second, in one run. It used 0.59 ms of CPU a blob, for 2.3 requests, and a seventeenth of a core allows no more.
This one filled 825 and 772, with 0.07 ms a blob. `b8d36700` cannot follow this chain and was not run, so why its puts were cheaper is still unknown.

**Releases.** The binary of `b8d36700` wrote 31 frames, and this one added four. After all had expired, the old binary served its own, gave 503 for the four, and reported their heights as gaps. This one then served all, and closed the gaps. The first archive is test data.

## What is left

- Rot in an expired pack waits for its turn. Each check of the window takes as many older heights, so a lap lasts up to half of the archive's age, and the checks read twice as much.
- A damaged pack stays beside its repair, unless the repair has the same blobs. A post that is saved while the archive is over 5 s behind may be stored twice.
- A lost pack costs up to 8 MiB of blobs, where a lost object cost one blob.
- A post's pack waits in one line with those of a fill.
- A proxy cannot fill from another, since it serves no node's routes. Two that name each other as archive nodes are still mended from their nodes. Their packs can be copied by hand. One whose name is taken needs another, with the same ending.
