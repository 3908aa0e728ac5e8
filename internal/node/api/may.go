package api

import (
	"cmp"
	"context"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/protocol/clock"
	"github.com/barge-chain/barge/internal/storage/store"
)

// This file decides whether a node may give an answer. The bytes of a commitment are right for good. What a height holds is right
// until the operator gives blocks up, so it needs a quorum's recent word. That the chain lacks something is right only as of some block,
// so it needs a quorum's word from after the question came. journal/reads.md has the argument.

// need is a set of things that must hold of the node.
type need uint

const (
	needsIndex    need = 1 << iota // It is not rebuilding its index. The store's range does not show that.
	needsBranch                    // It knows of no order or charter that may have given its blocks up.
	needsLive                      // It believes that it keeps up with the chain. A liar can prolong that, so it proves nothing.
	needsPace                      // It is live, or a follower that lacks only blobs which are on their way.
	needsWord                      // A quorum has lately shown that there is no order which it lacks, or the caller takes stale answers.
	needsAnswered                  // Its store has the blocks of all the receipts that it has given, so a writer finds its own post.
	needsCurrent                   // It has all that had been committed when it was asked.
	needsWindow                    // The block is in its window.
	needsBlock                     // It has not skipped the block.
	needsDate                      // The chain cannot have expired the block without its knowing.
)

// basis is what an answer rests on.
type basis struct {
	needs need
	place store.Placement // of the block or the blob, for the needs that concern one
}

var (
	// onBranch is for a post, which could get its receipt from a block that was given up, and for what the registry refuses.
	onBranch = basis{needs: needsBranch}
	// fromIndex is for a read by a commitment or a pointer.
	fromIndex = basis{needs: needsIndex | needsBranch}
	// byHeight is for a read that names no hash.
	byHeight = basis{needs: needsIndex | needsBranch | needsWord}
	// whileLive is for a request that another node would serve better than one that is behind.
	whileLive = basis{needs: needsBranch | needsLive}
	// whileKeepingUp is for a request that waits for the chain.
	whileKeepingUp = basis{needs: needsBranch | needsPace}
	// atTip is for a read of the latest block, or of the state that follows from it.
	atTip = basis{needs: needsBranch | needsLive | needsWord | needsAnswered}
	// asOfNow is for a final refusal. The request must hold no turn.
	asOfNow = basis{needs: needsBranch | needsLive | needsCurrent}
)

// inWindow is for a block that has been found.
func inWindow(height uint64) basis { return basis{needsWindow, store.Placement{Height: height}} }

// wholeBlock is for all that the block at a height has.
func wholeBlock(height uint64) basis {
	return basis{byHeight.needs | needsWindow | needsBlock, store.Placement{Height: height}}
}

// bytesAt is for the bytes of a blob that has been found.
func bytesAt(place store.Placement) basis { return basis{needsWindow | needsDate, place} }

// mayAnswer returns the refusal, if the node may not give an answer that rests on something. It may wait for a quorum.
// It comes after the checks of a request's form, so that a mistake is called one.
func (s *server) mayAnswer(ctx context.Context, on basis) error {
	has := func(n need) bool { return on.needs&n != 0 }
	var status client.Status
	if has(needsIndex | needsLive | needsPace) {
		status = s.Backend.Status()
	}
	switch {
	case has(needsIndex) && status.Rebuild != nil:
		return notLive(status)
	case has(needsBranch) && !s.Backend.IsOnChosenBranch():
		return refuse(client.ErrUnavailable, "This node cannot tell yet whether its blocks are on the chosen branch, since the operator has given blocks up or it lacks a charter. Ask again, or ask another node.")
	case has(needsLive) && !status.State.IsAtTip(), has(needsPace) && !keepsUp(status):
		return notLive(status)
	}
	if has(needsWord) && s.lacksWord(ctx) != nil {
		if err := s.awaitWord(ctx); err != nil {
			return err
		}
		on.needs &^= needsWord
		return s.mayAnswer(ctx, on) // An order may have come meanwhile.
	}
	switch height := on.place.Height; {
	case has(needsAnswered):
		return s.awaitAnswered(ctx)
	case has(needsCurrent):
		return s.confirm(ctx)
	case has(needsWindow) && s.isGone(height, s.bounds()):
		return s.expired(height)
	case has(needsBlock) && !s.holds(ctx, height):
		return s.stillSought(height)
	case has(needsDate):
		return s.checkDate(ctx, on.place)
	}
	return nil
}

