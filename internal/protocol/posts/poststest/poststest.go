// Package poststest gives a pool or a queue a small chain of its own, for tests and for the model checker.
package poststest

import (
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

// World is a [pool.World] whose time and chain move only when the test moves them.
type World struct {
	Net     *chaintest.Network
	Key     chain.PrivateKey // signs this node's posts
	Time    chain.Time
	Headers []*chain.Header
	InForce chain.Registry

	KnowsOfMore bool // than the blocks that it has
	CatchingUp  bool
	Era         chain.Era
	// Verdicts has the changes to the registry that are not valid, and Checks counts how often any change was judged.
	Verdicts map[chain.Hash]error
	Checks   int

	shares *order.Shares
	serial int
}

// New returns the world of the first validator, at the genesis.
func New(n *chaintest.Network) *World {
	w := &World{Net: n, Key: n.Keys[0], Time: n.Time, InForce: n.FirstRegistry, Verdicts: map[chain.Hash]error{}}
	w.shares = order.NewShares(n.Charter, w.Registry)
	return w
}

// Wait moves both clocks.
func (w *World) Wait(d time.Duration) { w.Time = w.Time.Add(d) }

// NewBlobs returns small blobs that it has never returned before.
func (w *World) NewBlobs(count int) (blobs []chain.Blob) {
	for range count {
		w.serial++
		blobs = append(blobs, chaintest.Blob(fmt.Append(nil, w.serial)))
	}
	return blobs
}

// Header returns a child of the tip that is dated now.
func (w *World) Header(refs ...chain.BlobRef) *chain.Header {
	return w.Net.Extend(w.Tip(), chain.Header{Time: w.Time, Blobs: refs, Positions: w.positions().After(refs).Hash()})
}

// Append makes a header the tip. It charges no share.
func (w *World) Append(h *chain.Header) *chain.Header {
	w.Headers = append(w.Headers, h)
	return h
}

// Signed returns a post that a key has signed at some time.
func (w *World) Signed(key chain.PrivateKey, at time.Duration, refs []chain.BlobRef) chain.VerifiedPost {
	post, err := w.Net.VerifyPost(w.Net.SignPost(key, nil, refs, at))
	if err != nil {
		panic(err)
	}
	return post
}

// Now returns Time.
func (w *World) Now() time.Time { return w.Time.Std() }

// Clock returns Time.
func (w *World) Clock() chain.Time { return w.Time }

// Tip returns the last of the Headers.
func (w *World) Tip() chain.Anchor {
	if len(w.Headers) == 0 {
		return w.Net.Anchor()
	}
	return w.Headers[len(w.Headers)-1].Anchor()
}

// Registry returns InForce.
func (w *World) Registry() *chain.Registry { return &w.InForce }

// Shares returns the shares, which the test charges.
func (w *World) Shares() *order.Shares { return w.shares }

// Available is the opposite of CatchingUp.
func (w *World) Available() bool { return !w.CatchingUp }

// Behind returns KnowsOfMore.
func (w *World) Behind() bool { return w.KnowsOfMore }

// Earlier judges a blob by the newest of the Headers that has it.
func (w *World) Earlier(ref chain.BlobRef, signed time.Duration) (receipt chain.Receipt, repeats bool) {
	for _, h := range slices.Backward(w.Headers) {
		if index := slices.IndexFunc(h.Blobs, ref.Repeats); index >= 0 && !ref.IsOrdered() {
			if repeats = w.Net.IsRepeat(signed, h.Elapsed); repeats && w.Net.IsRepeat(w.Net.ElapsedAt(w.Tip(), w.Time), h.Elapsed) {
				receipt = w.Net.Receipt(h, index)
			}
			break
		}
	}
	return receipt, repeats
}

func (w *World) positions() (p chain.Positions) {
	for _, h := range w.Headers {
		p = p.After(h.Blobs)
	}
	return p
}

// Cursor replays the Headers.
func (w *World) Cursor() *chain.Cursor { return w.positions().Cursor(w.Era) }

// Saved searches the Headers, none of which expires.
func (w *World) Saved(ref chain.BlobRef) (chain.Receipt, error) {
	for _, h := range w.Headers {
		index, found := h.FindRecord(ref.Namespace, ref.Number)
		if ref.IsOpening() {
			index = slices.Index(h.Blobs, ref)
			found = index >= 0
		}
		if found {
			return w.Net.Receipt(h, index), nil
		}
	}
	return chain.Receipt{}, nil
}

// CommittedSize goes by the Headers too.
func (w *World) CommittedSize(ref chain.BlobRef, asOf time.Duration) int {
	for _, h := range w.Headers {
		if index := slices.IndexFunc(h.Blobs, ref.Repeats); index >= 0 && w.Net.IsRepeat(asOf, h.Elapsed) {
			return h.Blobs[index].Size
		}
	}
	return 0
}

// NoRoom is false: the disks always have room.
func (*World) NoRoom() bool { return false }

// CheckChange looks a change up in Verdicts.
func (w *World) CheckChange(_ chain.Namespace, change chain.Blob, _ chain.Receipt) error {
	w.Checks++
	return w.Verdicts[change.Commitment()]
}

// Sign signs with Key, as of the tip.
func (w *World) Sign(refs []chain.BlobRef, _ time.Duration) (chain.VerifiedPost, error) {
	if err := w.Net.CheckPost(refs); err != nil {
		return chain.VerifiedPost{}, err
	}
	return w.Signed(w.Key, w.Tip().Elapsed, refs), nil
}
