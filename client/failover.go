package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

const (
	postTimeout = 45 * time.Second // longer than a node takes to say "pending"
	maxHedges   = 2                // attempts that may run beside the first
	minPause    = 100 * time.Millisecond
	maxPause    = 2 * time.Second
	// holdsUpFor is how long a node may keep the others' refusal from ending a call, if only its own word says that it may do better. It covers a restart.
	holdsUpFor = 15 * time.Second
)

// readTimeout leaves a node time to make sure before it says "not found".
func (c *Client) readTimeout() time.Duration {
	return 2*c.genesis.ClockBound.Duration + 2*c.genesis.BlockInterval.Duration + 8*time.Second
}

// attempt gets an answer from one node and checks it.
type attempt[T any] func(context.Context, Node) (T, error)

type outcome[T any] struct {
	node  int
	value T
	err   error
}

// beganKey has the time of a post's first attempt, in the context of a later one.
type beganKey struct{}

// splitsKey is in the context of a batch whose sender splits it if it is too large, and so need wait for no node with a larger share.
type splitsKey struct{}

// entriesDenyKey is in the context of a read for which most of [Config.Nodes] can say "not found", if the further archives fail.
type entriesDenyKey struct{}

// lackKey has the place, in an attempt's context, for what it awaits of all nodes. The call may end first, and should then say so.
type lackKey struct{}

func noteLack(ctx context.Context, lack *error) {
	if place, ok := ctx.Value(lackKey{}).(*atomic.Pointer[error]); ok {
		place.Store(lack)
	}
}

// ask returns the first good answer to a read.
func ask[T any](ctx context.Context, c *Client, timeout time.Duration, try attempt[T]) (T, error) {
	return askAround(ctx, c, 0, timeout, try)
}

// askAround returns the first good answer to a request that posts so many blobs. A [call] decides whom to ask and when.
func askAround[T any](ctx context.Context, c *Client, blobs int, timeout time.Duration, try attempt[T]) (value T, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome[T])
	looking, _ := c.watch.looking.join(context.Background())
	defer c.watch.looking.leave()
	call := &call{
		client: c, looking: looking, blobs: blobs, began: time.Now(), mayRace: blobs == 0 && ctx.Value(awaitsKey{}) == nil, next: int(c.preferred.Load()),
		candidates: make([]candidate, c.nodesFor(blobs)), failures: make([]error, c.nodesFor(blobs)),
	}
	if call.next >= len(call.candidates) {
		call.next = 0
	}
	attempts := 0
	for tick := time.Tick(minPause); ; {
		for _, node := range call.due() {
			call.candidates[node].lack.Store(nil)
			ctx := context.WithValue(ctx, lackKey{}, &call.candidates[node].lack)
			if attempts++; attempts > 1 && blobs > 0 {
				ctx = context.WithValue(ctx, beganKey{}, call.began)
			}
			transfer := &call.candidates[node].wait.transfer
			go func() {
				bounded, cancel := context.WithTimeout(context.WithValue(ctx, transferKey{}, transfer), timeout)
				defer cancel()
				value, err := try(bounded, c.nodes[node])
				transfer.end()
				select {
				case outcomes <- outcome[T]{node, value, err}:
				case <-ctx.Done():
				}
			}()
		}
		select {
		case <-ctx.Done():
		case <-tick:
		case o := <-outcomes:
			if o.err == nil {
				winner := call.candidates[o.node].wait
				if c.prefer(winner); blobs > 0 {
					c.noteSaved(winner)
				}
				return o.value, nil
			}
			if ctx.Err() == nil {
				call.fail(o.node, o.err)
			}
		}
		if err := call.verdict(ctx); err != nil {
			return value, c.checkEarliest(ctx, err, call.failures)
		}
		if ctx.Err() != nil {
			for node := range call.candidates {
				if lack := call.candidates[node].lack.Load(); lack != nil {
					call.failures[node] = *lack
				}
			}
			return value, c.gaveUp(ctx, call.failures)
		}
	}
}

// call is one request on its way round the nodes. It relies on one node at a time, beginning with the preferred one.
// It turns to the next when that fails, or when [Client.betterNode] finds against it, and then leaves the first attempt running.
type call struct {
	client  *Client
	looking context.Context // for requests of the nodes' statuses
	blobs   int
	began   time.Time
	mayRace bool // It is a read that a node can answer at once.

	candidates []candidate // by node
	failures   []error     // the latest, by node
	next       int         // whose turn it is
	retryAt    time.Time   // until when no node is asked again, since one has asked for a pause
	refused    bool        // a node has just given a final refusal, which needs the word of all the others
	heldSince  time.Time   // since when a node has held up the others' refusal; see [call.hasOutwaited]
	hasTold    bool        // that it awaits an archive
}

