package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Latest returns the last header that a live node has committed. Any node could replay an old one, so it
// asks all, and returns the highest once more than half have answered. If so many do not within half a second,
// one will do that a quorum of validators has testified to since the call began.
func (c *Client) Latest(ctx context.Context) (chain.Certified, error) { return c.latest(ctx, whole) }

// LatestBrief is [Client.Latest] for a caller that needs no list of blobs. Its header is a [chain.Brief].
// A follower that lags has no latest block, but can show a testimony, whose block then stands for it.
func (c *Client) LatestBrief(ctx context.Context) (chain.Certified, error) {
	return c.latest(ctx, brief)
}

func (c *Client) latest(ctx context.Context, v view) (chain.Certified, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now().Add(time.Nanosecond) // A testimony of this very instant may be an earlier call's.
	go func() {
		if sleep(ctx, lookAfter); ctx.Err() == nil {
			c.calendar.demand(began)
			c.keepCalendar(ctx)
		}
	}()
	return newest(ctx, c, survey[chain.Certified]{
		try: func(ctx context.Context, n Node) (chain.Certified, error) {
			block, err := c.latestFrom(ctx, n, v)
			if errors.Is(err, ErrUnavailable) {
				_, _ = c.statusFrom(ctx, n) // An order may be why.
				if testified, _ := c.calendar.testifiedSince(began); v == brief && !testified.IsZero() && !c.calendar.isOverruled(testified) {
					return testified, nil
				}
			}
			return block, err
		},
		compare: compareBlocks,
		suffices: func(b chain.Certified) bool {
			testified, _ := c.calendar.testifiedSince(began)
			return !testified.IsZero() && compareBlocks(b, testified) >= 0 && !c.calendar.isOverruled(b)
		},
	}, func(b chain.Certified) chain.Certified { return b })
}

// Receipt returns where a commitment was last committed. Any node could give the receipt of an earlier copy, so one stands only once more than
// half of the nodes know of no later one. If so many do not answer within half a second, the blocks since can show that for a copy of the retry window.
// A node knows of every copy, also of one that it no longer has. If the last has expired at all of them, the error is [ErrExpired].
func (c *Client) Receipt(ctx context.Context, commitment chain.Hash) (chain.Receipt, error) {
	try := func(ctx context.Context, n Node) (found[chain.Receipt], error) {
		return c.receiptFrom(ctx, n, commitment)
	}
	return lastCopy(ctx, c, c.readTimeout(), inAnyNamespace, func(*chain.Receipt) attempt[found[chain.Receipt]] { return try })
}

// found is an answer about one copy of some bytes.
type found[T any] struct {
	answer T
	copy   chain.Receipt
	era    chain.Era // in which [Client.confirmInEra] has confirmed it
}

// lastCopy returns the answer about the last copy of some bytes, as [Client.Receipt] tells. tryAfter is given the first answer, once there is one.
//
// It begins again unless the era of the first answer still holds at the end. A survey keeps its answers for as long as it waits,
// and the operator may give their blocks up meanwhile.
func lastCopy[T any](ctx context.Context, c *Client, timeout time.Duration, areCopies sameness, tryAfter func(first *T) attempt[found[T]]) (none T, _ error) {
	ctx, stop := c.hearValidators(ctx)
	defer stop()
	began := time.Now()
	for {
		last, firstEra, err := surveyCopies(ctx, c, began, timeout, areCopies, tryAfter)
		if err != nil {
			return none, err
		}
		if era, err := c.awaitValidators(ctx); err != nil {
			return none, err
		} else if era == firstEra {
			return last.answer, nil
		}
	}
}

// surveyCopies is one round of [lastCopy]. It also returns the era of the first answer.
func surveyCopies[T any](ctx context.Context, c *Client, began time.Time, timeout time.Duration, areCopies sameness,
	tryAfter func(first *T) attempt[found[T]],
) (found[T], chain.Era, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if len(c.nodes) == 1 {
		only, err := ask(ctx, c, timeout, tryAfter(nil))
		return only, only.era, err
	}
	early := askEach(ctx, c, tryAfter(nil)) // A node may wait for a block before it answers, so all do that together.
	first, err := ask(ctx, c, timeout, tryAfter(nil))
	if err != nil {
		return first, 0, err
	}
	search := c.searchCopies(ctx, began, areCopies)
	search.begin(first.copy)
	last, err := survey[found[T]]{
		try: func(ctx context.Context, n Node) (found[T], error) {
			if f, ok := <-early[n.URL]; ok && f.era == first.era {
				return f, nil
			}
			return tryAfter(&first.answer)(ctx, n)
		},
		known: &first, changed: search.changed,
		suffices: func(f found[T]) bool { return search.proves(f.copy) },
		compare:  func(a, b found[T]) int { return cmp.Compare(a.copy.Height, b.copy.Height) },
		concedes: func(p *Problem, f found[T]) bool {
			return p.Code == ErrExpired && p.Height > 0 && p.Height <= f.copy.Height
		},
	}.run(ctx, c)
	return last, first.era, err
}

