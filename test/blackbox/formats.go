//go:build linux

package main

// This file has the formats of package chain's comments and docs/api.md, written anew.

import (
	"bytes"
	"compress/flate"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"slices"
	"time"
)

const (
	validators, followers = 10, 5
	quorum                = 2*validators/3 + 1
	maxBlobs, maxBlobSize = 6, 128 << 10
	precommit             = 5
)

// Block is a block's JSON.
type Block struct {
	Version uint8     `json:"version"`
	Height  uint64    `json:"height"`
	Hash    string    `json:"hash"`
	Parent  string    `json:"parent_hash"`
	Marks   [2]string `json:"landmarks,omitzero"`
	Time    time.Time `json:"time"`
	Slot    time.Time `json:"slot"`
	Elapsed int64     `json:"elapsed_ms"`
	Uptime  int64     `json:"uptime_ms"`
	Pause   int64     `json:"pause_ms,omitempty"`
	Doubt   struct {
		Date time.Time `json:"date"`
		Left int64     `json:"left_ms"`
	} `json:"doubt,omitzero"`
	Registry   succession `json:"registry"`
	Charter    succession `json:"charter"`
	ChainID    string     `json:"chain_id"`
	Validators string     `json:"validators_hash"`
	Proposer   string     `json:"proposer"`
	Round      uint32     `json:"round"`
	Echo       uint64     `json:"echo,omitempty,string"`
	Heard      []int      `json:"heard"`
	Missed     []int      `json:"missed"`
	Complaints []int      `json:"complaints,omitempty"`
	Slowest    []int      `json:"slowest,omitempty"`
	Blobs      []Ref      `json:"blobs"`
	Rows       []struct {
		Root  string `json:"root"`
		Posts string `json:"posts"`
		Blobs uint16 `json:"blobs"`
		Size  uint32 `json:"size"`
	} `json:"rows,omitempty"`
	Skipped []struct {
		Index int `json:"index"`
		Ref
	} `json:"skipped,omitempty"`
	Sections    string `json:"sections,omitempty"`
	Traces      string `json:"traces"`
	Tails       string `json:"tails,omitempty"`
	Outlived    uint64 `json:"outlived,omitempty"`
	Positions   string `json:"positions,omitempty"`
	Certificate struct {
		Round      uint32   `json:"round"`
		Era        uint64   `json:"era,omitempty"`
		Signers    []int    `json:"signers"`
		Signatures []string `json:"signatures"`
	} `json:"certificate"`
}

type succession struct {
	InForce string `json:"in_force"`
	Next    string `json:"next,omitempty"`
	Wait    uint8  `json:"wait,omitempty"`
}

func (s succession) bytes() []byte { return encode(unhex(s.InForce), s.Wait, unhex(s.Next)) }

// Ref is one blob of a block.
type Ref struct {
	Namespace  string `json:"namespace"`
	Commitment string `json:"commitment"`
	Size       int    `json:"size"`
	Manifest   bool   `json:"manifest,omitempty"`
	Mark
}

// Mark says what a blob of an ordered namespace is: a record, an opening, which has no number, or a piece.
type Mark struct {
	Epoch    uint64 `json:"epoch,omitempty"`
	Number   uint64 `json:"number,omitempty"`
	Replaces uint64 `json:"replaces,omitempty"`
	Piece    bool   `json:"piece,omitempty"`
}

// root returns that of the Merkle tree over some blobs.
func root(refs []Ref) []byte {
	var leaves [][]byte
	for _, ref := range refs {
		ref.Mark = Mark{} // A leaf has none.
		leaves = append(leaves, unhex(sum(encode(uint8(0), name(ref.Namespace), ref.blob()))))
	}
	return join(leaves)
}