func notLive(status client.Status) error {
	return refuse(client.ErrUnavailable, "This node is %s. Ask again, or ask another node.", stateOf(status))
}

func stateOf(status client.Status) string {
	if status.Reason != "" {
		return string(status.State) + " (" + status.Reason + ")"
	}
	return string(status.State)
}

func (s *server) cannotKnow() error {
	return refuse(client.ErrUnavailable, "This node is at height %d and cannot know yet. Ask again, or ask another node.", s.Store.Bounds().Tip.Height)
}

// checkDate refuses a blob that is in this node's window, if the chain may have expired it without the node's knowing.
func (s *server) checkDate(ctx context.Context, place store.Placement) error {
	now, window := s.Backend.Clock(), s.windowAt(place.Height)
	if s.Archive || now.Time.Sub(place.Time) <= window {
		return nil
	}
	c := connectionOf(ctx)
	switch err := s.mayAnswer(ctx, whileLive); {
	case err == nil: // The block that has made it live again may have ended many windows at once.
		c.rest()
		s.Backend.ReviewWindow(ctx)
	case now.Time <= s.keptUntil(place.Height):
		return nil
	case s.mayHaveExpired(place, now, window):
		return err
	case !now.Adrift || s.word.wasEverGiven():
		return nil
	default: // Either the disk is old or the clock is ahead, and only the validators can tell which.
		c.rest()
		if err := s.confirm(ctx); err != nil {
			return err
		}
	}
	return cmp.Or(c.work(), s.mayAnswer(ctx, inWindow(place.Height)))
}

func (s *server) windowAt(height uint64) time.Duration {
	return max(s.Keep, s.Genesis.CharterAt(height).Retention.Duration)
}

// keptUntil returns the last date through which a receipt of this height or a lower one holds. Blocks expire in order, so
// the block lasts as long. Such a receipt may be for an older copy of the same bytes, from wrong clocks or under a longer retention.
func (s *server) keptUntil(height uint64) (until chain.Time) {
	atTip := s.latestReceiptDate(s.Store.Bounds().Tip.Height) // It is earlier only if the operator has ended a pause.
	for ; height > 0; height = max(1, s.Genesis.CharterAt(height).From) - 1 {
		until = max(until, min(atTip, s.latestReceiptDate(height)).Add(s.windowAt(height)))
	}
	return until
}

// latestReceiptDate returns that of all blocks through a height, or zero if the header is unreadable.
func (s *server) latestReceiptDate(height uint64) chain.Time {
	brief, err := s.Store.Brief(height)
	if err != nil {
		return 0
	}
	return brief.Header().ReceiptDate().Add(brief.Pause)
}

// mayHaveExpired reports whether a chain that has gone on without this node could have expired a blob that is past its date.
//
// The date alone cannot tell, since the node's clock may be wrong by any amount.
// So the blocks must add up too: those that the node knows of, and those that
// could have been made while it has been waiting for one.
func (s *server) mayHaveExpired(place store.Placement, now clock.Reading, window time.Duration) bool {
	left := s.Genesis.BlocksLeft(window, place.Height, s.Store.Bounds().Tip.Height) - now.SinceCommit
	if sync := s.Backend.Status().Sync; sync != nil {
		left = min(left, s.Genesis.BlocksLeft(window, place.Height, sync.Target))
	}
	return left < 0
}
