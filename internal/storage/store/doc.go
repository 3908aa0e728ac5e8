// Package store keeps a node's committed blocks on disk.
//
// Blobs are written once, into append-only segment files, and pruned by
// unlinking whole files. Headers, certificates and lookup hints live in Pebble,
// the index. A block is committed by one synced batch in the index, written
// after its blobs are durable. Readers look no further than [Store.Bounds],
// which moves only after that, so they never see what a crash could take back.
//
// A catalog beside the segments repeats what the index says of each block that
// is held, so that a lost or damaged index can be rebuilt. It is written after
// the index, from which a start completes it. On a slow disk, all blocks that
// arrive during one commit share the next.
//
// This package commits, reads and prunes, and has all the locks. [Store.Commit] is the way forward, and [Store.Put]
// the one write below the tip. The packages in internal/ each import only those above them in this list:
//
//	folder     errors, and the fuse that the first failed write blows
//	cold       the folders on slower disks, and moves to them
//	segfile    segments
//	indexdb    the index
//	ledger     the committed blocks, as the index has them
//	catfile    the catalog
//	hdrfile    the files of headers
//	labelfile  the label and the tally
//	parts      all of those, for one store
//	salvage    rebuilding the index, and saving what no index describes
//	migration  earlier formats
//
// # Files
//
//	blobs/0000000001.seg      segments
//	blobs/0000000000-256.cat  the catalog
//	blobs/0000000000.old      shelves, for blocks that were fetched out of order
//	blobs/cold/               which segments and shelves lie in which cold folder; see package cold
//	blobs/damaged             a second copy of the record of the blocks that await a repair; see damage.go
//	blobs/expired             a block up to which the segments hold none, for a keeper that loses its catalog
//	blobs/unclaimed/*.seg     segments that a rebuild found long after the catalog's last entry
//	blobs/unclaimed/*.unread  segments after that entry which it could not read in full
//	charters/                 the charters by which the blocks are checked, and the open proposals; package charterdir keeps it
//	documents/HASH            each registry, which is durable before its block and is never removed
//	headers/0000000000.hdr    a second copy of every brief header and trace
//	headers/0000000000.refs   the same heights' whole headers, while their blocks are held
//	index/                    Pebble; indexdb/format.go lists its keys
//	label                     the format, the chain and the retention; see labelfile
//	positions/HEIGHT-HASH     the ordered namespaces' positions at some heights of the window; see positions.go
//	reserve/FIRST-LAST-HASH   blocks above the tip that an archive expects to skip, and again as .twin
//	run, blobs/run            a random name of the last start; see parts/volumes.go
//	spare, tally/             room, and empty files, with which a full disk records a shorter retention
//	unclaimed/HASH.tar        blobs that a rebuild found after the catalog's last entry; see salvage
//	unclaimed/index.damaged   a discarded index that may have more than the catalog had
//	witness                   the index's sequence number, which shows when that has lost its last batches
//
// Numbers are big-endian. A segment is a run of records:
//
//	size u32 | first 4 bytes of the body's SHA-256 | body
//
// The body is a blob or, if the top bit of the size is set, a row's reference and table. A commit ends the segment once it has
// passed 128 MiB or is older than the grace, and so does a restart. Two blocks never share a record. On Linux, a commit frees the pages
// of the staged blobs that it does not use. Each such run becomes one record with a false checksum, whose body is a hole.
//
// File n of the catalog begins with a slot of 256 bytes for each height from 1024n to 1024n+1023. What does not fit
// its slot continues after the last one, at the offset with which the slot ends. An entry is
//
//	CRC-32C u32 | earliest u64 | kept u64 | older 2 × u64 | 3 × size u32 | header | certificate | layout
//
// File n of headers/ has the same heights, each as a size u32, the brief header, the traces and any tails. It is written once all
// of them are committed, or as n.draft before a fast-forward or a rewind. A rebuild believes a copy only if its child names its hash.
//
// The index's lookups by commitment and namespace use short keys, so they are only hints. A read checks the trace that a hint names.
// Bloom filters in memory hold the traces of the retry window, so a new blob seldom needs the index.
//
// # Bounds
//
//	1 ................. kept ........ earliest ................. tip
//	headers and traces       for peers         inside the window
//
// Earliest follows the chain's rule of expiry. Kept follows it after a grace of a tenth of the retention, from ten block intervals
// to an hour, so that a peer which is syncing can finish. Both move in the commit's own batch, and pruning unlinks files afterwards.
//
// Neither moves unless the tip names the charters that are known, since only those have the retentions.
// A node that lacks them takes them from its own blocks, or else from its peers, and answers 503 meanwhile.
//
// A node that keeps blobs for longer than the chain gives none up in a fast-forward. The rest of its window becomes its older
// blocks, each of which is held or skipped. A skipped block can be filled in at any time. Its blobs then go on a shelf,
// which is a segment for 256 heights in which the headers alone fix each block's place.
//
// A new node begins at a base near the chain's tip, and its window below that becomes older blocks too: see base.go and past.go.
//
// # Copies
//
// [Copy] copies a store that another process has open. A new kind of file needs a rule there only if it must not be later than the index.
//
// # Migration
//
// A node migrates an older store at its first start. It copies no blob, and survives a power cut at any point.
// From the formats 10 (b8d36700, 5fd37a32) and 9 (b930fe78) it replaces only the label and the state.
// From format 4 (6dca25a) it copies the index, and writes the
// catalog and headers/ from that. Format 4 has its expired headers only in the index, so a damaged one must be rebuilt by the old release.
//
// # What a rebuild cannot restore
//
// If a block's entry in the catalog is damaged too, its certificate must come from a peer. So must its references
// if it is among the last 1,024 and the segments lack its tables: see tables.go.
// If an expired header is damaged and no peer has it, a rebuild waits, or with a long past the store stays filling.
package store
