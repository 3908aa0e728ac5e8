package signer

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/bls"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Request is what a [Remote] asks of a [Server]. The fields that are set take effect in this order. With none, it only shows that the node is there.
type Request struct {
	// Links are encodings of [chain.Link], in order. One that does not follow the server's newest charter is left out.
	Links [][]byte
	// Order is the node's last one.
	Order *chain.Order
	// Kept is the [chain.Brief] of that order's block. Any Links are then of that block's branch, which may not be the server's yet.
	Kept []byte
	// Header, a [chain.Brief], and Certificate are a commit, which lets the heights just above it be signed.
	Header, Certificate []byte

	// Enrol, if not zero, is the height for [Vault.Enrol].
	Enrol uint64
	// Open asks for the record under the charter with this number. Those below need it to have been opened in the same session.
	Open *OpenRequest
	// Frame is entries for the record. The statements among them that have no signature are to be signed.
	Frame []byte
	// LossNotice is to be signed, and so is Head together with each of the Digests.
	LossNotice *wire.LossNotice
	Head       chain.Head
	Digests    []chain.Hash
	// Readiness is to be signed by the voting key that it names. It needs no record.
	Readiness *chain.Readiness
	// Prove, if not zero, is the height for [Vault.Prove].
	Prove uint64
	// Committed is for [Signer.NoteCommit]. It needs no proof, since it can only hold the node itself back after a restore.
	Committed *chain.Position
}

// show adds a commit.
func (r *Request) show(commit chain.Proof) {
	r.Header, r.Certificate = commit.Header.Brief().Append(nil), commit.Certificate.Append(nil)
}

// OpenRequest names a charter.
type OpenRequest struct {
	Number uint64
	ID     chain.Hash
}

// Reply answers a [Request].
type Reply struct {
	// Refusal says why nothing was signed.
	Refusal string
	// IsBehind says that the refusal ends once the node has reached a later charter.
	IsBehind   bool
	Signatures []chain.Signature
	ByBLSKey   bls.Signature

	// These answer an [OpenRequest]. The record is one frame.
	Record  []byte
	Damaged bool
	Start   Start

	// Certified is the height of the highest commit that the server has been shown.
	Certified uint64
	// Floor is that of the record, which [Request.Prove] may have raised.
	Floor uint64
	// Newest is the number of the newest charter that it knows.
	Newest uint64
	// LacksKept says that it needs the links of the charters that [Request.Kept] names.
	LacksKept bool
}

// uncertifiedHeights is how far a record may go, one height after another, beyond the last commit that a [Server] has checked.
// A check takes longer than a signature, so it is not made at each height. This is far below a charter's delay, so no change is missed.
const uncertifiedHeights = 16

// reaches reports whether a record at some height may be changed at another. Without such a limit, a node
// that was taken over could have one statement signed far ahead, and the validator could never vote again.
func reaches(height, recorded, certified uint64) bool {
	return height <= max(recorded, certified+2) || height == recorded+1 && height <= certified+uncertifiedHeights
}
