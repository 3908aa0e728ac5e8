package followtree

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// tenure keeps a child that withholds from holding a validator's one place for
// good. Nobody can prove that it does, so the validator goes by how its other
// followers fare. It takes most of them, or any liar could oust an honest child.
type tenure struct {
	reports []report
	since   time.Time        // when the famine, or the child's chance to end it, began
	heir    *chain.PublicKey // who may take the child's place
}

// report is what a follower's last heartbeat said.
type report struct {
	from chain.PublicKey
	fed  bool
}

func (t *tenure) note(r report) {
	if i := slices.IndexFunc(t.reports, func(old report) bool { return old.from == r.from }); i >= 0 {
		t.reports[i] = r
	} else {
		t.reports = append(t.reports, r)
	}
}

// Review is for a validator to call at each commit. In a famine it draws an
// heir by lot, because a place that went to the first to ask would go to a liar.
func (t *tenure) Review(now time.Time, random *rand.Rand) {
	var unfed []chain.PublicKey
	for _, r := range t.reports {
		if !r.fed {
			unfed = append(unfed, r.from)
		}
	}
	switch {
	case 2*len(unfed) <= len(t.reports):
		t.since, t.heir = time.Time{}, nil
	case t.since.IsZero():
		t.since = now // Not the last commit's time: the chain may have stalled since.
	case now.Sub(t.since) >= timing.ReplaceChildAfter:
		t.since, t.heir = now, &unfed[random.IntN(len(unfed))]
	}
}
