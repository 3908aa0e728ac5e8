package replica

import (
	"fmt"
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// roomWatch knows whether the chain's disks have room for posts.
//
// A full disk stops its node, so the chain takes posts only while it can do without the validators whose disks are nearly
// full. Otherwise every node refuses posts, proposers leave them out, and validators reject a fresh block that has any.
// Blocks go on, so blobs still expire. journal/full-disks.md compares this with other designs.
type roomWatch struct {
	r      *Replica
	reason string // why the chain takes no posts, or ""
}

func (w *roomWatch) tend() {
	r, had, lowDisk := w.r, w.reason != "", w.r.env.HasLowDisk()
	if r.validator != nil {
		w.reason = w.askValidators(lowDisk)
	} else if w.reason = w.askSources(); w.reason != "" {
		r.follower.seeker.Distrust(r.env.Now()) // They may all be Byzantine nodes, and only a new gateway can show that.
	}
	noRoom := w.reason != ""
	r.feeder.SetRoom(lowDisk, noRoom)
	if noRoom == had {
		return
	}
	r.intake.SetNoRoom(noRoom)
	r.env.WakeAt(r.env.Now()) // A proposer plans its block again.
	if noRoom {
		r.env.Logger.Warn("the chain takes no posts", "reason", w.reason)
	} else {
		r.env.Logger.Info("the chain takes posts again")
	}
}

// askValidators returns a reason if some disks are nearly full, and the other validators that are heard and can vote are no quorum.
// A false claim of a full disk does no more harm than silence would.
func (w *roomWatch) askValidators(ownLowDisk bool) string {
	env, all := w.r.env, w.r.peers.All()
	if !ownLowDisk && !slices.ContainsFunc(all, (*peers.Peer).HasLowDisk) {
		return ""
	}
	var roomy chain.Set
	var low []string
	count := func(index int, lowDisk bool) {
		if lowDisk {
			low = append(low, env.Charter.Validators[index].Name)
		} else if w.r.validator.CountsOn(index) {
			roomy.Add(index)
		}
	}
	count(env.Index, ownLowDisk)
	for _, p := range all {
		if p.IsValidator() && env.Silence(p.Key) < timing.CutOffAfter {
			count(p.Index(), p.HasLowDisk())
		}
	}
	if len(low) == 0 || env.Charter.IsQuorum(env.Charter.Power(roomy)) {
		return ""
	}
	slices.Sort(low)
	return fmt.Sprintf("no quorum of validators has room, and the disks of these are nearly full: %s", strings.Join(low, ", "))
}

// askSources returns a reason if all of a follower's sources see no room, so that one Byzantine node among several cannot turn its clients away.
func (w *roomWatch) askSources() (reason string) {
	for _, p := range w.r.peers.All() {
		if !w.r.follower.sources.vouches(p) {
			continue
		}
		if !p.SeesNoRoom() {
			return ""
		}
		reason = "too many validators' disks are nearly full; a validator's status names them"
	}
	return reason
}
