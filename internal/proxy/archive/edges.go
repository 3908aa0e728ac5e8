package archive

import (
	"context"
	"errors"
	"slices"
	"time"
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

var errNoEdge = errors.New("no node has said where its blocks begin")

// Earliest returns the first height that the store has had, or that the nodes have if that is lower. Whatever lies below is from before the proxy's time.
// It needs a node's word unless the store alone will do.
func (a *Archive) Earliest(ctx context.Context, storeWillDo bool) (uint64, error) {
	p := a.snapshot()
	if p.First == 1 {
		return 1, nil
	}
	edge := make(chan edges, 1)
	go func() { edge <- a.askEdges(ctx) }()
	first, err := a.firstStored(ctx) // The progress may have been lost.
	if err != nil {
		return 0, err
	}
	known := slices.DeleteFunc([]uint64{p.First, first}, func(height uint64) bool { return height == 0 })
	if claims := <-edge; len(claims) > 0 {
		known = append(known, claims.choice(0))
	} else if !storeWillDo || len(known) == 0 {
		return 0, errNoEdge
	}
	return slices.Min(known), nil
}

// firstStored returns the lowest height that the store has a block of, or zero. If the first segment is damaged, it returns its first height.
func (a *Archive) firstStored(ctx context.Context) (uint64, error) {
	for after := ""; ; {
		key, err := a.first(ctx, a.root+"/headers", after)
		if err != nil || key == "" {
			return 0, err
		} else if from, isSegment := heightOf(key); isSegment {
			s, err := a.partsOf(from).loadShared(ctx, from)
			for height := range (heights{segmentOf(from)}).each() {
				if len(s.at(height)) > 0 {
					return height, nil
				}
			}
			return max(from, 1), err
		}
		after = key
	}
}
