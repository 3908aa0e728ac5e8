package node

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/validator"
	"github.com/barge-chain/barge/internal/storage/diskerr"
)

const choreInterval = time.Second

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
	ordered, order, err := n.home.Dir.TakeRecovery(time.Now().UTC())
	if errors.Is(err, home.ErrStaleRecovery) {
		n.log.Warn(err.Error())
		return nil
	}
	if ordered {
		n.log.Warn("the operator has ordered this validator to recover", "lost", order.Lost, "forced", order.IsForced)
		if failure := n.recoverAndWait(ctx, order, patience); !n.home.Dir.IsRecoveryWaiting() { // A later order gets its own report.
			err = n.home.Dir.ReportRecovery(failure)
		}
	}
	return diskerr.Explain(err)
}

// recoverAndWait returns why the order has had no effect, or "" once the validator votes again, or waits only for others.
// An order that fails is withdrawn, since the operator goes on to the next validator.
func (n *node) recoverAndWait(ctx context.Context, order home.Recovery, patience time.Duration) (failure string) {
	isSound := func() bool {
		s := n.view.status()
		return s.Voting && !strings.Contains(s.Reason, validator.LostRecords) && !n.askOperator(ctx, (*validator.Operator).IsBeyondRecovery) && ctx.Err() == nil
	}
	_ = n.takeSignersRefusal() // An earlier one is not about this order.
	needed, refused := make(chan bool, 1), make(chan string, 1)
	n.call(func() {
		// A validator's index holds under one charter only, so the names are looked up on the loop, in the replica's own.
		if lost, err := n.home.Others(n.replica.Charter(), order.Lost); err != nil {
			refused <- "--lost: " + err.Error()
		} else if n.role() != home.Validator {
			refused <- "it is a follower under the charter in force, and signs nothing"
		} else {
			needed <- n.replica.Recover(lost, order.IsForced)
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
	} else if n.askOperator(ctx, (*validator.Operator).HasRecovered) {
		return ""
	} else if wait := n.Status().Wait; wait != nil && wait.Restored {
		return "too many validators were restored, and no recovery gives up the blocks that an absent node may have: " + reason
	} else if n.askOperator(ctx, (*validator.Operator).NeedsOthers) {
		return "after barge restore it recovers only if every validator answers, and those with intact records hold a third of the power and are no quorum: " + reason
	} else if n.askOperator(ctx, (*validator.Operator).IsBeyondRecovery) {
		return "it knows that the chain went further than any peer shows, and no recovery gives that up: " + reason + ". " + givingUp
	} else if !order.IsForced && n.askOperator(ctx, (*validator.Operator).CouldFork) {
		return "a recovery could fork the chain, since an absent node may have blocks of which the others say nothing, and an order cannot: " + reason + ". " + givingUp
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

// askOperator asks the loop. The status cannot tell, since a validator that is beyond recovery may take part in the rounds.
func (n *node) askOperator(ctx context.Context, question func(*validator.Operator) bool) bool {
	answer := make(chan bool, 1)
	n.call(func() { answer <- n.role() == home.Validator && question(n.replica.Operator()) })
	select {
	case <-ctx.Done():
		return false
	case isSo := <-answer:
		return isSo
	}
}

const givingUp = `If it waits for blocks that no node has any more, see "Giving up blocks" in docs/recovery.md`

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