// blob encodes what follows the namespace.
func (r Ref) blob() []byte {
	size := uint32(r.Size)
	if r.Manifest {
		size |= 1 << 31
	}
	switch {
	case r.Number > 0:
		return encode(unhex(r.Commitment), size|1<<29, r.Epoch, r.Number)
	case r.Epoch > 0:
		return encode(unhex(r.Commitment), size|1<<28, r.Epoch, r.Replaces)
	case r.Piece:
		size |= 1 << 30
	}
	return encode(unhex(r.Commitment), size)
}

// Path is a receipt's Merkle path.
type Path struct {
	Position int      `json:"position"`
	Hashes   []string `json:"hashes,omitempty"`
}

// climb returns the root to which some hashes lead from one of so many leaves.
func climb(leaf []byte, index, leaves int, hashes []string) []byte {
	if leaves == 1 || len(hashes) == 0 {
		return encode(leaf, make([]byte, leaves-1+len(hashes))) // Any that is left over spoils it.
	}
	left, top, below := 1<<(bits.Len(uint(leaves-1))-1), unhex(hashes[len(hashes)-1]), hashes[:len(hashes)-1]
	if index < left {
		return unhex(sum(encode(uint8(1), climb(leaf, index, left, below), top)))
	}
	return unhex(sum(encode(uint8(1), top, climb(leaf, index-left, leaves-left, below))))
}

// proves reports whether a path shows a blob at an index, by the rows and the skips alone.
func (b *Block) proves(ref Ref, index int, p Path) bool {
	for _, s := range b.Skipped {
		if s.Index == p.Position {
			return false
		} else if s.Index < p.Position {
			index++
		}
	}
	offset := p.Position
	for _, row := range b.Rows {
		if offset >= 0 && offset < int(row.Blobs) {
			return index == p.Position && bytes.Equal(climb(root([]Ref{ref}), offset, int(row.Blobs), p.Hashes), unhex(row.Root))
		}
		offset -= int(row.Blobs)
	}
	return false
}

// sections returns the root of the tree of a block's namespaces.
func (b *Block) sections() []byte {
	entries := map[string][]byte{"": nil}
	for i, ref := range b.Blobs {
		entries[ref.Namespace] = encode(entries[ref.Namespace], uint16(i), ref.blob())
	}
	var level [][]byte
	names := append(slices.Sorted(maps.Keys(entries)), "")
	for i, ns := range names[:len(entries)] {
		digest := make([]byte, 32)
		if ns != "" {
			digest = unhex(sum(encode("barge/1/entries\x00", entries[ns])))
		}
		level = append(level, unhex(sum(encode("barge/1/section-of-a-namespace\x00", name(ns), name(names[i+1]), digest))))
	}
	for len(level) > 1 {
		var above [][]byte
		for pair := range slices.Chunk(level, 2) {
			if slices.SortFunc(pair, bytes.Compare); len(pair) == 2 {
				pair[0] = unhex(sum(encode(pair[0], pair[1])))
			}
			above = append(above, pair[0])
		}
		level = above
	}
	if len(b.Blobs) == 0 {
		return make([]byte, 32)
	}
	return level[0]
}

// tails returns the hash of the last 12 bytes of each commitment, which headers have from version 3 on.
func (b *Block) tails() string {
	if b.Version < 3 {
		return ""
	}
	var all []byte
	for _, ref := range b.Blobs {
		all = append(all, orZeros(ref.Commitment)[20:]...)
	}
	return sum(all)
}

// traces returns the hash of what is kept for good of a block's blobs.
func (b *Block) traces() string {
	var all []byte
	for _, ref := range b.Blobs {
		ns := sha256.Sum256([]byte(ref.Namespace))
		if ns[11] &^= 1; ref.Manifest {
			ns[11] |= 1
		}
		all = append(append(all, append(unhex(ref.Commitment), make([]byte, 20)...)[:20]...), ns[:12]...)
	}
	return sum(all)
}

