# A stream is anchored to a block

## The problem

Models that tested the streams of records found five ways in which one skipped records or could not resume: bugs 11102, 10411, 10702, 10703 and 10412. In four of them the stream knew a height and no block, or had checked its block at another moment than the one at which it read on.

## The design

A listener's **place** has an anchor and, in a stream by height, the last block passed. The id is the place as text, so any node or proxy can go on from it.

| The stream | Its anchor before the first event |
|---|---|
| From now | The latest block |
| From a number above 1 that is not saved yet | The block as of which it is not saved, which has all earlier records |
| From a height, or from a saved record | None, since the URL leads to the same place again |

Each event becomes the anchor. If the anchor is given up, the stream ends with `stale`. If only the passed block is, the stream goes back to its anchor, and the listener notices nothing.

A stream reads the host's era, checks its place, and sends for as long as the era is the same. So the check and the events are of one branch, whenever the order comes. Nodes and proxies share this code.

## Options that were not taken

These were judged by reasoning, and not built.

| Option | Why not |
|---|---|
| Compare the first block's parent with the last id | A stream by number jumps to its record, so there is no parent to compare. And on a shorter branch the first block may be hours away |
| One id that moves with each keepalive | Every rollback would end every stream, also one whose records were all kept. A browser gives up for good at 409 |
| Check the anchor at each keepalive | A proxy would ask a quorum for each listener every 10 s, and events between two checks could still be of the wrong branch |
| Send an id at the start of `/v1/events` too | That route is released, and its listeners may expect data after each id. Its first event comes with the next block. A listener that must miss none gives `from` |
