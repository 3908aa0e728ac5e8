# Version 3

2027-01-10

## The problem

Bugs [5012](bugs/a-rebooted-or-new-node-serves-expired-blobs.md) and [6106](bugs/a-mistyped-commitment-is-called-expired.md) need something new in headers. So do ordered namespaces and rows that can be checked in slices, which come later.
Each new version costs every chain a charter, and every verifying program an upgrade. So the header is fixed once for all four.

Deployed contracts set the limits. They read a blob's leaf, the rows' trees, the attested claim, and a header's bytes through `parent`. If one of those changed, a Nitro rollup would skip true batches.

## The header

Version 3 only adds 74 bytes to the end:

    tails 32 | outlived u64 | positions 32 | count u16 | shard roots, 32 each

| Field | For | Rule |
|---|---|---|
| `tails` | 6106 | The SHA-256 of the last 12 bytes of each committed blob's commitment |
| `outlived` | 5012 | At most the parent's height, and otherwise unchecked |
| `positions` | Ordered namespaces | Zero, until they come |
| shard roots | Slices of rows | None, until they come. The encoding allows none, or one for each row |

The reserved fields are hashed, decoded and shown in JSON already, so a client that verifies headers need not change when they are used. A shard root is not part of `RowRef`, which keeps one encoding in every version.

A genesis has a `version`, which is absent for 1 and then adds nothing to its hash. `barge init`, `devnet` and `genesis` write 3.

## Whole commitments

| Option | Result |
|---|---|
| Traces of 44 bytes | Not built. `chain.Trace` is exported as 32 bytes, `/traces` is documented so, and proxies' archives store them. All three would need two forms |
| 32 bytes that are divided otherwise | Not built. A whole commitment leaves no room for the namespace |
| One hash over the traces and the tails | Not built. A reader of `/traces` could no longer check them |
| **A second hash, over the tails** | Built. It costs 32 bytes a header, and only the store and sync know of it |

## A quorum's word on ages

| Option | Result |
|---|---|
| In the heads that validators sign for a read index | Not built. It changes the signer and the testimony, and a follower would have to ask just for this |
| A height in the header that voters check | Not built. An honest proposer that knows more than a third which has rebooted would lose its round, just after an outage |
| **Each proposer's own height, unchecked** | Built. A seal already proves who said it, every node has the headers, and no round depends on it |

A node counts the words of one charter, and takes the highest height that a quorum has passed. Every validator proposes once in a lap, whatever its power, so the count is complete after about one.

## Records and pieces, as first planned

[What was built](ordered-namespaces.md) keeps the leaf as here, and differs in the rest.

A record has an epoch and a number, and a piece has a mark. None may enter the leaf, which stays the namespace, the commitment, the size and the manifest's mark.

- **The epoch and the number are in the signed post.** A row's `posts` hash covers that, so the header commits to both, and validators judge them with the rows. An opening is a post that has a nonce and the epoch that it replaces.
- **The number and the mark are also in `BlobRef`, outside the leaf.** Equal bytes under two numbers are then two references, so the rule against repeats, the pool and the receipts tell them apart with no special case. `BlobRef.leaf` must then stop using `BlobRef.Append`.
- **A header must cover what the leaf does not,** since `Brief.Complete` checks references only against the roots and the summaries. So `positions` becomes the root of a tree with one entry for each ordered namespace: its name, epoch and last number, and the marks of its blobs in this block.
  Records are consecutive, so that entry and the namespace's section give each record's number. A namespace that is not ordered needs no mark.
- `Anchor` gains `Positions` then, so that a block without records carries its parent's forward.

## Old peers

The wire protocol no longer follows from the last: this release calls it `/barge/10`, and leaves out 9, which the release before would take for its successor. So each side refuses the other. An old node can only print its own words, which tell it to upgrade. The new one logs the release to install.

## Old clients

The programs of b8d36700 were run against a chain that it had started, and that this release took over.

| Program | At version 1 | At version 3 |
|---|---|---|
| `barge get`, by commitment | Works | Works, since it needs no header |
| `barge post` with a key | Not run | Sends nothing, and names the release |
| `barge proxy` | Saves and serves a frame | Answers a put with 504, and its log names the release |
| `barge post` without a key | Works | Saves the blob, and exits with 5 **without naming the release** |

That last one drops the error of a testimony that it cannot verify, so no answer to that request can make it speak. A node could refuse the post itself, but only by guessing the client from headers that the manual offers to every program. That was not built.

## In the simulator

A version in the genesis changes its hash, and so the proposers' lots. Had existing seeds moved to version 3, none that once failed would replay its situation. So seeds with the bit 2²⁸ play version 3, and of those with charters six in ten go there from 1 or 2.
The first run failed on one of them: the scenario raised the version in a proposal without the operator's signature, which may rightly change only the operator.
The next 500 seeds found [bug 8200](bugs/a-proposer-fetched-and-dropped-the-same-blobs.md), which has nothing to do with versions.
