package celestia

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
)

const (
	// The longest period bounds the blocks that one call reads.
	shortestPeriod, longestPeriod = 100 * time.Millisecond, time.Minute
	// closeWithin is how long a Submit waits for the end of its period. ev-node gives a call a minute.
	closeWithin = 30 * time.Second
	// closePoll is the pause between looks at a distant host's latest header, which it has cached.
	closePoll = 20 * time.Millisecond
	// closeRetry is the pause after a look has failed.
	closeRetry = 200 * time.Millisecond
)

var errOtherBranch = reply.Refuse(client.ErrUnavailable, "Some blocks of that height have just been given up. Ask again.")

// periods are the [heights] of a URL that ends in /every/DURATION. Height N has the blocks whose [chain.Header.Uptime] is at least
// N-1 lengths and under N. It exists once a later block does, and has the date of the last block before that one.
//
// The uptime leaves outages out, so they add no run of empty heights for a sequencer to work through. See journal/celestia.md.
type periods struct {
	*exchange
	length time.Duration
	marks  *marks
}

func parsePeriod(text string) (time.Duration, error) {
	length, err := time.ParseDuration(text)
	if err != nil || length < shortestPeriod || length > longestPeriod {
		return 0, reply.Refuse(client.ErrInvalid, "After /every/, give a duration from 100ms to 1m, such as 2s.")
	}
	return length, nil
}

func (p periods) head() (uint64, chain.Time, error) {
	latest, err := p.Host.Latest(p.R.Context())
	if err != nil {
		return 0, 0, p.Host.Failure(err)
	}
	height := uint64(latest.Uptime / p.length)
	last, err := p.lastOf(height, latest)
	return height, last.Time, err
}

func (p periods) date(height uint64) (chain.Time, error) {
	last, _, err := p.closed(height)
	return last.Time, err
}

