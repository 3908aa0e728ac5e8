package archive

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/flow"
	"github.com/barge-chain/barge/internal/limit"
)

const (
	// parallelChecks is how many objects are read at once however slow the link is.
	parallelChecks = 8
	// sweptAtOnce is how many segments a sweep checks before it looks for newer doubts, so that a stream of those cannot starve the older ones.
	sweptAtOnce = 8
	// sweepsPerWindow is how often a height is checked while the nodes can still replace it.
	sweepsPerWindow = 3
	// mostGaps is how many there may be before a check stops splitting them, since the progress lists each. The heights inside are still served.
	mostGaps = 256
)

// checker makes the progress agree with the store, by reading and verifying every object of a height.
type checker struct{ *Archive }

// sweep checks the unchecked heights until ctx ends. It begins with the newest, which a copy of a running archive lacks,
// and which the nodes still have. A segment that it cannot judge stays unchecked, and holds up no other.
func (c checker) sweep(ctx context.Context) {
	var postponed heights
	var pauses limit.Backoff
	var retryAt time.Time
	pace := newCheckPace()
	for ctx.Err() == nil {
		if !time.Now().Before(retryAt) {
			postponed = nil
		}
		due := c.toCheck().within(postponed.gaps(everyHeight.To))
		if len(due) == 0 {
			if len(postponed) == 0 {
				pauses = limit.Backoff{}
			}
			sleep(ctx, firstPause, nil)
		}
		var some []heights
		for ; len(some) < sweptAtOnce && len(due) > 0; due = due.without(segmentOf(due.top())) {
			some = append(some, due.within(heights{segmentOf(due.top())}))
		}
		for i, err := range c.checkEach(ctx, pace, some) {
			if segment := segmentOf(some[i].top()); err != nil && ctx.Err() == nil {
				if len(postponed) == 0 {
					retryAt = time.Now().Add(pauses.Next(firstPause, longestPause))
					c.log.Warn("a part of the archive cannot be checked now", "heights", segment, "err", err)
				}
				postponed = postponed.with(segment)
			}
		}
	}
}

// checkPace is the windows of one worker that checks.
type checkPace struct{ segments, blobs *flow.Window }

func newCheckPace() checkPace { return checkPace{flow.NewWindow(segments), flow.NewWindow(reading)} }

// checkEach checks the heights of several segments, and returns the outcome of each.
func (c checker) checkEach(ctx context.Context, pace checkPace, some []heights) []error {
	outcomes, checks := make([]error, len(some)), pace.segments.Group(ctx)
	for i := range some {
		checks.Go(typicalObject, func(ctx context.Context) error {
			outcomes[i] = c.check(ctx, pace.blobs, some[i])
			return nil
		})
	}
	_ = checks.Wait() // It fails only once ctx has ended.
	return outcomes
}

// doubtWindow has the heights that the nodes still have checked from time to time, and as many older ones, until ctx ends.
func (c checker) doubtWindow(ctx context.Context) {
	c.bookmark.windowAt.CompareAndSwap(0, time.Now().UnixMilli())
	for ctx.Err() == nil {
		for began := time.UnixMilli(c.bookmark.windowAt.Load()); ctx.Err() == nil; { // A charter may shorten the retention meanwhile.
			left := c.client.Genesis().CharterInForce().Retention.Duration/sweepsPerWindow - time.Since(began)
			if left <= 0 {
				break
			}
			sleep(ctx, min(left, 5*firstPause), nil)
		}
		c.links.written.Clear() // The next save then mends the charters, which every later block needs.
		claims := c.askEdges(ctx)
		if len(claims) == 0 { // The check stays due.
			sleep(ctx, 5*firstPause, nil)
			continue
		}
		if window := (Range{claims.choice(0), c.snapshot().Through}); window.From <= window.To {
			c.doubt(window)
			c.doubtExpired(window)
		}
		c.bookmark.windowAt.Store(time.Now().UnixMilli())
	}
}

// doubtExpired takes the heights below the window in turn, so that rot is found while a backup or another proxy may still have them.
func (c checker) doubtExpired(window Range) {
	expired := c.snapshot().Held.without(Range{window.From, everyHeight.To})
	next, found := expired.firstFrom(c.bookmark.nextExpired.Load())
	if !found {
		next, found = expired.firstFrom(everyHeight.From)
	}
	if found {
		turn := Range{next.From, min(next.From+window.Len(), window.From) - 1}
		c.doubt(turn)
		if turn.To >= expired.top() { // Otherwise it would follow the window's edge for ever.
			turn.To = 0
		}
		c.bookmark.nextExpired.Store(turn.To + 1)
	}
}

// recheckGaps finds the heights that the store has after all: the progress was lost, or an operator has copied objects from another archive.
func (c checker) recheckGaps(ctx context.Context) {
	gaps, checked := c.snapshot().gaps(), uint64(0) // below which height
	pace, found := newCheckPace(), []heights(nil)
	defer func() {
		c.checkEach(ctx, pace, found) // What fails stays a gap.
		c.hasRechecked.Store(c.hasRechecked.Load() || c.failed() == nil)
	}()
	for _, gap := range gaps {
		if gap.To < checked {
			continue
		}
		after, next := "", segmentOf(gap.From).From
		if next > 0 {
			after = c.segmentKey(next - 1)
		}
		for key, err := range c.keysAfter(ctx, c.root+"/headers", after) {
			from, isSegment := heightOf(key)
			if err != nil || ctx.Err() != nil || isSegment && from > gap.To {
				break
			} else if isSegment && from >= max(next, checked) {
				if found = append(found, gaps.within(heights{segmentOf(from)})); len(found) == sweptAtOnce {
					c.checkEach(ctx, pace, found)
					found = nil
				}
				checked = segmentOf(from).To + 1
			}
		}
	}
}

