package validator

import (
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/storage/restorenote"
)

// trust decides whether a recovery may go by the peers' word. A forgotten vote may have decided a block that only absent nodes have,
// and a peer that lies or has missed it shows nothing of that. So a recovery can fork the chain wherever the quorum needs one,
// unless the validator cannot have voted yet. An order cannot, so that is the way on unless the operator insists.
type trust struct {
	guard    *forks.Guard
	note     *restorenote.Kept
	isForced bool // The operator has given the last order to recover with --force.
}

// isSafe holds after an order that was made since the loss, and for a home that barge restore has made before the launch, until the era has a block.
func (t *trust) isSafe(lacksBlobs bool) bool {
	era, note := t.guard.Era(), t.note.Note
	if last := t.guard.Highest(); lacksBlobs || last != nil && last.Certificate.Era >= era {
		return false
	} else if era == 0 {
		return note.Since > 0 && !note.Found
	}
	return !note.HoldsIn(era) || note.StoreOnly && note.Found
}

func (t *trust) allows(lacksBlobs bool) bool { return t.isForced || t.isSafe(lacksBlobs) }

// LostRecords is the part of the manual that every status names if a recovery could let its validator vote.
const LostRecords = "'Lost signing records' in docs/troubleshooting.md"

// advice says how to go on with a lost record, or a lock whose blobs are lost.
func (t *trust) advice(lacksBlobs bool) string {
	if t.isSafe(lacksBlobs) {
		return "run barge recover: see " + LostRecords
	}
	return "start every node, and then make an order: see " + LostRecords
}

// adviceWithout says how a recovery goes on without the answers of some validators.
func (t *trust) adviceWithout(names string, lacksBlobs bool) string {
	switch {
	case t.isSafe(lacksBlobs):
		return "run barge recover --lost " + names + ": see " + LostRecords
	case t.isForced:
		return "run barge recover --lost " + names + " --force: see " + LostRecords
	}
	return "make an order: see " + LostRecords
}
