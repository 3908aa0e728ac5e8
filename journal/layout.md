# Splitting the replica

2027-01-05

The layers still stand. The parts of `posts` and `blobs`, and the counts below, are from before [the way of a post was replaced](way-of-a-post.md).

**The problem.** The validator embedded the replica, so the protocol was one object of 44 fields and 152 methods, and
its 21 files formed one cycle of calls. An independent review counted the cost: the current height was used in 16 files, the
syncer in 10, and two files outside the pool wrote a post's attempts. No rule could be read, tested or searched by itself.
The durations were in five packages, and nothing said how they must relate.

## What was chosen

Each part is a type with private fields, in a package that imports only from those below it
([the picture](../docs/architecture.md#the-parts-of-a-node)). The split is 8dc17fd.

| | Before | After |
|---|---|---|
| The replica | 44 fields and 152 methods, with the validator | 11 fields and 24 methods; its package has 651 lines |
| The validator | embedded the replica | 14 fields and 19 methods, over six smaller types |
| A follower | one of two roles behind an interface of 14 methods | a replica whose validator is nil |
| Durations | in five packages | in `timing`, with 30 relations tested |
| The lag of 8 | declared three times | `timing.MaxLag` |

Only this layout was built. These were the choices within it:

- **One `host.Env` for all parts**, in place of six arguments to each constructor. It has the host, the genesis, the store, the alarm and the
  first failure of the disk, and no state of the protocol. The price is that any part can reach the store.
- **One alarm**, in place of an `Advance(now) (wake)` for each part. Waits are conditions deep inside rules, and each would have had to hand
  a time back up through its callers. The names now show the side effect: `DueOrWake`, `WakeAt`.
- **A function or a small interface where a lower part needs a higher one**: which blobs a validator needs, whether a validator's votes are
  on time, whether the queue has room, and a node's lineage.
- **The `replica` package names the events and errors again**, so that the node and the simulator need no other package of the protocol to run one.

## How we know that nothing changed

The simulator can write a trace of a run: every message delivered, every event and every fault, each with its time to the microsecond.
A throwaway test called `sim.Run` for the seeds 1 to 2,000 with a SHA-256 as the trace's writer, and printed each hash and whether the run passed.
It was built at 903635e and again with only the split on top of that, and the two lists were the same: 2,000 different hashes, all of runs that passed. One
random number drawn out of turn, or one message sent in another order, would have changed a trace from there on.
The traces do not cover log lines, or the text of the status in a run that passes.

Ten of the 26 planted bugs were in code that moved, and were made again there.

`catchup.Syncer` followed later. It had 25 fields and 46 methods, and gave its requests and held replies to `pipeline`, the conditions for skipping
expired blocks to `rebase`, its time to `alarm`, and a peer's standing to `peer`. The traces of seeds 1 to 150 were the same before and after, byte for byte.
The test of sizes in `internal/lint` now has no exceptions.

## What is left

- **One question still changes something.** `Inventory.Gather` moves the blobs that it finds into the cache. When it does so is part of the behaviour, so a change belongs with new traces.
- **The parts of `validator` share a package**, so between them only convention keeps fields private.
- **Two relations that one would expect do not hold**, and the values were left as they were:
  - `SyncHedge` (300 ms) is less than two crossings of the world (340 ms), so a request to the farthest peer is always sent to a second one too.
  - `PartGrace` (150 ms) is less than one crossing (170 ms), so a blob that sets out with its part from further away may be pulled while it is on its way.
