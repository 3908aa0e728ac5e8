package validator

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/storage/followerfile"
)

// These are in the chain's uptime, so that no outage makes a validator forget anybody.
const (
	// ForgetFollowersAfter is how long a follower is remembered once it was last heard.
	ForgetFollowersAfter = 24 * time.Hour
	// renewFollowersAfter is how old an entry may be before it is written again.
	renewFollowersAfter = time.Hour
	// rememberLeaversAfter is how long a removed validator must go on as a follower before it is remembered as one. Most are soon switched off.
	rememberLeaversAfter = time.Hour
)

// FollowerRecord is the followers that a validator has lately heard from. It lasts as long as the process.
type FollowerRecord struct {
	List []followerfile.Follower
	// Keep, unless it is nil, has a new list written to the disk. It must not wait for that.
	Keep func([]followerfile.Follower)
}

// followers keeps that record, and tells it to the validators that wait after a start. Package voter says why.
type followers struct {
	charter   *chain.Charter
	heights   *pending.Heights
	record    *FollowerRecord
	greeted   []*peers.Peer // the sessions in which a follower has shown its highest commit
	witnesses []*peers.Peer // those of them whose followers have no note of a restore
}

// remembered leaves out those that are revoked.
func (f *followers) remembered() (list []wire.Follower) {
	for _, known := range f.record.List {
		if len(list) < wire.MaxFollowers && !f.heights.Registries().Latest().IsRevoked(known.Key) {
			list = append(list, wire.NewFollower(known.Key, known.Name))
		}
	}
	return list
}

// heard returns those that have shown their highest commit in a session that is still open.
func (f *followers) heard() (keys []chain.PublicKey) {
	for _, p := range f.greeted[:min(len(f.greeted), wire.MaxFollowers)] {
		keys = append(keys, p.Key)
	}
	return keys
}

func (f *followers) disconnected(p *peers.Peer) {
	isGone := func(other *peers.Peer) bool { return other == p }
	f.greeted, f.witnesses = slices.DeleteFunc(f.greeted, isGone), slices.DeleteFunc(f.witnesses, isGone)
}

func (f *followers) noteWitness(p *peers.Peer) {
	if !slices.Contains(f.witnesses, p) {
		f.witnesses = append(f.witnesses, p)
	}
}

// onHeartbeat takes a follower's, which comes after the commit that begins its session.
//
// A start that still waits adds nobody to the record, or new followers with empty stores could outnumber those of
// the backup. Nor does one before the first block, so that a launch waits for no follower.
func (f *followers) onHeartbeat(p *peers.Peer, isProved bool) {
	if !slices.Contains(f.greeted, p) {
		f.greeted = append(f.greeted, p)
	}
	tip, list := f.heights.Tip(), f.record.List
	i := slices.IndexFunc(list, func(known followerfile.Follower) bool { return known.Key == p.Key })
	if !isProved || tip.Height == 0 || i >= 0 && (tip.Uptime-list[i].Seen).Abs() < renewFollowersAfter {
		return
	}
	if i < 0 && f.hasJustLeft(p.Key) {
		return
	}
	if i < 0 && len(list) >= wire.MaxFollowers {
		oldest := slices.MinFunc(list, func(a, b followerfile.Follower) int { return cmp.Compare(a.Seen, b.Seen) })
		if tip.Uptime-oldest.Seen < 2*renewFollowersAfter { // All may be connected, and would take turns for ever.
			return
		}
		i = slices.Index(list, oldest)
	}
	if list = slices.Clone(list); i >= 0 {
		list = slices.Delete(list, i, i+1)
	}
	f.keep(append(list, followerfile.Follower{Key: p.Key, Name: p.Name, Seen: tip.Uptime}))
}

// hasJustLeft reports whether a follower was a validator until a charter that has lately been announced.
func (f *followers) hasJustLeft(key chain.PublicKey) bool {
	uptime := f.heights.Tip().Uptime
	for ch := f.charter; ch.Number > 0 && uptime-ch.Link().Header.Uptime < rememberLeaversAfter; {
		if ch = ch.CharterAt(ch.From - 1); ch.IndexOf(key) >= 0 {
			return true
		}
	}
	return false
}

// forget drops those that have long been gone, and removed validators whose entries are from before their terms. It is for a validator that is at the tip.
func (f *followers) forget() {
	uptime := f.heights.Tip().Uptime
	isGone := func(known followerfile.Follower) bool {
		return uptime-known.Seen > ForgetFollowersAfter || f.hasJustLeft(known.Key) && f.charter.HasRemoved(known.Key)
	}
	if slices.ContainsFunc(f.record.List, isGone) {
		f.keep(slices.DeleteFunc(slices.Clone(f.record.List), isGone))
	}
}

func (f *followers) keep(list []followerfile.Follower) {
	if f.record.List = list; f.record.Keep != nil {
		f.record.Keep(list)
	}
}
