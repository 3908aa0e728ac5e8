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
package chain
