//go:build linux

package main

// This file reads attestations, and verifies them as docs/attestations.md says.

import (
	"encoding/json"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// Attestation is that of a block.
type Attestation struct {
	Height    uint64 `json:"height"`
	Era       uint64 `json:"era,omitempty"`
	Hash      string `json:"block_hash"`
	Signers   []int  `json:"signers"`
	Signature string `json:"signature"`
}

func (r *run) readAttestation(n *node, height uint64) *Line {
	l := &Line{Kind: "attestation", Height: height}
	json.Unmarshal(r.ask(l, n, fmt.Sprintf("/v1/blocks/%d/attestation", height), nil, nil, 8*time.Second), &l.Attestation)
	return r.add(l)
}

// readSomeAttestation favours the newest blocks.
func (r *run) readSomeAttestation() {
	if tip := r.tip.Load().Height; tip > 0 {
		r.readAttestation(r.pick(), tip-rand.Uint64N(min(tip, oneOf[uint64](1, 10, 50, tip))))
	}
}

// awaitAttestation asks until it gets one or hears that the block has expired, for a minute at most. It reports whether that ended the wait.
func (r *run) awaitAttestation(n *node, height uint64) bool {
	l := &Line{Kind: "attested", Node: n.Name, Height: height, T0: r.now()}
	defer r.add(l)
	return until(deadline*time.Second, func() bool { l.Code = r.readAttestation(n, height).Code; return l.Code == 200 || l.Code == 410 })
}

// seekAttestations asks for that of each new block, at one node after another, until the run ends or the block has expired.
func (r *run) seekAttestations() {
	for height := uint64(1); ; height++ {
		until(time.Hour, func() bool { return r.tip.Load().Height >= height })
		go until(time.Hour, func() bool {
			sleep(1)
			code := r.readAttestation(oneOf(r.nodes...), height).Code
			return code == 200 || code == 410
		})
	}
}

// demandAttestations asks each node for those of a charter's announcement and of the blocks at its boundary.
func (r *run) demandAttestations(c *Charter) {
	var all sync.WaitGroup
	for _, n := range r.nodes {
		for _, height := range []uint64{c.From - charterWait, c.From - 2, c.From - 1, c.From} {
			all.Go(func() { r.awaitAttestation(n, height) })
		}
	}
	all.Wait()
}

// demandEveryAttestation asks a node for each hand-over, and for all blocks up to a height that are in the chain's window, as the first node has that.
// It pauses, since the node may have to verify each.
func (r *run) demandEveryAttestation(n *node, through uint64) {
	for _, c := range (*r.charters.Load())[1:] {
		r.awaitAttestation(n, c.From-charterWait)
	}
	for height := through; height >= max(1, r.nodes[0].status.Load().Status.Earliest) && r.awaitAttestation(n, height); height-- {
		sleep(0.01)
	}
}

func (v *verdict) attestations() {
	served := map[uint64]bool{}
	for _, l := range v.of["attestation"] {
		served[l.Height] = served[l.Height] || l.Attestation != nil
		if span := covering(v.of["timely"], l.T0, l.T1); span != nil && l.Height <= v.claimed(l.Node, l.T0).height {
			v.timing(l.Code != 503, l.T0, l.T1, "V1", "a node had no attestation of its own block while nothing had failed", l, span)
		}
		if v.form(l); l.Code == 0 || l.Code == 429 || l.Code == 503 || v.possible(l.T1) == v.top() {
			continue
		}
		if a := l.Attestation; a != nil {
			v.answer(a.Height == l.Height && v.attests(a, v.chain[l.Height]), "V1", "an attestation does not verify against the block and its charter", l)
			continue
		}
		isHandover := slices.ContainsFunc(v.Charters, func(c *Charter) bool { return c.From == l.Height+charterWait })
		v.answer(l.Code == 410 && v.expired(l.Height, v.possible(l.T1)) && !isHandover, "V1", "a node denies a hand-over, or the attestation of a block that has not expired", l)
	}
	for _, l := range v.of["attested"] {
		v.timing(l.Code == 200 || l.Code == 410, l.T0, l.T1, "V1", "a node had no attestation of a block for a minute", l)
	}
	for height := uint64(1); height <= min(v.end.Height, v.top()); height++ {
		v.timing(served[height], v.seen[height], v.seen[height]+deadline, "V1", "no node served an attestation of a block in all its window", v.served[height])
	}
}

// point returns the point at infinity for what is no key.
func point(key string) (p bls.G1Affine) {
	if _, err := p.SetBytes(unhex(key)); err != nil {
		return bls.G1Affine{}
	}
	return p
}

func (c *Charter) roll() []byte {
	roll := encode(c.Number, c.From, unhex(c.ID), unhex(c.Operator))
	for _, m := range c.Validators {
		key := point(m.BLSKey)
		roll = encode(roll, key.RawBytes(), m.Power)
	}
	return unhex(sum(roll))
}

// rowsRoot returns that of the tree over a block's rows and their skip bits.
func (b *Block) rowsRoot() []byte {
	var leaves [][]byte
	first := 0
	for _, row := range b.Rows {
		var skips []byte
		for _, s := range b.Skipped {
			if i := s.Index - first; i >= 0 && i < int(row.Blobs) {
				skips = append(skips, make([]byte, i/8+1-len(skips))...)
				skips[i/8] |= 1 << (i % 8)
			}
		}
		leaves, first = append(leaves, unhex(sum(encode(uint8(0), unhex(row.Root), row.Blobs, skips)))), first+int(row.Blobs)
	}
	return orZeros(fmt.Sprintf("%x", join(leaves)))
}

// join returns the root of the Merkle tree over some leaves, by the recursion of RFC 6962.
func join(leaves [][]byte) []byte {
	if len(leaves) <= 1 {
		return slices.Concat(leaves...)
	}
	left := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return unhex(sum(encode(uint8(1), join(leaves[:left]), join(leaves[left:]))))
}

// attested remembers what attests has found. Only checks use it, one at a time.
var attested = map[string]bool{}

func (s *Setup) attests(a *Attestation, b *Block) bool {
	id := fmt.Sprint(*a, b.Hash)
	if _, known := attested[id]; !known {
		attested[id] = a.Hash == b.Hash && s.verifyAttestation(a, b)
	}
	return attested[id]
}

func (s *Setup) verifyAttestation(a *Attestation, b *Block) bool {
	c, pending := s.Charters.at(b.Height), make([]byte, 8+32)
	if next := s.Charters.at(b.Height + uint64(b.Charter.Wait)); next != c {
		pending = encode(next.From, next.roll())
	}
	claim := encode("barge/1/attestation\x00", unhex(s.GenesisHash), a.Era, b.Height, unhex(b.Hash), c.Number, c.roll(), pending, b.rowsRoot())
	message, err := bls.HashToG2(claim, []byte("BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"))
	must(err)
	var keys bls.G1Affine
	for _, signer := range a.Signers {
		if signer < 0 || signer >= len(c.Validators) {
			return false
		}
		keys.Add(&keys, new(point(c.Validators[signer].BLSKey)))
	}
	var signature bls.G2Affine
	if _, err := signature.SetBytes(unhex(a.Signature)); err != nil {
		return false
	}
	_, _, generator, _ := bls.Generators()
	ok, _ := bls.PairingCheck([]bls.G1Affine{keys, *generator.Neg(&generator)}, []bls.G2Affine{message, signature})
	return ok && c.isQuorum(a.Signers)
}