// askEach asks every node once. The channel for its URL gets the answer, if there is one, and is then closed.
func askEach[T any](ctx context.Context, c *Client, try attempt[T]) map[string]chan T {
	answers := map[string]chan T{}
	for _, n := range c.nodes {
		answer := make(chan T, 1)
		answers[n.URL] = answer
		go func() {
			defer close(answer)
			ctx, cancel := context.WithTimeout(ctx, c.readTimeout())
			defer cancel()
			if value, err := try(ctx, n); err == nil {
				answer <- value
			}
		}()
	}
	return answers
}

// survey is a question to all nodes, whose answers are each true as of some height.
type survey[T any] struct {
	try      attempt[T]
	compare  func(a, b T) int // positive if a is the higher
	suffices func(T) bool     // if not nil, reports whether an answer needs no other node's
	known    *T               // if not nil, an answer that is at hand
	// concedes, if not nil, reports whether a node's refusal says that there is no higher answer. It needs known.
	concedes func(*Problem, T) bool
	changed  <-chan struct{} // gets a value when suffices may say otherwise. It needs known.
}

// run returns the highest answer, once more than half of the nodes know of no higher one, or once it suffices.
func (s survey[T]) run(ctx context.Context, c *Client) (none T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, outcomes := time.Now(), make(chan outcome[T])
	for node := range c.nodes {
		go s.poll(ctx, c, node, outcomes)
	}
	highest, answered, failures := s.known, make([]bool, len(c.nodes)), make([]error, len(c.nodes))
	for {
		var o outcome[T]
		select {
		case o = <-outcomes:
			if failures[o.node] = o.err; o.err == nil {
				if answered[o.node] = true; highest == nil || s.compare(o.value, *highest) > 0 {
					highest = &o.value
				}
			}
		case <-s.changed:
		case <-ctx.Done():
			return none, c.gaveUp(ctx, failures)
		}
		agree := 0
		for node, failure := range failures {
			if p, refused := errors.AsType[*Problem](failure); answered[node] || refused && s.concedes != nil && s.concedes(p, *highest) {
				agree++
			}
		}
		if 2*agree > len(c.withoutAbstentions(failures)) || o.err == nil && s.suffices != nil && s.suffices(*highest) {
			return *highest, nil
		}
		if err := c.surveyVerdict(ctx, began, answered, failures); err != nil {
			return none, c.checkEarliest(ctx, err, failures)
		}
	}
}

// surveyVerdict is [verdict] for a survey. "Expired" stands against a node that has answered, since it tells of a later
// copy than that node's. But any other node may be an archive, and have that copy.
func (c *Client) surveyVerdict(ctx context.Context, began time.Time, answered []bool, failures []error) error {
	if !slices.ContainsFunc(failures, func(err error) bool { return errors.Is(err, ErrExpired) }) {
		return verdict(c.withoutAbstentions(failures))
	}
	failures = slices.Clone(failures)
	for node := range failures {
		if answered[node] {
			failures[node] = errors.New("its answer is not the last")
		}
	}
	refusal := verdict(c.withoutAbstentions(failures))
	if !errors.Is(refusal, ErrExpired) {
		return refusal
	}
	hasAnswered := func(node int) bool { return answered[node] || isFinal(failures[node]) }
	awaited, err := c.judgeExpiry(refusal, began, hasAnswered)
	if err == nil && time.Since(began) >= holdsUpFor && !c.awaitsForEver(ctx, hasAnswered) {
		return errNoArchive(awaited, refusal)
	}
	return err
}

// poll asks a node until it answers or ctx ends. It goes on if a later answer might suffice.
func (s survey[T]) poll(ctx context.Context, c *Client, node int, outcomes chan<- outcome[T]) {
	for pause := minPause; ctx.Err() == nil; {
		bounded, cancel := context.WithTimeout(ctx, c.readTimeout())
		value, err := s.try(bounded, c.nodes[node])
		if cancel(); ctx.Err() != nil {
			return
		}
		select {
		case outcomes <- outcome[T]{node, value, err}:
		case <-ctx.Done():
		}
		switch {
		case err == nil && s.suffices == nil:
			return
		case err == nil:
			c.pauseForBlock(ctx)
		default:
			sleep(ctx, pause)
			pause = min(2*pause, maxPause)
		}
	}
}
