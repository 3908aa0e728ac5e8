package followtree

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// replacement takes a validator's one place from its child when most of the followers
// that are connected to it have long been unfed. Nobody can prove that a child withholds,
// so the validator goes by how the others fare. It takes most of them, or any liar could oust an honest child.
type replacement struct {
	reports   []report
	since     time.Time        // since when most have been unfed, or when the last successor was drawn
	successor *chain.PublicKey // who may take the child's place
}

// report is what a follower's last heartbeat said.
type report struct {
	from chain.PublicKey
	fed  bool
}

func (rp *replacement) note(r report) {
	if i := slices.IndexFunc(rp.reports, func(old report) bool { return old.from == r.from }); i >= 0 {
		rp.reports[i] = r
	} else {
		rp.reports = append(rp.reports, r)
	}
}

// Review is for a validator to call at each commit. If most followers have been unfed for too long, it draws
// one of them as successor. It is by lot, because a place that went to the first to ask would go to a liar.
func (rp *replacement) Review(now time.Time, random *rand.Rand) {
	var unfed []chain.PublicKey
	for _, r := range rp.reports {
		if !r.fed {
			unfed = append(unfed, r.from)
		}
	}
	switch {
	case 2*len(unfed) <= len(rp.reports):
		rp.since, rp.successor = time.Time{}, nil
	case rp.since.IsZero():
		rp.since = now // Not the last commit's time: the chain may have stalled since.
	case now.Sub(rp.since) >= timing.ReplaceChildAfter:
		rp.since, rp.successor = now, &unfed[random.IntN(len(unfed))]
	}
}