// rows encodes the end of a header. It computes the roots from the blobs, so that the hash covers those.
func (b *Block) rows() []byte {
	listed, skips, last := slices.Clone(b.Blobs), []byte{}, -1
	for _, s := range b.Skipped {
		if s.Index <= last || s.Index > len(listed) {
			return nil
		}
		listed, skips = slices.Insert(listed, s.Index, s.Ref), append(skips, make([]byte, s.Index/8+1-len(skips))...)
		skips[s.Index/8] |= 1 << (s.Index % 8)
		last = s.Index
	}
	rows := encode(b.sections(), unhex(b.Traces), uint16(len(b.Rows)))
	for _, row := range b.Rows {
		count := min(int(row.Blobs), len(listed))
		rows, listed = encode(rows, root(listed[:count]), unhex(row.Posts), row.Blobs, row.Size), listed[count:]
	}
	return encode(rows, uint16(len(skips)), skips, root(listed)) // A blob that is in no row spoils the hash.
}

// Position is where a validator may sign one digest.
type Position struct {
	Height      uint64
	Round       uint32
	Step, Index uint8
	Signer      int
	Era         uint64 `json:",omitempty"`
}

// Statement is a validator's signature on a digest.
type Statement struct {
	Position
	Digest, Signature string
}

// encode joins big-endian numbers, bytes, and strings as they are.
func encode(parts ...any) (b []byte) {
	for _, part := range parts {
		if text, ok := part.(string); ok {
			part = []byte(text)
		}
		var err error
		b, err = binary.Append(b, binary.BigEndian, part)
		must(err)
	}
	return b
}

