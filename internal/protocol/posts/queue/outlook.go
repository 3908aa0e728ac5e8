package queue

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// fewestReports is how many validators must say that there is no room, so that one liar cannot.
const fewestReports = 2

// Outlook is what a follower knows of the validators' queue. With it the follower
// can refuse a flood before any of it has left, and only such a refusal is final.
type Outlook struct {
	genesis *chain.Genesis
	reports []*report
}

type report struct {
	from chain.PublicKey
	at   time.Time
	load *Load // with what the follower has taken on since
}

// NewOutlook returns an Outlook with no reports, which refuses nothing.
func NewOutlook(g *chain.Genesis) *Outlook { return &Outlook{genesis: g} }

// Report takes what a validator's heartbeat says of its queue.
func (o *Outlook) Report(from chain.PublicKey, waiting []wire.Waiting, r *chain.Registry, now time.Time) {
	fresh := &report{from, now, NewLoad(o.genesis, r)}
	for _, w := range waiting {
		fresh.load.Add(Account{w.Namespace, w.Author}, w.Blobs)
	}
	o.expire(now)
	o.reports = append(slices.DeleteFunc(o.reports, func(r *report) bool { return r.from == from }), fresh)
}

// Take adds an account's blobs to the reported queues, and reports whether they may be
// taken on. They may, unless at least two validators have reported and none has room.
func (o *Outlook) Take(a Account, blobs int, leeway Leeway, now time.Time) bool {
	o.expire(now)
	hasRoom := func(r *report) bool { return r.load.Fits(a, blobs, leeway) }
	if len(o.reports) >= fewestReports && !slices.ContainsFunc(o.reports, hasRoom) {
		return false
	}
	for _, r := range o.reports {
		r.load.Add(a, blobs)
	}
	return true
}

func (o *Outlook) expire(now time.Time) {
	o.reports = slices.DeleteFunc(o.reports, func(r *report) bool { return now.Sub(r.at) > timing.HeartbeatOverdue })
}
