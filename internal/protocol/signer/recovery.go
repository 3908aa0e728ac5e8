package signer

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Recovery rebuilds a record that has forgotten something. It is the only way to set a floor, or a lock without signing for it.
type Recovery struct{ signer *Signer }

// Recovery returns the means to rebuild s's record.
func (s *Signer) Recovery() Recovery { return Recovery{s} }

// NoteLoss durably forbids all signing until [Recovery.RaiseFloor] or [Recovery.Adopt]. The floor will be at least some height.
func (r Recovery) NoteLoss(height uint64) error {
	floor := max(r.signer.floor, height)
	return r.signer.save(entry{floor: &floor}, entry{loss: &Loss{Unbounded: true}})
}

// RaiseFloor durably forbids signing through a height, and allows it above.
func (r Recovery) RaiseFloor(height uint64) error {
	floor := max(r.signer.floor, height)
	return r.signer.save(entry{floor: &floor}, entry{loss: &Loss{}})
}

// Adopt rebuilds the record of the two heights above a tip from what peers
// remember of this validator, and lowers the floor to that tip. It takes a bare lock
// from our own precommit, or from a polka that was shown if that is later; the polka may be zero.
// All of it is one write, so that no crash can leave the floor lowered and the lock not taken.
// It is as safe as their memory is complete, and reports whether the record has changed.
func (r Recovery) Adopt(own *Memory, shown chain.Polka, tip uint64) (changed bool, err error) {
	var entries []entry
	for _, h := range own.heights {
		if h.latest.Height <= tip {
			continue
		}
		// Sent again, the bare statement shows how far we have come. The rest of a stream is lost.
		at := r.signer.at(h.latest.Height)
		if h.lock.Compare(at.locked) > 0 {
			entries = append(entries, entry{lock: &Lock{At: h.lock.Position, Digest: h.lock.Digest}})
		}
		if h.lock.Compare(at.known().Position) > 0 {
			entries = append(entries, bare(h.lock))
		}
		if h.latest != h.lock && h.latest != at.last && h.latest.Compare(at.known().Position) > 0 {
			entries = append(entries, bare(h.latest))
		}
	}
	if !shown.IsZero() {
		at := lockOn(shown.Proof()).At
		isAsLate := func(e entry) bool {
			return e.lock != nil && e.lock.At.Height == at.Height && e.lock.At.Round >= at.Round
		}
		if !isAsLate(entry{lock: r.signer.Lock(at.Height)}) && !slices.ContainsFunc(entries, isAsLate) {
			entries = append(entries, entry{lock: &Lock{At: at, Digest: shown.Hash()}})
		}
	}
	recovered := r.signer.loss.Recovered
	if recovered <= tip || r.signer.floor > tip { // The last recovery is behind us, or was of a store that has been lost since.
		recovered = tip + 2
	} else if len(entries) == 0 && !r.signer.Damaged() {
		return false, nil
	}
	return len(entries) > 0, r.signer.save(append(entries, entry{floor: &tip}, entry{loss: &Loss{Recovered: recovered}})...)
}

func bare(s chain.Statement) entry { return entry{message: &wire.Votes{Votes: []chain.Statement{s}}} }

// LockOnLater takes the lock that each polka allows, unless one as late is held at its height, and reports whether it has taken any.
// Their blobs need not be here: the polkas' signers keep them.
func (r Recovery) LockOnLater(polkas []chain.Polka) (changed bool, err error) {
	var entries []entry
	for _, polka := range polkas {
		if lock := lockOn(polka.Proof()); lock.At.Compare(r.signer.at(lock.At.Height).locked) > 0 {
			entries = append(entries, entry{lock: lock})
		}
	}
	if entries == nil {
		return false, nil
	}
	return true, r.signer.save(entries...)
}

// Strip takes a bare lock on a polka's block and round, in place of the lock at its height.
func (r Recovery) Strip(polka chain.Proof) error {
	lock := lockOn(polka)
	return r.signer.save(entry{lock: &Lock{At: lock.At, Digest: lock.Digest}})
}

// Relock replaces the bare lock at a height. The polka's blobs must be durable. A zero polka leaves no lock.
func (r Recovery) Relock(height uint64, polka chain.Polka) error {
	if polka.IsZero() {
		return r.signer.save(entry{lock: &Lock{At: r.signer.Lock(height).At}})
	}
	return r.signer.save(entry{lock: lockOn(polka.Proof())})
}