func sum(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func unhex(text string) []byte {
	b, _ := hex.DecodeString(text)
	return b
}

func name(text string) []byte { return encode(uint8(len(text)), text) }

func set(members []int) []byte {
	var bitmap [32]byte
	for _, m := range members {
		bitmap[uint8(m)/8] |= 1 << (uint8(m) % 8)
	}
	return name(string(bytes.TrimRight(bitmap[:], "\x00")))
}

// orZeros decodes a hash that the JSON leaves out if it is zero.
func orZeros(hash string) []byte { return append(unhex(hash), make([]byte, 32)...)[:32] }

func (s *Setup) hash(b *Block) string {
	var doubted int64
	if !b.Doubt.Date.IsZero() {
		doubted = b.Doubt.Date.UnixMilli()
	}
	proposer := slices.IndexFunc(s.Charters.at(b.Height).Validators, func(m Member) bool { return m.Name == b.Proposer })
	header := encode("barge/1/header\x00", uint8(0), b.Version, name(b.ChainID), unhex(b.Validators), b.Charter.bytes(), b.Height, unhex(b.Parent),
		orZeros(b.Marks[0]), orZeros(b.Marks[1]), b.Time.UnixMilli(), b.Slot.UnixMilli(),
		b.Elapsed*1e6, b.Uptime*1e6, b.Pause*1e6, doubted, b.Doubt.Left*1e6, b.Registry.bytes(),
		b.Round, uint16(proposer), b.Echo, set(b.Heard), set(b.Missed), set(b.Complaints), set(b.Slowest), b.rows())
	if b.Version >= 3 { // The shard roots are reserved.
		header = encode(header, unhex(b.Tails), b.Outlived, orZeros(b.Positions), uint16(0))
	}
	return sum(header)
}

func (b *Block) precommits() (all []Statement) {
	c := b.Certificate
	for i := range min(len(c.Signers), len(c.Signatures)) {
		all = append(all, Statement{Position{b.Height, c.Round, precommit, 0, c.Signers[i], c.Era}, b.Hash, c.Signatures[i]})
	}
	return all
}

// verified remembers what signed has found. Only checks use it, one at a time.
var verified = map[Statement]bool{}

func (s *Setup) signed(st Statement) bool {
	members := s.Charters.at(st.Height).Validators
	if _, known := verified[st]; !known && st.Signer >= 0 && st.Signer < len(members) {
		step := encode(st.Step, st.Index)
		if st.Era > 0 {
			step = encode(st.Step|1<<7, st.Index, st.Era)
		}
		claim := encode("barge/1/statement\x00", unhex(s.GenesisHash), st.Height, st.Round, step, unhex(st.Digest))
		verified[st] = ed25519.Verify(unhex(members[st.Signer].VotingKey), claim, unhex(st.Signature))
	}
	return verified[st]
}

func (s *Setup) certified(b *Block) bool {
	var signers []int
	for _, st := range b.precommits() {
		if !s.signed(st) {
			return false
		}
		signers = append(signers, st.Signer)
	}
	return s.Charters.at(b.Height).isQuorum(signers) && s.hash(b) == b.Hash && b.traces() == b.Traces && b.tails() == b.Tails
}

// witnessed returns the other validators' statements in a signing log.
func witnessed(log []byte) (all []Statement) {
	const preamble, frameHead, entryHead, kind, size = 16, 12, 5, 5, 112
	u32 := binary.BigEndian.Uint32
	for log = log[min(preamble, len(log)):]; len(log) >= frameHead && len(log) >= frameHead+int(u32(log)); log = log[frameHead+u32(log):] {
		for e := inflated(log[frameHead:][:u32(log)]); len(e) >= entryHead && len(e) >= entryHead+int(u32(e[1:])); e = e[entryHead+u32(e[1:]):] {
			b, era := e[entryHead:][:u32(e[1:])], uint64(0)
			if e[0] == kind && len(b) == size+8 {
				b, era = slices.Concat(b[:14], b[22:]), binary.BigEndian.Uint64(b[14:])
			}
			if e[0] == kind && len(b) == size {
				at := Position{binary.BigEndian.Uint64(b), u32(b[8:]), b[12] &^ (1 << 7), b[13], int(binary.BigEndian.Uint16(b[46:])), era}
				all = append(all, Statement{at, hex.EncodeToString(b[14:46]), hex.EncodeToString(b[48:size])})
			}
		}
	}
	return all
}

// inflated returns the entries of a frame. Of a damaged one it returns those before the damage.
func inflated(frame []byte) []byte {
	if rest, packed := bytes.CutPrefix(frame, []byte{0x80}); packed {
		frame, _ = io.ReadAll(flate.NewReader(bytes.NewReader(rest)))
	}
	return frame
}

func manifestSize(ns string, pieces int) int {
	return len("barge/3/manifest\x00") + len(name(ns)) + 4 + 8 + 32 + 32*pieces
}

// pieces returns the commitments of the blobs that a payload is posted as.
func pieces(payload []byte) []string { return maskedPieces(payload, sha256.Sum256(payload)) }

func maskedPieces(payload []byte, mask [32]byte) (commitments []string) {
	for plain := range slices.Chunk(payload, maxBlobSize) {
		piece := make([]byte, max(len(plain), len(mask)))
		copy(piece, plain)
		subtle.XORBytes(piece, piece, mask[:])
		commitments = append(commitments, sum(piece))
	}
	return commitments
}

// pointer returns the one that a read has been given, or else a short one.
func (l *Line) pointer() []byte {
	switch {
	case l.Pointer != "":
		return unhex(l.Pointer)
	case l.Sum != "":
		return encode("\x01\x62\x70", l.Height, unhex(l.Key))
	}
	return encode("\x01\x62", l.Height, unhex(l.Key))
}

// blobPointer is what a node would issue if a block had that blob.
func blobPointer(genesis, ns, block string, height uint64, commitment string) string {
	scope := sha256.Sum256(encode("barge/1/pointer\x00", unhex(genesis), ns))
	return hex.EncodeToString(encode("\x01\x62\x42", scope[:4], unhex(block)[:8], height, unhex(commitment)))
}

func parsePointer(p []byte, ns string) []Receipt {
	if len(p) < 42 {
		return nil
	}
	end := p[len(p)-40:]
	return []Receipt{{Height: binary.BigEndian.Uint64(end), Namespace: ns, Commitment: hex.EncodeToString(end[8:]), Pointer: hex.EncodeToString(p)}}
}