// findTip takes in the blocks that were saved after the progress last was.
func (c checker) findTip(ctx context.Context) {
	for range 2 {
		p := c.snapshot()
		s, _ := c.partsOf(p.Through + 1).load(ctx) // Without it they become a gap when the next block comes.
		tip := p.Through
		for tip < segmentOf(p.Through+1).To && len(s.at(tip+1)) > 0 && s.at(tip + 1)[0].Certificate().Era == p.Era {
			tip++
		}
		if tip == p.Through {
			return
		}
		c.change(func(p *progress) { p.Through = tip })
	}
}

// check judges some heights of one segment. Those that the store has whole are then held, and those that it lacks are gaps.
// A height of which it cannot tell stays as it was, and the error says why.
func (c checker) check(ctx context.Context, window *flow.Window, some heights) error {
	b := c.newBatch(ctx, window)
	before := c.snapshot()
	s, err := c.partsOf(some.top()).load(ctx)
	if err != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, c.patience())
	defer cancel()
	found, headless, unknown := c.sort(asking, s, some)
	blocks, unresolved := c.rebuildEach(ctx, window, found)
	for height := range headless.within(before.Held).each() {
		if at := (Range{height, height}); len(s.at(height)) > 0 { // Its blocks are sound, and have been given up.
			c.uncache(c.segmentKey(height))
			c.drop(at)
			headless = headless.without(at)
		}
	}
	for _, lost := range headless.within(before.Held) {
		c.uncache(c.segmentKey(lost.From))
		c.noteDamage(lost, c.segmentKey(lost.From))
	}
	for _, block := range blocks {
		at := Range{block.Header().Height, block.Header().Height}
		if !block.ListsAll(c.namespace) && before.Held.hasAll(at) {
			c.uncache(c.segmentKey(at.From))
			c.noteDamage(at, c.segmentKey(at.From)+", or "+packFolder(c.root, at.From))
		}
		b.add(block, func(ctx context.Context, among *run, blob chain.Entry) error {
			culprit, err := c.checkBlob(ctx, among, blob.Commitment)
			if errors.Is(err, ErrLacks) && before.Held.hasAll(at) {
				c.noteDamage(at, culprit)
			}
			return err
		})
	}
	unread := b.blobs.Wait()
	complete := b.complete(c.namespace, len(blocks))
	if held := c.snapshot().Held; len(held) > mostGaps {
		complete = slices.DeleteFunc(complete, func(r Range) bool { return len(held.within(heights{{r.From - 1, r.To + 1}})) == 0 })
	}
	if len(complete.within(before.gaps())) > 0 {
		c.uncache(c.segmentKey(some.top())) // Objects may have been copied here.
		if err := c.saveSections(ctx, some.top(), s); err != nil {
			return err
		}
	}
	if i := slices.IndexFunc(blocks, func(b Block) bool { return len(b.Proof.Blobs) > 0 && complete.has(b.Header().Height) }); i >= 0 {
		c.startBy(blocks[i].Header().Height)
	}
	c.hold(b.since, complete, 0)
	return errors.Join(unknown, unresolved, unread)
}

// rebuildEach resolves the blocks whose sections may follow from their blobs. It leaves out those that fail, and returns the error of one.
func (c checker) rebuildEach(ctx context.Context, window *flow.Window, found []Block) (blocks []Block, failure error) {
	errs := make([]error, len(found))
	var all sync.WaitGroup
	for i := range found {
		if found[i].mayBeRebuilt(c.namespace) {
			all.Go(func() { found[i], errs[i] = c.resolve(ctx, window, found[i]) })
		}
	}
	all.Wait()
	for i, err := range errs {
		if err == nil {
			blocks = append(blocks, found[i])
		} else {
			failure = err
		}
	}
	return blocks, failure
}

// sort returns the chain's blocks that a segment has at some heights, and the heights at which it has none. The error is that of any others.
func (c checker) sort(ctx context.Context, s segment, some heights) (blocks []Block, headless heights, unknown error) {
	era := c.snapshot().Era
	for height := range some.each() {
		if block, err := c.onChain(ctx, s.at(height), era); err == nil {
			blocks = append(blocks, block)
		} else if errors.Is(err, ErrLacks) {
			headless = headless.with(Range{height, height})
		} else {
			unknown = err
		}
	}
	return blocks, headless, unknown
}

// onChain returns the one of a height's stored blocks that the chain of an era has. It asks the nodes only if the archive's own headers do not tell.
func (c checker) onChain(ctx context.Context, blocks []Block, era chain.Era) (Block, error) {
	proved := slices.DeleteFunc(slices.Clone(blocks), func(b Block) bool {
		knowsEra := b.Certificate().Era >= era || c.client.IsOverruled(b.Certified)
		return !knowsEra || !c.Proves(ctx, b)
	})
	if len(proved) == 1 { // Both branches of a fork have one era.
		return proved[0], nil
	}
	return c.keptAmong(ctx, blocks)
}
