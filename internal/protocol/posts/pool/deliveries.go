package pool

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Deliveries is the one rule for sending a post again:
//
//	A standby is sent the post when it has not confirmed it for [timing.PostWait].
//
// A standby confirms a post that it holds itself, or that it sees moving up the validators' queue. So no
// standby's word counts for another: if one of k standbys is honest, then within k-1 waits it has the post
// in its queue or is sent the bytes, however full the blocks are and whatever the others say. A post goes to one
// standby in each wait, or to the next as soon as one refuses it. The wait for a standby doubles each time
// that it is sent the post, so a silent one costs at most eight copies in a signature's lifetime.
type Deliveries struct {
	began          time.Time
	last, previous *delivery // to the standby that was last sent the post, and to the one before
	all            []*delivery
}

// delivery is what one standby has been sent of a post, and has said about it.
type delivery struct {
	peer      chain.PublicKey
	known     time.Time // since when it has been asked about the post
	sent      time.Time
	confirmed time.Time
	sends     int
	refused   bool
}

// maxDoublings keeps the wait from overflowing. A post can wait through a stall of any length.
const maxDoublings = 7

func (d *Deliveries) find(peer chain.PublicKey) *delivery {
	if i := slices.IndexFunc(d.all, func(to *delivery) bool { return to.peer == peer }); i >= 0 {
		return d.all[i]
	}
	return nil
}

func (d *Deliveries) add(peer chain.PublicKey, now time.Time) *delivery {
	to := d.find(peer)
	if to == nil {
		to = &delivery{peer: peer, known: now}
		d.all = append(d.all, to)
	}
	return to
}

func (d *Deliveries) sends(peer chain.PublicKey) int {
	if to := d.find(peer); to != nil {
		return to.sends
	}
	return 0
}

// Begun reports whether the post has been sent to anybody.
func (d *Deliveries) Begun() bool { return d.last != nil }

// Age returns how long ago it was first sent, or zero.
func (d *Deliveries) Age(now time.Time) time.Duration {
	if !d.Begun() {
		return 0
	}
	return now.Sub(d.began)
}

// Next returns which of some standbys is the first to be due, and when. Among equals it is one that has
// not been sent the post, and then the earlier in the list. It also forgets the peers that
// are standbys no more, and starts the wait of one that is new.
func (d *Deliveries) Next(standbys []chain.PublicKey, now time.Time) (peer chain.PublicKey, due time.Time, ok bool) {
	d.all = slices.DeleteFunc(d.all, func(to *delivery) bool { return !slices.Contains(standbys, to.peer) })
	for _, standby := range standbys {
		if d.Begun() {
			d.add(standby, now)
		}
		if at := d.Due(standby); !ok || at.Before(due) || at.Equal(due) && d.sends(standby) < d.sends(peer) {
			peer, due, ok = standby, at, true
		}
	}
	return peer, due, ok
}

// Due returns when a standby should be sent the post.
func (d *Deliveries) Due(peer chain.PublicKey) time.Time {
	to := d.find(peer)
	if !d.Begun() || to == nil || d.last.refused && to.sends == 0 && to.confirmed.IsZero() {
		return time.Time{}
	}
	quietSince := slices.MaxFunc([]time.Time{to.known, to.confirmed, d.last.sent}, time.Time.Compare)
	return slices.MaxFunc([]time.Time{
		quietSince.Add(timing.PostWait), to.sent.Add(timing.PostWait << min(to.sends, maxDoublings)),
	}, time.Time.Compare)
}

// Send records that a standby is being sent the post.
func (d *Deliveries) Send(peer chain.PublicKey, now time.Time) {
	if !d.Begun() {
		d.began = now
	}
	d.last, d.previous = d.add(peer, now), d.last
	d.last.sent, d.last.refused = now, false
	d.last.sends++
}

// Confirm records a standby's word that the post is on its way.
func (d *Deliveries) Confirm(peer chain.PublicKey, now time.Time) {
	if to := d.find(peer); to != nil {
		to.confirmed, to.refused = now, false
	}
}

// Refuse records that a peer has no room for the post, and reports whether it had been sent it.
func (d *Deliveries) Refuse(peer chain.PublicKey) bool {
	to := d.find(peer)
	if d.sends(peer) == 0 {
		return false
	}
	to.refused = true
	return true
}

// RefusedByAll reports whether each of some standbys has refused the post.
func (d *Deliveries) RefusedByAll(standbys []chain.PublicKey) bool {
	return !slices.ContainsFunc(standbys, func(peer chain.PublicKey) bool { return d.find(peer) == nil || !d.find(peer).refused })
}

// Unanswered returns the standby that has just been sent the post, if it has said nothing yet.
func (d *Deliveries) Unanswered(now time.Time) (chain.PublicKey, bool) {
	peer, mute := d.Mute()
	return peer, mute && now.Sub(d.last.sent) < timing.PostWait
}

// Mute returns the standby that was last sent the post, if it has never answered.
func (d *Deliveries) Mute() (chain.PublicKey, bool) {
	if to := d.last; to != nil && !to.refused && to.confirmed.Before(to.sent) {
		return to.peer, true
	}
	return chain.PublicKey{}, false
}

// Accept is [Deliveries.Confirm] for a standby's answer to the post itself. If that is prompt, the standby
// would have confirmed the post in time had it been queued. Accept then returns who should have queued it.
func (d *Deliveries) Accept(peer chain.PublicKey, now time.Time) (failed chain.PublicKey, ok bool) {
	waiting, prompt := d.Unanswered(now)
	d.Confirm(peer, now)
	if to := d.previous; prompt && waiting == peer && to != nil && to.peer != peer && !to.refused {
		return to.peer, true
	}
	return chain.PublicKey{}, false
}
