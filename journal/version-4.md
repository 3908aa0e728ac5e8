# Version 4, and a number for the wire

2027-01-10

## The problem

`5fd37a32` was released with version 3, `/barge/10` and `barge.store.10`. The work after it kept all three names, on the belief that they were unreleased. It added nine kinds of message, marked references, positions, another encoding of the registry, debts in the store's state, and cold folders.

So the two took each other for the same ([10303](bugs/a-rolling-upgrade-got-followers-banned.md), [10304](bugs/an-ordered-namespace-stopped-older-nodes.md)). No test noticed: none compared a format with its name, and the newest homes in the test data were those of `b8d36700`.

## The wire

| Option | Result |
|---|---|
| Raise the chain's version, from which the wire's name followed | Gives `/barge/11`, which `5fd37a32` accepts as its neighbour. The bans go on |
| Send new kinds only to peers that announce them | Not built. An old follower is fed only by the trees, which were deleted, so every node would need both ways |
| **A number of its own, 12** | Built. The two refuse each other at the knock, before any frame |

A release still accepts the number after its own, so the next upgrade can roll.

## The chain

Version 4 has the header of version 3, and allows what that must not have: ordered namespaces in a registry, marks, and positions that are not zero. The wire's number alone would not do, since clients and proxies make no handshake.

It also lets an era's first block add a whole stall to `elapsed`, so that [no signature of a given-up branch is valid again](bugs/a-rollback-makes-ended-signatures-valid-again.md). And [blocks without blobs pause no expiry](bugs/empty-blocks-fill-the-disks-in-a-pause.md), whatever their dates.

A header does not show the marks of the blobs that it skips, nor those of its rows' posts. So the rule for headers was not enough: a proposer could have had a row committed under version 3 that `5fd37a32` cannot decode. Validators now check the rows too.

The verifier that was deployed before version 3 accepts version 4's blobs and records, and traces its headers.

## What is stored

| What | Changed since `5fd37a32` | What that release does with it |
|---|---|---|
| A store | Yes. The label is the first write, and the index's state has the name too | Refuses it, also if the label is lost. No byte of the home changed |
| A signer's home | Only by the headers in its record | Goes on under version 3. Under 4 it refuses the record, and changes nothing |
| A checkpoint | Only by the charters in it | Reads it under version 3. Under 4 it names the release |
| A proxy's archive | Yes: packs | See below |

**A full disk nearly got past the label.** The new label is a new file, so it fails there. The start then makes room by moving segments to a cold folder, which the old release would have taken for lost. Now the label is overwritten in place first, and if that fails too, nothing moves.

**An archive has no label that `5fd37a32` reads.** It takes a progress that it cannot parse for damage, and starts anew. A new root would hide the packs just as well, and split every archive in two. So an old proxy still runs on a new archive until version 4, when its checkpoint stops it. It deleted nothing, and rewrote only the progress and the stamp. It served all 114 frames that the nodes still had. For six that had expired it gave 503 and reported a gap, and the new proxy then served them again.

## The pins

`internal/lint/testdata` has a file for each name: every field of every message, digests of the chain's encodings, and digests of a small store's files and keys. A draft can be renewed by a flag, and a released pin cannot. The pin of version 3 also passes when its test is built against `5fd37a32`.

They do not cover cold folders' records, the signing log or a proxy's packs. The recorded homes guard those only against a new release that misreads old data.

## On the real programs

Each network had four validators, one of them with a signer, two followers and a proxy with an archive. Four writers posted blobs, payloads and frames throughout. Two nodes were killed and the rest stopped under that load, and all started with the new program. Then came the new proxy, the downgrades above, and the charter for version 4. One run each, on one machine.

| From | Blobs, payloads, frames | Of those, saved by the old release | From the stop until all were ready | Wrong or missing | Bans |
|---|---|---|---|---|---|
| `5fd37a32` | 344, 151, 155 | 185 | 2.0 s | 0 | 0 |
| `b8d36700` | 322, 147, 151 | 162 | 1.9 s | 0 | 0 |

Both were run again after the first changes for speed, with 607 and 621 posts, and again nothing was wrong or missing and nobody was banned.

At the end every node gave every byte, receipt and pointer, and the proxy gave every frame with all nodes stopped. `barge verify` passed on each home. The old proxy took frames through the new nodes before the charter. An ordered namespace was refused before it, and registered after.

## Cost

- **The upgrade stops all nodes once more.** That breaks promise G2, and the changelog of `5fd37a32`, which said that later upgrades would roll.
- There is no way back once a node has started.
- A chain of `5fd37a32` needs a charter with five sixths of the power before it can order a namespace. Its clients and proxies must be upgraded first.
- The test data grow by 2.8 MB.
