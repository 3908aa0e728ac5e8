package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"github.com/barge-chain/barge/chain"
)

// Position is how far an ordered namespace has come.
type Position struct {
	Epoch chain.Epoch `json:"epoch" doc:"That of the last opening, or 0 if there has been none"`
	Next  uint64      `json:"next" doc:"The number that the next record must have"`
}

// NewPosition describes a position.
func NewPosition(p chain.NamespacePosition) Position { return Position{p.Epoch, p.Next()} }

// ProvenPositions is a block without its blobs, and the positions of all ordered namespaces after it.
type ProvenPositions struct {
	Block     Block  `json:"block"`
	Positions []byte `json:"positions" doc:"Their encoding, whose SHA-256 the block names as its positions. Empty if no namespace has had an opening"`
}

// Position returns an ordered namespace's, as the node or proxy says it.
func (n Node) Position(ctx context.Context, ns chain.Namespace) (Position, error) {
	return decode[Position](n.get(ctx, namespacePath(ns, "position")))
}

// OpenEpoch has the node or proxy fence every older appender, and waits until that is committed.
func (n Node) OpenEpoch(ctx context.Context, ns chain.Namespace) (Position, error) {
	return decode[Position](n.do(ctx, http.MethodPost, namespacePath(ns, "epochs"), nil, nil))
}

// standingAt is a namespace's position after a block that is the chain's.
type standingAt struct {
	chain.NamespacePosition
	block chain.Certified
}

// Position returns an ordered namespace's, on a quorum's word from after the call. It fails with [ErrInvalid] if the namespace is not ordered.
func (c *Client) Position(ctx context.Context, ns chain.Namespace) (Position, error) {
	at, err := c.currentPosition(ctx, ns)
	return NewPosition(at.NamespacePosition), err
}

func (c *Client) currentPosition(ctx context.Context, ns chain.Namespace) (none standingAt, _ error) {
	if _, err := describe(ns, nil); err != nil {
		return none, err
	}
	for {
		last, err := c.Testified(ctx)
		if err != nil {
			return none, err
		}
		at, err := c.positionSince(ctx, ns, last)
		if errors.Is(err, ErrGivenUp) {
			continue
		} else if err != nil || at.Epoch > 0 {
			return at, err
		}
		registry, err := c.registryAfter(ctx, at.block)
		if err == nil && !registry.IsOrdered(ns) {
			err = NotOrdered(ns)
		}
		return at, err
	}
}

// registryAfter returns the one that a recent block names, or a later one. A follower that lags can give the first.
func (c *Client) registryAfter(ctx context.Context, block chain.Certified) (*chain.Registry, error) {
	described, err := ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) (Namespaces, error) { return n.Namespaces(ctx) })
	if err != nil {
		return nil, err
	} else if r, err := described.Registry(); err == nil && r.Hash() == block.Header().Registry.Following().InForce {
		return r, nil
	}
	return c.Registry(ctx)
}

// NotOrdered returns the refusal for a use of records in a namespace that is not ordered.
func NotOrdered(ns chain.Namespace) *Problem {
	return newProblem(ErrInvalid, "The namespace %s is not ordered, so it has no epochs and no numbers. The chain's operator can change that with 'barge namespace set --ordered'.", ns)
}

// OnlyRecords returns the refusal for any other post to an ordered namespace.
func OnlyRecords(ns chain.Namespace) *Problem {
	return newProblem(ErrInvalid, "The namespace %[1]s is ordered, and takes only records. Open an epoch at /v1/namespaces/%[1]s/epochs, and post to /v1/namespaces/%[1]s/records.", ns)
}

func newProblem(code Code, format string, args ...any) *Problem {
	return &Problem{Status: code.Status(), Code: code, Title: http.StatusText(code.Status()), Detail: fmt.Sprintf(format, args...), isProved: true}
}

// positionSince returns the position after a block, or after a later one.
func (c *Client) positionSince(ctx context.Context, ns chain.Namespace, block chain.Certified) (standingAt, error) {
	if block.Header().Positions.IsZero() {
		return standingAt{block: block}, nil
	}
	ctx, stop := c.hearNodes(ctx)
	defer stop()
	return askUnlessGivenUp(ctx, c, block, func(ctx context.Context, n Node) (standingAt, error) {
		return c.positionFrom(ctx, n, ns, block.Header().Height)
	})
}

// positionFrom has a node prove a position as of its last block, which must not be below a height.
func (c *Client) positionFrom(ctx context.Context, n Node, ns chain.Namespace, least uint64) (none standingAt, _ error) {
	answer, err := decode[ProvenPositions](n.get(ctx, fmt.Sprint("/v1/positions?from=", least)))
	if err != nil {
		return none, err
	}
	block, err := c.whileKept(ctx, n, func(ctx context.Context) (Section, error) {
		return c.verify(ctx, n, answer.Block, brief, max(least, answer.Block.Height))
	})
	if err != nil {
		return none, fmt.Errorf("cannot prove the positions: %v", err)
	}
	all, err := chain.DecodePositions(answer.Positions)
	if err == nil {
		err = block.Header().Brief().CheckPositions(all)
	}
	if err != nil {
		return none, err
	}
	c.time.learn(block.Certified)
	c.positions.learn(ns, eraOf(block.Certified), all.Of(ns))
	return standingAt{all.Of(ns), block.Certified}, nil
}

// OpenEpoch fences every older appender of an ordered namespace. It returns the new epoch, which is the caller's alone, and the number to go on with.
// If a rival opens one at the same moment, it tries again. After [ErrPending] the older appenders may still be fenced.
func (c *Client) OpenEpoch(ctx context.Context, ns chain.Namespace) (Position, error) {
	at, err := c.currentPosition(ctx, ns)
	for err == nil {
		var nonce chain.Hash
		rand.Read(nonce[:])
		var receipts []chain.Receipt
		receipts, err = c.postBlobs(ctx, ns, []chain.Blob{chain.NewOpening(at.Epoch, max(c.Era(), eraOf(at.block)), nonce)})
		if errors.Is(err, ErrFenced) {
			at, err = c.currentPosition(ctx, ns)
			continue
		} else if err != nil {
			break
		}
		at, err = ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) (standingAt, error) {
			return c.positionFrom(ctx, n, ns, receipts[0].Height)
		})
		if err != nil {
			return Position{}, fmt.Errorf("%w: the opening is committed, but its position is not known: %w", ErrPending, err)
		} else if at.Epoch == receipts[0].Epoch {
			return NewPosition(at.NamespacePosition), nil
		}
	}
	return Position{}, err
}

// positions is how far each namespace that the client writes to is known to have come, at least.
type positions struct {
	mu    sync.Mutex
	era   chain.Era
	known map[chain.Namespace]chain.NamespacePosition
}

// mostPositions bounds the namespaces that a client remembers.
const mostPositions = 2 * chain.MaxOrdered

func (p *positions) learn(ns chain.Namespace, era chain.Era, at chain.NamespacePosition) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if era > p.era || p.known == nil || len(p.known) >= mostPositions {
		p.era, p.known = max(era, p.era), map[chain.Namespace]chain.NamespacePosition{}
	}
	if before := p.known[ns]; era == p.era {
		p.known[ns] = chain.NamespacePosition{Epoch: max(before.Epoch, at.Epoch), Last: max(before.Last, at.Last)}
	}
}

// of returns zero if it knows nothing from that era.
func (p *positions) of(ns chain.Namespace, era chain.Era) chain.NamespacePosition {
	p.mu.Lock()
	defer p.mu.Unlock()
	if era != p.era {
		return chain.NamespacePosition{}
	}
	return p.known[ns]
}
