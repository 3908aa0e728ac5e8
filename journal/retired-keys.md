# Believing blocks whose signers have retired

**Problem.** A certificate was the whole proof of a block, so the keys of every charter had to stay honest for as long as anybody read its heights. A review showed two wrong answers, bugs
[761](bugs/a-checkpoint-does-not-show-that-its-charter-began.md) and [762](bugs/a-retired-quorum-can-rewrite-its-own-blocks.md). Reading the sync showed a third case: a node with a checkpoint committed any certified block that followed its tip.

**Rule.** Once a commit of a later charter is known, a block of an earlier one counts only as an ancestor of a block of the charter in force.
The last block of the old charter does not retire it, although the next height is the new charter's: until that has a block there is nothing to begin a path at.

**Options for the proof.** Only the last was built. The sizes are calculated.

| Option | Bytes in each header | Proof | Why not |
|---|---|---|---|
| Parents only | 0 | Every header between, 63 million for a year of two blocks a second | Too slow |
| The present validators vouch for an old header | 0 | A round trip to a quorum for each run | Needs a quorum, so no stale read and no proxy's archive works in a stall. Anybody could make all validators read old headers |
| A Merkle frontier | 32 for each set bit of the height, about 400 | 26 hashes | Doubles what is kept for good, and nodes must store inner nodes |
| Its root alone, or one skip link to `height & (height - 1)` | 32 | 26 hashes, or up to 350 headers | Does not follow from the parent, so building and validating a header would read the store |
| Links to the last multiples of 16, 256, … | 192 | Up to 100 headers | Three times the bytes, to shorten a path that a client fetches once |
| **Links to the last multiples of 128 and 65,536** | 64 | Up to 638 headers, and 960 for each year. After that up to 127 | |

**Client.** Blocks from before an order were already proved by ancestry, with a bisection for the first block of the era and then every header. Both cases now share one path, and the bisection is gone.
A client keeps the hashes on its paths, so a scan makes one request for 128 heights. It forgets them when a later charter or era begins, since it may have been misled before it knew. A block of the charter in force takes no request.
It also no longer sets its calendar by a block of retired keys, which could have dated one far ahead.

**Proxy.** Its archive has every header, so it follows the same path through its own objects, and still serves old heights with every node down.

**Node.** It uses no landmarks, since it needs every header anyway. It fetches the headers from a commit of the charter in force down to its tip, as it does after an order, and then takes only blocks that match them.
So it gets those headers twice, and a node that is a few blocks behind at a boundary pays one more round trip.

**Headers of version 0** name only their parents. After a migrated chain's first change of the charter, a client that reads a block from before the migration fetches every header from the migration down to it, once for each process and charter.

**What it does not cover.** Whoever does not know that the later charter has begun, and hears no honest node. `client.Block.Verify` has no node to ask, and checks the certificate alone.

## Where a client keeps its charters

In one file, replaced whole, which exists only once the chain has a second charter. A writer first reads it again, so that a process which knows less does not undo another's.

| Place for the commands | Verdict |
|---|---|
| The folder `charters/` beside the genesis, which they already read | A node reads it too. One command run by root in a node's home would leave files that the node cannot read. Its code also needs Pebble's file system, which package `client` must not import |
| The user's configuration folder | A service often has none, and it does not travel with the genesis |
| **A file beside the genesis, named by its hash** | Chosen. A new test network in the same folder gets another |

A damaged file is an error, since going on without it would silently trust retired keys again. A failed write is a warning, since no answer of that run depends on it.
Package `client` writes no file unless it is given a path.

## When a key is erased

A node erases a retired key only once it has caught up, and its own last block names the charter that retired the key. It waits for any earlier, longer window too, and while it is being added again with that key.
A removed validator that never rotated makes its next key as soon as it has left, and uses that from its first start after the erasure.

A home needs no `node.key` once `keys/` has its network key. If it lacks the charter that names that key, it fetches it from its contacts, for which a node with a signer does need `node.key`.
