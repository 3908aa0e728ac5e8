package node

import (
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store"
)

// LastOrder returns the order that a home goes by, and has its genesis obey that.
func LastOrder(h *home.Home) (forks.Order, error) { return h.ObeyLastOrder() }

// earlierOrders returns the signed ones that the node has gone by before its last.
func (n *node) earlierOrders() []chain.Order {
	return slices.DeleteFunc(slices.Clone(n.home.Genesis.Orders()), func(o chain.Order) bool { return o.Era >= n.order.Era || !o.IsSigned() })
}

// keepOrder stores an order that a peer has passed on. It lies where it outlasts an empty or restored data/.
func keepOrder(h *home.Home, o forks.Order, log *slog.Logger) error {
	log.Warn("a peer has passed on an order of the operator", "era", o.Era, "last_kept_height", o.Height)
	return writeOrder(h, o, home.OrderFile)
}

// copyUnsignedOrder keeps one under its number. A verifier needs it also after the next order has replaced its file, and no status shows it then.
func copyUnsignedOrder(h *home.Home, o forks.Order, log *slog.Logger) {
	if o.Era == 0 || o.IsSigned() {
		return
	}
	if err := writeOrder(h, o, fmt.Sprintf(home.UnsignedOrderFile, o.Era)); err != nil { // A full disk must not keep the node from serving.
		log.Warn("cannot keep a copy of the unsigned order, which a verifier may need later", "error", err.Error())
	}
}

// keepEndorsedOrder stores one that the home's keys are about to endorse. The home then goes by it even if its order.json is lost or put back.
func keepEndorsedOrder(h *home.Home, o forks.Order) error {
	o.Ancestors, o.Drafted = nil, 0
	return writeOrder(h, o, fmt.Sprintf(home.EndorsedOrderFile, o.Era))
}

func writeOrder(h *home.Home, o forks.Order, name string) error {
	data, err := home.EncodeOrder(h.Genesis, o)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(vfs.Default, h.StateDir()); err != nil {
		return err
	}
	file, err := durable.Replace(vfs.Default, filepath.Join(h.StateDir(), name), data)
	if err != nil {
		return fmt.Errorf("cannot store the operator's order %d: %w", o.Era, err)
	}
	return file.Close()
}

// RefuseStaleOrder keeps a node from obeying and spreading an order whose draft is older than a block that it gives up.
// Its operator cannot have meant that block. One whose time has yet to come says nothing, and no new draft could be later.
// A draft whose time has yet to come may be older than any block.
func RefuseStaleOrder(h *home.Home, o forks.Order, s *store.Store) error {
	return refuseStaleOrder(h, o, s, math.MaxInt64)
}

// believedDraftLag is how long after its kept block a draft may be dated, for a starting node to believe that date.
// Only the drafting machine's clock vouches for a later one, and a fast clock would make a stale draft look fresh.
const believedDraftLag = time.Hour

func refuseStaleOrder(h *home.Home, o forks.Order, s *store.Store, believedLag time.Duration) error {
	if o.Drafted == 0 {
		return nil
	}
	last, err := s.LastCommit()
	if err != nil || last == nil || last.Certificate.Era >= o.Era {
		return err
	}
	tip := last.Header
	if kept, known := o.KeptAt(tip.Height); kept == last.Certificate.Digest || !known && tip.Height < o.Height && last.Certificate.Era <= o.Branch {
		return nil
	}
	now, slack := chain.TimeOf(time.Now().UTC()), h.Genesis.ClockBound.Duration
	keptAt := h.Genesis.Time
	if !o.Chosen.IsZero() {
		keptAt = o.Chosen.Header().Time
	}
	when := fmt.Sprintf("was committed %s after the order's draft", tip.Time.Sub(o.Drafted))
	switch made := tip.Time.Add(-slack); {
	case made > now:
		return nil
	case o.Drafted > now.Add(slack):
		when = fmt.Sprintf("may have been committed after the order's draft, since that is dated %s ahead of this machine's clock", o.Drafted.Sub(now).Round(time.Second))
	case made > o.Drafted:
	case o.Drafted.Sub(keptAt) > believedLag:
		when = fmt.Sprintf("may have been committed after the order's draft, since only one clock says that this was written %s after its block", o.Drafted.Sub(keptAt).Round(time.Second))
	default:
		return nil
	}
	return fmt.Errorf("order %d would give up block %d, which %s. "+
		"If the chain runs under that order already, move this node's store away, or name the last block that both branches share in 'barge rewind --to'. "+
		"If not, put back the %s that this node had before, or remove it if it had none, and make the order from a new draft",
		o.Era, tip.Height, when, h.Dir.Path(home.OrderFile))
}

// refuseDraft keeps a validator that has lost its home from beginning an era by a draft. Every quorum then has an honest member
// that knows the charters and orders which the era must wait for: from the operator's notes, or because it has seen them.
// A remote signer's note counts as the home's own, once the signer has shown it.
func refuseDraft(h *home.Home, o forks.Order, s *store.Store, isSignerRestored bool) error {
	if !o.IsDraft || !h.MayValidate() || !isSignerRestored && !h.MayHaveForgotten() {
		return nil
	}
	if last, err := s.LastCommit(); err != nil || last != nil && last.Certificate.Era >= o.Era {
		return err
	}
	return fmt.Errorf("order %d is only a draft, and this validator's home or signer is restored or new, so neither may know of later validators that could go on beside its era. "+
		"If the chain runs under that order already, write its draft with 'barge order --home %s --in-force --output draft.json'. If not, take the draft that you have. "+
		"Finish it on the operator's machine with 'barge order --draft draft.json --genesis genesis.json --output order.json', even without the key, and copy the result to %s",
		o.Era, h.Dir, h.Dir.Path(home.OrderFile))
}
