# Retention

**The problem.** Blobs must go after 18 days while readers, syncing peers and crashes are all at work. Other chains
have pruned between a range check and the read, and crashed in mid-prune into a state that would not start.
The rules are in [docs/storage.md](../docs/storage.md#retention). The options below were weighed on paper, not built.

The rule for when a block expires has since changed: see [clocks.md](clocks.md).

## Expiry belongs to the commit

The pruner could move the bounds itself. Then `earliest` would lag the tip by however long the pruner slept, two
nodes at one height could disagree, and the pruner would need an fsync and the writer's lock.

Instead each commit works out `earliest` and `kept` from its own block time, and stores them in its own batch. That
takes a few header reads, by a search that widens in case a stall has ended and a whole window expires at once. Pruning is then only
unlinking files that nothing durable refers to. It has no steps between which a crash could matter.

## Which files can go

Bytes can be committed again much later, and a block's blobs can lie in several segments. Sharing old bytes would need a
count of references for each segment, and one small blob posted every day would pin a file for ever. So a later commit writes the bytes again, and
a block refers only to records written since the block before it. One number a block, its *floor*, then says which files are free.

Segments that end only by size would never be freed on a quiet chain, or with a short window. So they also end by block time.

With a 60 s window and 20,000 blocks of six tiny blobs, sampled every 4,000, the segments stayed between 10.4 and 11.5 KB. The index's
tables reached 14 MB, of which headers and hints account for about 12; the certificates alone would have been 107 MB.

## Reads that race the pruner

A lock would make the pruner wait for slow readers. Instead `kept` always moves before anything is deleted, and a
read that finds something missing looks at `kept` again before it says "damaged". Pebble shows a batch to readers before its fsync
returns, so certificates are deleted one commit after they are given up.

## Failed rounds

During a stall nothing expires, yet every round may stage more blobs. Dropping them each round would cost two fsyncs, and the next
proposer usually names the same blobs. So they are left until four blocks' worth are unwanted. In a test of 1,000
failed rounds with restarts, there are never more than three segments.

## Joining past the window

A node that cannot get expired blobs stores those heights as headers only, downward from a certified block, in the place where they will
stay. Readers stop at the tip, so one small batch, the rebase, makes them all visible. The store remembers which runs of headers
are linked, so the rebase reads a few headers and not millions, and after a crash the syncer fetches only what is missing, even if
the window's edge has moved on.

## What is kept for good

Headers and hints: 603 bytes a height with six blobs, measured over 1,555,200 heights. That is 19 GB a year, the
price of answering "expired" and never "unknown".
