package node

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/validator"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store"
)

const (
	choreInterval = time.Second
	// The scrub rests this many times as long as it works, so it takes a
	// hundredth of a core or of the disk's time, whichever is slower.
	scrubRest = 100
	// scrubPause between passes keeps a short chain from being read over and over.
	scrubPause = time.Hour
)

// tendStore syncs the catalog, looks after the documents and prunes, which could keep the loop waiting.
func (n *node) tendStore(ctx context.Context) error {
	return n.repeat(ctx, "prune", func() error {
		return errors.Join(n.store.SyncCatalog(), n.store.RepairDocuments(), n.store.RecallRecent(), n.store.Prune())
	})
}

// awaitRecovery looks for the operator's order to recover. It runs by itself, because the store's chores can wait long for the disk.
func (n *node) awaitRecovery(ctx context.Context) error {
	patience := home.RecoveryLifetime // An order that was left before the start stands, as the command says.
	return n.repeat(ctx, "look for an order to recover", func() error {
		defer func() { patience = home.RecoveryPatience }()
		return n.obeyRecovery(ctx, patience)
	})
}

// repeat does a chore every so often, and ends the node once the store has failed. Any
// other failure may pass, so it is logged when it begins and the chore is tried again.
func (n *node) repeat(ctx context.Context, what string, chore func() error) error {
	for failing := false; ; {
		err := chore()
		if failure := n.store.Err(); failure != nil {
			return failure
		}
		if err != nil && !failing {
			n.log.Warn("cannot "+what+"; still trying", "error", err)
		}
		failing = err != nil
		if !sleep(ctx, monotonic.UntilBeat(choreInterval)) {
			return nil
		}
	}
}

func (n *node) obeyRecovery(ctx context.Context, patience time.Duration) error {
	ordered, names, err := n.home.Dir.TakeRecovery(time.Now().UTC())
	if errors.Is(err, home.ErrStaleRecovery) {
		n.log.Warn(err.Error())
		return nil
	}
	if ordered {
		n.log.Warn("the operator has ordered this validator to recover", "lost", names)
		if failure := n.recoverAndWait(ctx, names, patience); !n.home.Dir.IsRecoveryWaiting() { // A later order gets its own report.
			err = n.home.Dir.ReportRecovery(failure)
		}
	}
	return diskerr.Explain(err)
}

// recoverAndWait returns why the order has had no effect, or "" once the validator votes again.
// An order that fails is withdrawn, since the operator goes on to the next validator.
func (n *node) recoverAndWait(ctx context.Context, lostNames []string, patience time.Duration) (failure string) {
	isSound := func() bool {
		s := n.view.status()
		return s.Voting && !strings.Contains(s.Reason, "barge recover") && !n.isBeyondRecovery(ctx) && ctx.Err() == nil
	}
	_ = n.takeSignersRefusal() // An earlier one is not about this order.
	needed, refused := make(chan bool, 1), make(chan string, 1)
	n.call(func() {
		// A validator's index holds under one charter only, so the names are looked up on the loop, in the replica's own.
		if lost, err := n.home.Others(n.replica.Charter(), lostNames); err != nil {
			refused <- "--lost: " + err.Error()
		} else if n.role() != home.Validator {
			refused <- "it is a follower under the charter in force, and signs nothing"
		} else {
			needed <- n.replica.Recover(lost)
		}
	})
	select {
	case <-ctx.Done():
		return "the node is stopping"
	case why := <-refused:
		return why
	case isNeeded := <-needed:
		if s := n.Status(); !isNeeded && n.view.status().Voting {
			return "it votes, and has nothing to recover from"
		} else if !isNeeded && strings.Contains(s.Reason, signer.ErrMute.Error()+": ") {
			return "it cannot use its signing record now: " + s.Reason
		} else if !isNeeded {
			return "its signing record is intact, so it has nothing to recover from: " + s.Reason + ". " + givingUp
		}
	}
	for began := monotonic.Now(); !isSound(); {
		if monotonic.Now().Sub(began) > patience || n.home.Dir.IsRecoveryWaiting() || !sleep(ctx, 50*time.Millisecond) {
			break
		}
	}
	reason := n.Status().Reason
	if n.operate((*validator.Operator).WithdrawRecovery); isSound() || sleep(ctx, choreInterval/2) && isSound() {
		return ""
	}
	if refusal := n.takeSignersRefusal(); refusal != nil {
		return refusal.Error()
	} else if n.isBeyondRecovery(ctx) {
		return "it knows that the chain went further than any peer shows, and no recovery gives that up: " + reason + ". " + givingUp
	}
	return "it still does not vote, and the order is withdrawn: " + reason +
		". It needs the answers of a quorum and of every validator that is not named as lost, and every block that was committed. " + givingUp
}

