package blobs_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const ms = time.Millisecond

var (
	// net has seven validators, of which two may lie. Four are in one region, and the rest in another.
	net      = chaintest.New(7)
	transfer = timing.Transfer(net.Charter)
	blob     = chaintest.Blob([]byte("the bytes of a rollup"))
	refs     = refsOf(blob)
)

// sized returns one of many different blobs of a size.
func sized(serial, size int) chain.Blob {
	return chaintest.Blob(binary.BigEndian.AppendUint32(bytes.Repeat([]byte{byte(serial)}, size-4), uint32(serial)))
}

func several(count, size int) (blobs []chain.Blob) {
	for i := range count {
		blobs = append(blobs, sized(i, size))
	}
	return blobs
}

func refsOf(blobs ...chain.Blob) (refs []chain.BlobRef) {
	for _, blob := range blobs {
		refs = append(refs, blob.Ref("a"))
	}
	return refs
}

func setOf(validators ...int) (s chain.Set) {
	for _, v := range validators {
		s.Add(v)
	}
	return s
}

// node is a validator with all of the package's parts.
type node struct {
	*blobstest.Node
	*blobs.Inventory
	spreader *blobs.Spreader
	striper  *blobs.Striper
	puller   *blobs.Puller
	server   *blobs.Server

	posted    map[chain.Hash]chain.Blob
	needed    int   // how many blobs came that the current height needs
	collected []int // the ingress validators of the blobs that came in stripes
	record    record
}

// record is a [blobs.Record] that is durable at once.
type record map[uint64][]chain.Hash

func (r record) Keep(height uint64, commitments []chain.Hash) {
	r[height] = slices.Clone(commitments)
}
func (r record) At(height uint64) []chain.Hash { return r[height] }

func (n *node) restartInventory() {
	n.Inventory = blobs.NewInventory(n.Env, n.Heights, n, func(time.Time) { n.needed++ })
	n.Staging().VouchIn(n.record)
}

func (n *node) Blob(commitment chain.Hash) (chain.Blob, bool) {
	blob, ok := n.posted[commitment]
	return blob, ok
}

func newNode(t *testing.T, self int) *node { return newNodeOf(t, net, self) }

func newNodeOf(t *testing.T, net *chaintest.Network, self int) *node {
	n := &node{Node: blobstest.New(t, net, self, func(v int) string { return []string{"here", "far"}[min(1, v/4)] }), posted: map[chain.Hash]chain.Blob{}, record: record{}}
	n.restartInventory()
	n.spreader = blobs.NewSpreader(n.Inventory, n.Validators, net.Keys[self])
	n.striper = blobs.NewStriper(n.Inventory, n.Validators, func(ingress int, blob chain.Blob) {
		n.collected = append(n.collected, ingress)
		n.give(blob)
	})
	n.puller, n.server = blobs.NewPuller(n.Inventory, n.Validators), blobs.NewServer(n.Inventory, n.Validators)
	return n
}

func (n *node) give(blobs ...chain.Blob) *node {
	for _, blob := range blobs {
		n.ReceiveRow(chaintest.Row("a", blob))
	}
	return n
}

func (n *node) has(blobs ...chain.Blob) bool {
	for _, blob := range blobs {
		if _, ok := n.Get(blob.Commitment()); !ok {
			return false
		}
	}
	return true
}
