package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/barge-chain/barge/chain"
)

// The operator can give blocks up, and their certificates stay valid for ever. But each block since is certified in a later [chain.Era].
// So once a client has seen one of those, or has been told, a certificate of an earlier era is overruled: its block may be of either branch.
// So is one of a retired charter, whose keys could sign anything.

// ErrGivenUp ends [Client.Blocks] and [Client.Follow] if the chain no longer has the last block that they read.
// Undo what came from the blocks that the operator has given up, and read on from before them.
var ErrGivenUp = errors.New("the chain has changed, and has given up blocks")

var errOverruled = errors.New("it has no block from after the operator's last order and the last change of the charter")

// checkEvery is how many overruled blocks of a stream are held until the last of them is checked. Its hash covers the others.
const checkEvery = 32

func eraOf(b chain.Certified) chain.Era { return b.Certificate().Era }

// compareBlocks orders blocks by when they were made. A branch that was given up may be the higher one.
func compareBlocks(a, b chain.Certified) int {
	return cmp.Or(cmp.Compare(eraOf(a), eraOf(b)), cmp.Compare(a.Header().Height, b.Header().Height))
}

// isOverruled reports whether a later era or charter than a block's is known to have begun.
func (c *calendar) isOverruled(b chain.Certified) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.overrules(b)
}

// overrules is the same for one who holds the mutex.
func (c *calendar) overrules(b chain.Certified) bool {
	return eraOf(b) < c.ordered() || !c.highest.IsZero() && eraOf(b) < eraOf(c.highest) || c.isRetired(b)
}

// isRetired also holds for a block that was verified before a charter was learned which it contradicts.
func (c *calendar) isRetired(b chain.Certified) bool {
	_, err := c.genesis.CharterNamed(b.Header().Height, b.Header().Charter)
	return err != nil || c.genesis.IsRetired(b.Certificate().Height)
}

// era returns the latest that is known.
func (c *calendar) era() chain.Era {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.highest.IsZero() {
		return c.ordered()
	}
	return max(c.ordered(), eraOf(c.highest))
}

// blockFrom returns a node's block at a height, unless that has been given up. The node may not know, or not say, so the others are heard first.
func (c *Client) blockFrom(ctx context.Context, n Node, v view, height uint64) (Section, error) {
	return c.whileKept(ctx, n, func(ctx context.Context) (Section, error) { return c.certifiedFrom(ctx, n, v, height) })
}

// whileKept is [Client.blockFrom] for any way to get a block that was once committed.
func (c *Client) whileKept(ctx context.Context, n Node, get func(context.Context) (Section, error)) (Section, error) {
	ctx, stop := c.hearNodes(ctx)
	defer stop()
	block, err := get(ctx)
	if err == nil {
		err = c.awaitEra(ctx)
	}
	if err == nil {
		err = c.checkKept(ctx, n, block.Certified)
	}
	if err != nil {
		return Section{}, err
	}
	return block, nil
}

// requireCurrent is [Client.checkKept] for a block that was not read just now. Without [Config.AllowStale] it first waits for a fresh testimony.
func (c *Client) requireCurrent(ctx context.Context, n Node, block chain.Certified) error {
	if fresh, _ := c.calendar.testifiedSince(time.Now().Add(-goodFor)); fresh.IsZero() && !c.takesStale(ctx) {
		ctx, stop := c.hearNodes(ctx)
		defer stop()
		if _, err := c.awaitValidators(ctx); err != nil {
			return err
		}
	}
	return c.checkKept(ctx, n, block)
}

// isCurrent reports whether [Client.requireCurrent] would pass a block without a request.
func (c *Client) isCurrent(block chain.Certified) bool {
	fresh, _ := c.calendar.testifiedSince(time.Now().Add(-goodFor))
	return (c.allowStale || !fresh.IsZero()) && c.calendar.fateOf(block) == kept
}

// newest returns the answer of a survey, unless a testimony shows that its block is from before an order. It then asks again.
func newest[T any](ctx context.Context, c *Client, s survey[T], blockOf func(T) chain.Certified) (none T, _ error) {
	if c.allowStale {
		return s.run(ctx, c)
	}
	ctx, stop := c.hearNodes(ctx)
	defer stop()
	for {
		answer, err := s.run(ctx, c)
		if err != nil {
			return none, err
		}
		if _, err := c.awaitValidators(ctx); err != nil {
			return none, err
		} else if !c.calendar.isOverruled(blockOf(answer)) {
			return answer, nil
		}
	}
}

// askUnlessGivenUp is [ask] for a read that rests on a block. It ends with [ErrGivenUp] once that is known to be given up, since no node could then answer.
// A node that fails is asked for its last block, which shows a later era however short the new branch is.
func askUnlessGivenUp[T any](ctx context.Context, c *Client, block chain.Certified, try attempt[T]) (none T, _ error) {
	answer, err := ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) (*T, error) {
		if c.calendar.fateOf(block) == givenUp {
			return nil, nil
		}
		value, err := try(ctx, n)
		if err != nil && !isFinal(err) {
			_, _, _ = c.lastFrom(ctx, n) // The calendar learns of it.
		}
		return &value, err
	})
	switch {
	case err != nil:
		return none, err
	case answer == nil:
		return none, errGivenUp(block)
	}
	return *answer, nil
}

// requireKept returns once a block is proved to be still on the chain, or with [ErrGivenUp].
func (c *Client) requireKept(ctx context.Context, block chain.Certified) error {
	_, err := askUnlessGivenUp(ctx, c, block, func(ctx context.Context, n Node) (struct{}, error) {
		return struct{}{}, c.checkKept(ctx, n, block)
	})
	return err
}

func errGivenUp(block chain.Certified) error {
	return fmt.Errorf("%w: block %d is one of them, and earlier ones may be", ErrGivenUp, block.Header().Height)
}

// blockAfter returns the child of a block, or [ErrGivenUp]. It does not wait for the new branch to become as long as the old.
func (c *Client) blockAfter(ctx context.Context, v view, last chain.Certified) (Section, error) {
	block, err := askUnlessGivenUp(c.calendar.readOf(ctx, last.Header().Height+1), c, last, func(ctx context.Context, n Node) (Section, error) {
		return c.blockFrom(ctx, n, v, last.Header().Height+1)
	})
	if err == nil && block.Header().Parent != last.Hash() {
		return Section{}, errGivenUp(last)
	}
	return block, err
}

// descendants yields a node's blocks after last, for as long as each is genuine, follows from the one before and has not been given up.
func (c *Client) descendants(ctx context.Context, n Node, v view, last Section) iter.Seq[Section] {
	return func(yield func(Section) bool) {
		var held []Section
		for block, err := range c.proven(ctx, n, v, last.Header().Height+1) {
			if err != nil || block.Header().Parent != last.Hash() {
				return
			}
			if last, held = block, append(held, block); c.calendar.isOverruled(block.Certified) && len(held) < checkEvery {
				continue
			}
			if c.requireCurrent(ctx, n, block.Certified) != nil {
				return
			}
			for _, block := range held {
				if !yield(block) {
					return
				}
			}
			held = held[:0]
		}
	}
}
