package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// statusTimeout is how long a node gets to say how far back it reaches, once most of the others have.
const statusTimeout = time.Second

// edges are the heights at which the nodes say that their blocks begin, in rising order. Any may be false.
type edges []uint64

// askEdges leaves out the nodes that do not answer.
func (a *Archive) askEdges(ctx context.Context) (claims edges) {
	ctx, cancel := context.WithTimeout(ctx, a.patience())
	defer cancel()
	answers := make(chan edges)
	for _, node := range a.nodes {
		go func() {
			if status, err := node.Status(ctx); err == nil {
				answers <- edges{min(max(status.EarliestHeight, everyHeight.From), everyHeight.To)}
			} else {
				answers <- nil
			}
		}()
	}
	var rest *time.Timer
	for i := range a.nodes {
		if claims = append(claims, <-answers...); rest == nil && len(claims) > 0 && 2*(i+1) >= len(a.nodes) {
			rest = time.AfterFunc(statusTimeout, cancel)
			defer rest.Stop()
		}
	}
	slices.Sort(claims)
	return claims
}

// choice returns the claim to try in some turn. The first is the median, which a minority cannot move far.
// The lower ones follow, which may be those of archive nodes, and then the higher ones.
func (e edges) choice(turn int) uint64 {
	if median := len(e) / 2; turn <= median {
		return e[median-turn]
	}
	return e[min(turn, len(e)-1)]
}

var (
	errNoEdge     = errors.New("no node has said where its blocks begin")
	errRebuilding = errors.New("the store has earlier blocks than the progress, which have yet to be checked")
)

// StartsAfterExpired reports whether the first and the last stored block prove that all earlier ones have had their window.
func (a *Archive) StartsAfterExpired(ctx context.Context) bool {
	p := a.standing()
	var ends []chain.Anchor
	for _, height := range []uint64{p.Start, p.Held.top()} {
		blocks, _ := a.unresolved(ctx, height) // Without them nothing is proved.
		i := slices.IndexFunc(blocks, func(b Block) bool { return a.Proves(ctx, b) })
		if i < 0 {
			return false
		}
		ends = append(ends, blocks[i].Header().Anchor())
	}
	return a.client.Genesis().Expired(ends[0], ends[1])
}

// Earliest returns the height at which the archive starts, or the nodes' window if that is lower. Whatever lies below is from before the proxy's time.
// It needs a node's word unless the store alone will do.
func (a *Archive) Earliest(ctx context.Context, storeWillDo bool) (uint64, error) {
	hasRechecked, p := a.hasRechecked.Load(), a.snapshot()
	if p.Start == 1 || p.Start > 0 && p.Held.hasAll(Range{1, p.Start}) {
		return 1, nil
	}
	if !hasRechecked { // The progress may have been lost.
		key, err := a.first(ctx, a.root+"/headers", "")
		if from, isSegment := heightOf(key); err != nil || isSegment && (p.Start == 0 || from < segmentOf(p.Start).From) {
			return 0, cmp.Or(err, errRebuilding)
		}
	}
	if claims := a.askEdges(ctx); len(claims) > 0 {
		return min(cmp.Or(p.Start, everyHeight.To), claims.choice(0)), nil
	} else if !storeWillDo || p.Start == 0 {
		return 0, errNoEdge
	}
	return p.Start, nil
}