func (n *node) takeSignersRefusal() error {
	if n.signer == nil {
		return nil
	}
	return n.signer.TakeRefusal()
}

// isBeyondRecovery asks the loop. The status cannot tell, since such a validator may take part in the rounds.
func (n *node) isBeyondRecovery(ctx context.Context) bool {
	answer := make(chan bool, 1)
	n.call(func() { answer <- n.role() == home.Validator && n.replica.Operator().IsBeyondRecovery() })
	select {
	case <-ctx.Done():
		return false
	case isBeyond := <-answer:
		return isBeyond
	}
}

const givingUp = `If it waits for blocks that no node has any more, see "Giving up blocks" in docs/recovery.md`

// scrub reads every block that is held, again and again, so that damage is
// found and repaired while peers still have the bytes. A pass over an archive can take
// longer than they keep them, so the blocks inside the chain's window get passes of their own.
func (n *node) scrub(ctx context.Context) error {
	for n.rebuildProgress() != nil {
		if !sleep(ctx, choreInterval) {
			return nil
		}
	}
	passes, ctx := errgroup.WithContext(ctx)
	passes.Go(func() error { return n.scrubNewest(ctx, func() uint64 { return math.MaxUint64 }) })
	passes.Go(func() error { return n.scrubHeaders(ctx) })
	passes.Go(func() error { return n.scrubNewest(ctx, n.scrubbedApart) })
	return passes.Wait()
}

// scrubbedApart returns how many blocks the window has under the newest charter, or zero if this node keeps no more than those.
func (n *node) scrubbedApart() uint64 {
	ch, storage := n.home.Genesis.NewestCharter(), n.home.Config.Storage
	if !storage.Archive && storage.Keep.Duration <= ch.Retention.Duration {
		return 0
	}
	return uint64(ch.Retention.Duration / ch.BlockInterval.Duration)
}

// scrubNewest makes pass after pass over at most so many of the newest blocks.
func (n *node) scrubNewest(ctx context.Context, blocks func() uint64) error {
	for {
		// Each pass starts anywhere, so that frequent restarts leave nothing unread.
		held := n.store.Bounds()
		count := min(blocks(), held.Tip.Height+1-held.Kept)
		start := rand.Uint64N(max(count, 1))
		for i := range count {
			began := monotonic.Now()
			if err := n.scrubBlock(held.Tip.Height + 1 - count + (start+i)%count); err != nil {
				return err
			}
			if !sleep(ctx, min(scrubRest*time.Since(began), 5*time.Second)) {
				return nil
			}
		}
		if !sleep(ctx, scrubPause) {
			return nil
		}
	}
}

// scrubHeaders makes pass after pass over the files of headers, which outlast their blocks.
func (n *node) scrubHeaders(ctx context.Context) error {
	for {
		count := n.store.HeaderFiles() + 1 // with the draft
		start := rand.Uint64N(count)
		for i := range count {
			began, file := monotonic.Now(), (start+i)%count
			switch repaired, err := n.store.RepairHeaders(file); {
			case repaired:
				n.log.Warn("the scrub has written a damaged file of headers again", "file", file)
			case diskerr.Is(err) && n.store.Err() == nil:
				n.log.Warn("the scrub skips a file of headers until its next pass", "file", file, "error", err)
			case err != nil:
				return err
			}
			if !sleep(ctx, min(scrubRest*time.Since(began), 5*time.Second)) {
				return nil
			}
		}
		if !sleep(ctx, scrubPause) {
			return nil
		}
	}
}

func (n *node) scrubBlock(height uint64) error {
	err := n.store.Check(height)
	n.metrics.scrubbed.Inc()
	if store.Repairable(err) { // It may be only the catalog, which needs no peer.
		if err = n.store.RepairCatalog(height); err == nil {
			err = n.store.Check(height)
		}
	}
	if store.Repairable(err) {
		n.log.Warn("the scrub cannot read a block, which will be fetched again", "height", height, "error", err)
		n.Repair(height)
		return nil
	}
	if errors.Is(err, chain.ErrUnknownCharter) { // All else of the block is sound, and a later pass may have the charter.
		return nil
	}
	if diskerr.Is(err) && n.store.Err() == nil {
		n.log.Warn("the scrub skips a block until its next pass", "height", height, "error", err)
		return nil
	}
	return err
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
