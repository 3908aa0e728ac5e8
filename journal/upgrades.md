# Formats that can change without losing a chain

## The problem

No release could open its predecessor's data. `b930fe78` (store format 9) refuses a home of `6dca25a` (format 4), and five formats passed between them.
Three were caused by a change to the rule for a header's uptime: stored headers are checked against their parents, and are signed, so they cannot be rewritten.
New header fields had been flagged by top bits, of which few were left. The catalog's slots had one size, derived from the largest header, so any new field moved every entry.

## Headers

| Option | Result |
|---|---|
| A switch height in the settings | Every operator and client must be given it, and a wrong one stops a node. Rejected |
| A version in each header, and each version's rules kept | The headers of both releases have one layout and different uptime rules, so nothing in them says which applies. Accepting either rule proves no more than the certificate does |
| **A version in each header; old ones are checked by their links and certificates** | Chosen. No old rule is kept, and the current ones can change until a release |

An old header begins with the length of the chain id, so a new one begins with a zero byte. A fresh header must have the current version: otherwise a proposer could claim any uptime in an old one.
An old header with a polka was judged by a quorum of the old release, and may be locked, so it is prevoted. Versions only rise, which makes the switch visible in the chain.

Plain fields cost 34 bytes a header, or about 1 GB a year in the files of headers.

## Store format 9

| Option | Cost with a full window (estimated from the sizes in docs/storage.md) |
|---|---|
| Rename Pebble's comparer, as each format did before | The name is in every table, so the index is copied: 9 GB and more. The catalog's checksums cover it too: 14 GB |
| **Keep that name, and put the format in the label and the state** | One small file and one record. Measured: 2 ms |

The price is that `barge verify` of `b930fe78`, which does not read the label, calls a migrated index corrupt. It changes nothing, and that release's `node`, `prune` and `rewind` refuse the home by its label.

A file's size of slot is in its name. A preamble would be one place whose damage hides 1,024 entries. Files of the usual size keep their old names, so none is renamed.

## Store format 4

It has two traps. Its headers break the later rule for uptime after any restart, which checking by links avoids. And its index has the only copy of expired headers.

| Option | Result |
|---|---|
| Rewrite the catalog, drop the index and rebuild | In an earlier trial with 3,000 blocks the rebuild waited for ever for header 2047, which no node had any more. It works if the headers are exported first, but needs a reader for the old catalog |
| Keep the index in place, under its old name | That release has no label, so it would open the migrated store, call it corrupt and rebuild it to an empty chain. Rejected |
| **Copy the index under today's name, and write the catalog and the headers from it** | Chosen. 7 s and 133 MB of memory for 200,000 heights of six blobs, half of them expired: 0.5 s to check, 2 s to copy, 2.9 s for the catalog and 1.7 s for the headers |

The old catalog is deleted before the copy, once the whole index has been read, because it is usually the larger of the two. Until the label is written the old release can still use the store, and writes that catalog again.

## The charter apart from the genesis

`chain.Genesis` was at once the chain's identity, its validators and its limits. A review counted 279 uses of the set of validators in 29 packages, and 360 of the parameters.

| Option | Result |
|---|---|
| Look up the charter at every use | About 400 sites would need a height, and every argument about a start would have to cover two sets |
| **A replica holds one charter, and only what verifies history looks one up** | Chosen. `Certify`, `ValidateHeader`, `Receipt`, `Expired` and `VerifyLatest` stay on the genesis and look up by height. The rest was renamed by a script that goes by types |

A charter embeds its genesis, so that code which takes part needs one value. The genesis keeps its fields, because programs read them and its file must keep its hash.
The first charter is named by the genesis hash and not by a digest of its own, so charters can gain fields without voiding a header. A header keeps the hash of the validators too, since the API shows it. The succession costs 33 bytes a header.

## The test data

Package `oldhomes` has what the releases themselves wrote. The first recorder stopped the nodes when all four validators had locked, and in all four runs two of them had committed by then.
It now holds all links when three have locked, checks that nobody has committed, and tries again otherwise. An archive's spare file is left out, since it is a megabyte of noise.
The networks of `b8d36700` add a running proxy's archive and checkpoint, once with a signer and a rotation, and once with an order.
The data does not age, because the window is counted in uptime, and a gap of any length adds one interval.

## The proposers' lag stays 2

Dealing two heights ahead needs a lag of 3. Committed blocks would stay valid, since nothing checks their turns. With that lag the simulator's 2,000 seeds passed, and only the unit test that pins the lag failed.
But the order would change at the height that is under way at an upgrade. A validator checks the stream in its own signing record against that order, and stops if it fails (read, not run).
So the lag must depend on the version of the headers that it reads, and should be raised together with the work that needs it.
