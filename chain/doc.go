// Package chain defines what a Barge chain is made of, and how anyone who holds
// its genesis can check it.
//
// A [Charter] names the validators and the limits of a run of heights.
// A [Header] lists blobs by commitment, in [Row]s, of which its [Brief] has the Merkle roots. Validators sign [Statement]s about its
// hash, and a quorum of equal statements is a [Certificate]. Four types can
// only be made by checking something, so holding one is the proof:
//
//	Blob       bytes, and the hash that was computed from them
//	Row        blobs and posts, and the reference that was computed from them
//	Certified  a header, and a certificate that was verified for it
//	Block      a committed header, and every blob that it lists
//
// A [Manifest] is a blob that makes other blobs into a payload of up to 16 MiB.
//
// Every value has exactly one binary encoding, used for hashing, on the wire
// and on disk.
//
// # Encodings
//
// The Append method of each type gives its layout. Numbers are big-endian, dates are milliseconds since 1970, and
// durations in a header are nanoseconds. A name is a length byte and 1 to 32 of a-z0-9-. A [Set] is a bitmap with the
// lowest index in the lowest bit, and no zero byte at its end. A share is in millionths of a full blob a second.
// The commons is 0 if closed, 2⁶⁴−1 if open, and otherwise its share.
//
// Hashes are SHA-256. A blob's commitment is the hash of its bytes alone. Other values are hashed after a
// prefix and a zero byte: "barge/1/header" for a [Brief], and likewise "barge/1/row", "barge/1/validators" and
// "barge/1/genesis". The genesis hash is also the parent of block 1. A row's Merkle tree is that of RFC 6962.
//
// Signatures are Ed25519, verified by the rules of ZIP-215. The signed bytes are
//
//	"barge/1/" | purpose | 0x00 | genesis hash | payload
//
// # Statements
//
// A [Statement] has the purpose "statement". Its [Position] is a height, a round, a step and an index. At each height a
// validator signs positions in increasing order, so two statements at one position prove it faulty.
//
//	step         signed by                                   digest
//	1 open       the proposer, and those who enter a round   zero
//	2 part       the proposer                                the hash of a row's reference
//	3 seal       the proposer                                the header's hash; see [SealDigest]
//	4 prevote    every validator                             a header's hash, or zero for nil
//	5 precommit  every validator                             the same
//	6 pass       a validator that abstains after a start     zero
//
// # Valid headers
//
// Every node checks that a header follows from its parent, keeps the charter's limits, commits no blob twice, and lists a
// quorum as heard. Before they prevote, validators also check its proposer and its date, any change of the registry or
// the charter, and its skip bits. A blob is kept, and not skipped, if it is the first copy in the block and either
//
//   - a post names it whose author may write to its namespace, whose signature has not expired, and whose blobs are all
//     in the rows and in order, apart from those that are already committed; or
//   - no post names it, it was not committed within the retry window, and any node may write to its namespace.
//
// A manifest also needs each of its pieces to be kept in this block, or committed in the retry window before it.
//
// In an ordered namespace every blob has a [Mark]. A record or an opening is no repeat there. It is kept only if
// [NamespacePosition.Judge] finds it ready after the blobs that are kept before it, and validators check the header's [Positions].
package chain