func (p periods) blocks(height uint64) iter.Seq2[connector.Block, error] {
	return func(yield func(connector.Block, error) bool) {
		last, later, err := p.closed(height)
		at := last
		if err == nil && height > 0 {
			at, err = p.lastOf(height-1, later)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		first := at.Height + 1
		read := func(i int) (connector.Block, error) { return p.Host.Block(p.R.Context(), p.namespace, first+uint64(i)) }
		for block, err := range connector.Ahead(p.Host, int(last.Height)-int(at.Height), read) {
			if err != nil || at.Height > 0 && block.Header().Parent != at.Hash {
				yield(nil, cmp.Or(p.Host.Failure(err), error(errOtherBranch)))
				return
			}
			if at = block.Header().Anchor(); !yield(block, nil) {
				return
			}
		}
		if at.Hash != last.Hash {
			yield(nil, errOtherBranch)
		}
	}
}

// of waits for the period to end, so that the height can be read at once, as Celestia's can. In a stall it is true all the same.
func (p periods) of(posted connector.Posted) (uint64, error) {
	block, _, err := p.Host.Committed(p.R.Context(), p.namespace, posted)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(p.R.Context(), closeWithin)
	defer cancel()
	own, newest := block.Header(), block.Header()
	for ctx.Err() == nil && newest.Uptime/p.length == own.Uptime/p.length {
		if later, err := p.after(ctx, newest); err == nil {
			newest = later
		} else if p.Host.StalledFor() > 0 {
			break
		} else {
			monotonic.Sleep(ctx, closeRetry)
		}
	}
	for height := own.Height + 1; p.Host.AwaitStored != nil && height <= newest.Height; height++ { // A read needs the period's blocks, and the next.
		p.Host.AwaitStored(ctx, height)
	}
	return uint64(own.Uptime/p.length) + 1, nil
}

// after waits for a later header than one. A host that lags may know no latest header, and yet have the certified ones that follow.
func (p periods) after(ctx context.Context, h *chain.Header) (*chain.Header, error) {
	for ctx.Err() == nil && p.Host.StalledFor() == 0 {
		latest, err := p.Host.Latest(ctx)
		if err == nil && latest.Height > h.Height {
			return latest, nil
		} else if err != nil || !p.Host.Distant {
			break
		}
		monotonic.Sleep(ctx, closePoll)
	}
	next, err := p.Host.Block(ctx, p.namespace, h.Height+1)
	if err != nil {
		return nil, err
	}
	return next.Header(), nil
}

// closed returns the last block of a height or of those before it, and some block after that, unless the height is 0.
func (p periods) closed(height uint64) (last chain.Anchor, later *chain.Header, err error) {
	if height > 0 {
		later, err = p.Host.Reaching(p.R.Context(), p.namespace, func(h *chain.Header) bool { return uint64(h.Uptime/p.length) >= height })
		if later == nil {
			return last, nil, cmp.Or(err, error(errFromFuture))
		}
	}
	last, err = p.lastOf(height, later)
	return last, later, err
}

// lastOf returns the last block before a height's end, or else the genesis. It takes some block from after that end.
//
// A header that the host lacks is first taken for an early one, as from before its archive. A proxy without nodes may also have a gap after the end.
// Either guess is safe, since the answer needs the two headers on either side of the end.
func (p periods) lastOf(height uint64, later *chain.Header) (chain.Anchor, error) {
	last, err := p.search(height, later, false)
	if err != nil && p.Host.Distant && p.Host.StalledFor() > 0 {
		return p.search(height, later, true)
	}
	return last, err
}

// search steps from a guess at doubling distances, and then bisects.
func (p periods) search(height uint64, later *chain.Header, lacksLate bool) (chain.Anchor, error) {
	last, end := p.Host.Genesis.Anchor(), time.Duration(height)*p.length
	if height == 0 {
		return last, nil
	}
	var lacksLast, lacksLater error
	for at, step := p.marks.guess(end, later), int64(1); last.Height+1 < later.Height; step = min(2*step, int64(later.Height)) {
		if at <= int64(last.Height) || at >= int64(later.Height) {
			at = int64(last.Height+later.Height) / 2
		}
		switch block, err := p.Host.Outline(p.R.Context(), p.namespace, uint64(at)); {
		case p.R.Context().Err() != nil:
			return last, reply.Refuse(client.ErrUnavailable, "The blocks of that height were not found in time. Ask again.")
		case err != nil && lacksLate:
			later, lacksLater, at = &chain.Header{Height: uint64(at)}, err, at-step
		case err != nil:
			last, lacksLast, at = chain.Anchor{Height: uint64(at)}, err, at+step
		case block.Header().Uptime < end:
			last, lacksLast, at = block.Header().Anchor(), nil, at+step
		default:
			later, lacksLater, at = block.Header(), nil, at-step
		}
	}
	if failure := cmp.Or(lacksLast, lacksLater); failure != nil {
		return last, p.Host.Failure(failure)
	} else if last.Height > 0 && later.Parent != last.Hash {
		return last, errOtherBranch
	}
	p.marks.add(mark{last.Height, end})
	return last, nil
}

// marks are the ends of the periods that were last sought. They only say where a search begins, so a rollback cannot make them wrong.
type marks struct {
	mu     sync.Mutex
	recent [64]mark
	next   int
}

type mark struct {
	height uint64
	uptime time.Duration
}

func (m *marks) add(found mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !slices.Contains(m.recent[:], found) {
		m.recent[m.next], m.next = found, (m.next+1)%len(m.recent)
	}
}

// guess returns a height below that of a later block. It goes from the nearest mark, at the chain's mean pace.
func (m *marks) guess(uptime time.Duration, later *chain.Header) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	nearest := mark{later.Height, later.Uptime}
	for _, other := range m.recent {
		if (other.uptime - uptime).Abs() < (nearest.uptime - uptime).Abs() {
			nearest = other
		}
	}
	blocks := float64(uptime-nearest.uptime) / float64(later.Uptime) * float64(later.Height)
	return max(1, min(int64(nearest.height)+int64(blocks), int64(later.Height)-1))
}