// candidate is one node's part in a call.
type candidate struct {
	wait    *wait // nil unless an attempt is running
	doubted bool
	lack    atomic.Pointer[error] // what the attempt awaits of all nodes
	pause   time.Duration
	retryAt time.Time
}

// due returns the nodes to make an attempt at now.
func (c *call) due() (nodes []int) {
	running, relies := 0, false
	for i := range c.candidates {
		candidate := &c.candidates[i]
		if candidate.wait == nil {
			continue
		}
		if running++; !candidate.doubted {
			if better, ok := c.client.betterNode(c.looking, candidate.wait, c.blobs); ok {
				candidate.doubted, c.next = true, better
			}
		}
		relies = relies || !candidate.doubted
	}
	wanted := !relies && running <= maxHedges || running == 1 && c.races()
	for i, first := 0, c.next; i < len(c.candidates); i++ {
		node := (first + i) % len(c.candidates)
		if c.candidates[node].wait == nil && (wanted || c.refused) && c.mayTry(node) {
			c.candidates[node].wait, c.candidates[node].doubted = c.client.newWait(node), false
			nodes, wanted, c.next = append(nodes, node), false, node+1
		}
	}
	c.refused = false
	return nodes
}

// mayTry reports whether it is time to ask a node. A post is not sent again to one whose status says that it cannot
// commit. That node keeps the post's place, and in an outage the uploads of all that wait would fill the client's link.
func (c *call) mayTry(node int) bool {
	failure := c.failures[node]
	if failure == nil || isFinal(failure) {
		return failure == nil
	}
	if c.blobs > 0 && errors.Is(failure, ErrUnavailable) {
		if s := c.client.look(c.looking, node, 2*firstLookEvery); s.status.CannotCommit != "" && s.isRecent() {
			return false
		}
	}
	return time.Until(c.retryAt) <= 0 && time.Until(c.candidates[node].retryAt) <= 0
}

// fail notes how an attempt has ended.
func (c *call) fail(node int, err error) {
	after := func(pause time.Duration) time.Time { return time.Now().Add(pause + rand.N(pause/2)) }
	candidate := &c.candidates[node]
	candidate.wait, candidate.pause = nil, min(max(2*candidate.pause, minPause), maxPause)
	candidate.retryAt = after(candidate.pause)
	c.failures[node], c.refused = err, isFinal(err)
	if p, ok := errors.AsType[*Problem](err); ok && p.RetryAfter > 0 {
		c.retryAt = after(min(p.RetryAfter, maxPause))
	}
}

// verdict returns a refusal once it stands. A node that gives not even its status counts as failed, or a frozen one would hold up every refusal until the attempt timed out.
// For a read so does one that lags, since one that has just been cut off waits for the chain.
func (c *call) verdict(ctx context.Context) error {
	if !slices.ContainsFunc(c.failures, isFinal) {
		return nil
	}
	failures := slices.Clone(c.failures)
	for node := range c.candidates {
		if candidate := &c.candidates[node]; failures[node] == nil && candidate.wait != nil && (c.blobs == 0 && candidate.wait.lagging || c.client.isFrozen(c.looking, candidate.wait)) {
			failures[node] = errors.New("it does not answer")
		}
	}
	err := verdict(c.client.withoutAbstentions(failures))
	if ctx.Value(entriesDenyKey{}) != nil && !slices.Contains(failures, nil) {
		if denial := verdict(failures[:c.client.entries]); errors.Is(denial, ErrNotFound) {
			return denial
		}
	}
	if c.isAboutToken(ctx, err) {
		return c.unlessAnotherMayTake(err)
	}
	if !errors.Is(err, ErrExpired) {
		return err
	}
	hasRefused, refusal := func(node int) bool { return isFinal(c.failures[node]) }, err
	awaited, err := c.client.judgeExpiry(refusal, c.began, hasRefused)
	if err == nil && !c.isTransferring() && !c.client.awaitsForEver(ctx, hasRefused) && c.hasOutwaited() {
		return errNoArchive(awaited, refusal)
	}
	if tell := c.client.awaitsArchive; err == nil && tell != nil && !c.hasTold {
		c.hasTold = true
		tell(awaited)
	}
	return err
}

// hasOutwaited is called while a node holds up the others' refusal, and reports whether that has lasted for [holdsUpFor].
func (c *call) hasOutwaited() bool {
	if c.heldSince.IsZero() {
		c.heldSince = time.Now()
	}
	return time.Since(c.heldSince) >= holdsUpFor
}

