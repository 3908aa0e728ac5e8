package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store"
)

const (
	// After a full check the scrub rests this many times as long, so that those take a hundredth of a core or of the disk's time.
	scrubRest = 100
	// scrubPause between passes keeps a short chain from being read over and over. No pass is hurried to take less than this.
	scrubPause = time.Hour
	// passesPerWindow is three, so that any window has two whole passes in it.
	passesPerWindow = 3
	// scrubReaders is how many blocks a pass that is late reads at once, so that it does not wait for one seek at a time.
	scrubReaders = 4
	// scrubBlockBytes is what a block counts for beside its blobs.
	scrubBlockBytes = 16 << 10
)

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
	passes.Go(func() error { return n.scrubBlocks(ctx, "all", n.allHeld, n.scrubBlock) })
	passes.Go(func() error { return n.scrubHeaders(ctx) })
	passes.Go(func() error { return n.scrubBlocks(ctx, "window", n.heldByPeers, n.scrubBlock) })
	return passes.Wait()
}

// allHeld returns the first height that the store holds, and for how long it holds a block.
func (n *node) allHeld() (first uint64, window time.Duration) {
	held := n.store.Bounds()
	if n.home.Config.Storage.Archive {
		window = held.Tip.Elapsed
	}
	return held.Kept, max(window, n.home.Config.Storage.Keep.Duration, n.home.Genesis.NewestCharter().Retention.Duration)
}

// heldByPeers is [node.allHeld] for the chain's window. It has no height if this node keeps no more than that.
func (n *node) heldByPeers() (first uint64, window time.Duration) {
	held, count, window := n.store.Bounds(), n.scrubbedApart(), n.home.Genesis.NewestCharter().Retention.Duration
	first = held.Tip.Height + 1 - min(count, held.Tip.Height+1-held.Kept)
	if young, err := n.store.FirstWithin(window); count > 0 && err == nil { // At the eager pace it has more blocks than intervals.
		first = min(first, young)
	}
	return first, window
}

// scrubbedApart returns how many blocks the window has under the newest charter, or zero if this node keeps no more than those.
func (n *node) scrubbedApart() uint64 {
	ch, storage := n.home.Genesis.NewestCharter(), n.home.Config.Storage
	if !storage.Archive && storage.Keep.Duration <= ch.Retention.Duration {
		return 0
	}
	return uint64(ch.Retention.Duration / ch.BlockInterval.Duration)
}

// scrubBlocks makes pass after pass over the blocks from some height up to the tip. Each begins where the last has got to, also after a restart.
func (n *node) scrubBlocks(ctx context.Context, name string, held func() (first uint64, window time.Duration), check func(height uint64, inFull bool) error) error {
	place := scrubPlace{path: filepath.Join(n.home.Dir.Data(), "scrub-"+name)}
	place.load()
	for {
		n.metrics.scrubLate.WithLabelValues(name).Set(0)
		first, window := held()
		p := scrubPass{node: n, name: name, check: check, place: &place, began: monotonic.Now(), lasts: max(scrubPause, window/passesPerWindow)}
		if err := p.run(ctx, store.Span{Low: first, High: n.store.Bounds().Tip.Height}); err != nil {
			return err
		}
		if !sleep(ctx, min(scrubPause, p.lasts-monotonic.Now().Sub(p.began))) {
			return nil
		}
	}
}

// scrubPass reads some blocks once. It checks as many in full as [scrubRest] allows. If that is too slow for it to end in time,
// it reads the others at an even rate of bytes, and checks all of them but their signatures and their hints, which cost the most.
type scrubPass struct {
	node  *node
	name  string
	check func(height uint64, inFull bool) error
	place *scrubPlace
	began time.Time
	lasts time.Duration
}

func (p scrubPass) run(ctx context.Context, heights store.Span) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(scrubReaders)
	count, total, done := heights.High+1-heights.Low, p.weigh(heights), 0.0
	start, rested := max(p.place.height, heights.Low)-heights.Low, p.began
	if start >= count {
		start = 0
	}
	for i := range count {
		height := heights.Low + (start+i)%count
		due := p.began.Add(time.Duration(float64(p.lasts) * min(1, done/total)))
		if !sleep(ctx, min(due.Sub(monotonic.Now()), rested.Sub(monotonic.Now()))) {
			break
		}
		now := monotonic.Now()
		p.node.metrics.scrubLate.WithLabelValues(p.name).Set(max(0, now.Sub(due).Seconds()))
		if now.Before(rested) {
			readers.Go(func() error { return p.check(height, false) })
		} else if err := p.check(height, true); err != nil {
			return errors.Join(err, readers.Wait())
		} else {
			rested = monotonic.Now().Add(min(scrubRest*monotonic.Now().Sub(now), 5*time.Second))
		}
		done += p.weigh(store.Span{Low: height, High: height})
		p.place.pass(height, now)
	}
	return readers.Wait()
}

func (p scrubPass) weigh(heights store.Span) float64 {
	bytes, _ := p.node.store.BytesIn(heights) // The check meets the same failure.
	return float64(bytes + scrubBlockBytes*(heights.High+1-heights.Low))
}

// scrubPlace is the height at which the scrub goes on. Its file is a hint: to lose it costs only order.
type scrubPlace struct {
	path    string
	height  uint64
	savedAt time.Time
}

func (p *scrubPlace) load() {
	data, _ := os.ReadFile(p.path)
	p.height, _ = strconv.ParseUint(string(data), 10, 63)
	p.savedAt = monotonic.Now()
}

func (p *scrubPlace) pass(height uint64, now time.Time) {
	if p.height = height + 1; now.Sub(p.savedAt) > time.Minute {
		p.save()
		p.savedAt = now
	}
}

func (p *scrubPlace) save() {
	if p.height > 0 {
		_ = os.WriteFile(p.path, strconv.AppendUint(nil, p.height, 10), 0o600)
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

func (n *node) scrubBlock(height uint64, inFull bool) error {
	check := n.store.CheckBytes
	if inFull {
		check = n.store.Check
	}
	err := check(height)
	if errors.Is(err, store.ErrOffline) { // The folder's own chore reports that.
		n.metrics.scrubSkipped.Inc()
		return nil
	}
	n.metrics.scrubbed.Inc()
	if store.Repairable(err) { // It may be only the catalog, which needs no peer.
		if err = n.store.RepairCatalog(height); err == nil {
			err = check(height)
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
	if (diskerr.Is(err) || errors.Is(err, store.ErrOffline)) && n.store.Err() == nil {
		n.log.Warn("the scrub skips a block until its next pass", "height", height, "error", err)
		n.metrics.scrubSkipped.Inc()
		return nil
	}
	return err
}