func (c *call) isTransferring() bool {
	for i := range c.candidates {
		if w := c.candidates[i].wait; w != nil && w.transfer.isCrawling() {
			return true
		}
	}
	return false
}

// isAboutToken reports whether a refusal may rest on a node's own tokens or key. A batch that fits a block is too large only for a token's share.
func (c *call) isAboutToken(ctx context.Context, refusal error) bool {
	overShare := errors.Is(refusal, ErrTooLarge) && c.blobs > 1 && c.blobs <= c.client.genesis.NewestCharter().MaxBlobs && ctx.Value(splitsKey{}) == nil
	return c.blobs > 0 && c.client.key == nil && (overShare || errors.Is(refusal, ErrUnauthorized) || errors.Is(refusal, ErrForbidden))
}

// unlessAnotherMayTake lets a refusal of a post that the nodes would sign stand only if all have refused. Each has its own tokens and key,
// so none speaks for another. One that has taken the token is waited for, and one that is unavailable for a while. Any other may be gone for good, so the call ends.
func (c *call) unlessAnotherMayTake(refusal error) error {
	verdict := refusal
	for node, failure := range c.failures {
		if isFinal(failure) {
			continue
		}
		if p, answers := errors.AsType[*Problem](failure); c.client.hasSaved(node) || answers && (p.Code != ErrUnavailable || !c.staysUnavailable(node)) {
			return nil
		}
		verdict = fmt.Errorf("%w: %s does not answer, and may take the post although the others say: %v", ErrUnavailable, c.client.publicURL(node), refusal)
	}
	return verdict
}

// staysUnavailable reports whether a node has had its time to come back. An outage of the whole chain does not count against it.
func (c *call) staysUnavailable(node int) bool {
	for other, failure := range c.failures {
		if isFinal(failure) && c.client.look(c.looking, other, lastLookEvery).status.State.IsAtTip() {
			return c.hasOutwaited() && c.candidates[node].wait == nil
		}
	}
	c.heldSince = time.Time{}
	return false
}

// isFinal reports whether asking the same node again would get the same refusal.
func isFinal(err error) bool {
	p, ok := errors.AsType[*Problem](err)
	return ok && p.Code != ErrOverloaded && p.Code != ErrPending && p.Code != ErrUnavailable
}

// withoutAbstentions leaves out the further archives that call a request invalid. A proxy says that of a route which it lacks,
// and so has no word on the question. The nodes' majority is then counted without it.
func (c *Client) withoutAbstentions(failures []error) []error {
	entries := min(c.entries, len(failures))
	archives := slices.DeleteFunc(slices.Clone(failures[entries:]), func(err error) bool { return isFinal(err) && errors.Is(err, ErrInvalid) })
	return slices.Concat(failures[:entries], archives)
}

// verdict returns a refusal once it stands: every node has failed, and more
// than half of them gave that refusal, or none is left to ask again.
func verdict(failures []error) error {
	type refusal struct {
		code       Code
		otherChain bool
	}
	alike, final := map[refusal][]*Problem{}, 0
	for _, err := range failures {
		if err == nil {
			return nil
		}
		if p, _ := errors.AsType[*Problem](err); isFinal(err) {
			kind := refusal{p.Code, p.Genesis != chain.Hash{}}
			alike[kind], final = append(alike[kind], p), final+1
		}
	}
	for _, problems := range alike {
		if 2*len(problems) > len(failures) {
			return merge(problems)
		}
	}
	// Both codes say that the token or the key was refused, which thus stands if every node has given one of them.
	if len(alike[refusal{code: ErrUnauthorized}])+len(alike[refusal{code: ErrForbidden}]) == len(failures) {
		return errors.Join(failures...)
	}
	if final == len(failures) {
		return fmt.Errorf("the nodes refuse for different reasons: %v", errors.Join(failures...))
	}
	return nil
}

// gaveUp quotes the nodes without wrapping their errors, since none of those stood.
func (c *Client) gaveUp(ctx context.Context, failures []error) error {
	var quotes strings.Builder
	for i, err := range failures {
		if err != nil {
			fmt.Fprintf(&quotes, "\n  %s: %v", c.publicURL(i), err)
		}
	}
	if slices.ContainsFunc(failures, func(err error) bool { return errors.Is(err, ErrExpired) }) {
		quotes.WriteString("\nA node that has not answered may be an archive.")
	}
	return fmt.Errorf("no node gave a good answer: %w%s", ctx.Err(), &quotes)
}

func (c *Client) publicURL(node int) string {
	address, _ := c.nodes[node].Address() // New has checked it.
	return address
}
