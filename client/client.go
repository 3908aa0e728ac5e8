// Package client talks to a Barge network.
//
// A [Client] trusts only the genesis. Every block that it returns was signed by a quorum, or is an
// ancestor of one that was ([chain.Certified.IsIndirect]), every blob matches its commitment, and every receipt is borne out
// by such a block. It moves among the nodes that it was given, and keeps trying
// until its context ends.
//
// It stays with the node that last answered. If a request has waited half a second, it compares
// that node's status with the others', and also asks one of those if its own is frozen or falls behind.
// It also asks another if its node has not saved this post in 3 s, or any in 2 s, though blocks have room, or neither this
// post nor an earlier one in 8 s.
// No post is sent twice for a slow chain while the node is saving others. Share one Client among all of a program's requests.
//
// Two things cannot be proved, and are taken on the nodes' word: that an answer
// is the newest, and that there is no answer. A refusal such as [ErrNotFound] is
// returned only when every node was asked, none did better, and more than half agree.
// [ErrExpired] also waits for each node that is known as an archive, but for 15 s only if that is its own word and the call is no stream.
// While any other node is silent, the error is an [ExpiredElsewhere].
// The latest block, the registry and a receipt are as new as the newest among more than half of the nodes.
//
// A block, a blob by its place, a receipt and the registry also need a [Testimony] from the last ten seconds: a quorum of validators
// signs a nonce with how far the chain is. So those calls wait while the chain has no quorum, unless [Config.AllowStale] is set.
// [Client.Get] and [Client.GetPayload] need none, since a commitment fixes the bytes.
// Once the operator has given blocks up, or a new charter has begun, a block from before that is believed only if hashes link it to a later one.
//
// A [Node] is the layer underneath: one request to one node, unchecked.
package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Config says which chain to believe and where to ask.
type Config struct {
	Genesis *chain.Genesis
	// Checkpoint is a file in which the client keeps the charters that it learns, so that no later run believes validators that have retired.
	// Several processes may share it. If it is empty, [DefaultCheckpoints] are used. With [os.DevNull], each run begins with what Genesis knows.
	Checkpoint string
	Nodes      []string // URLs, nearest first. One that is repeated counts once.
	// Archives are URLs of further nodes, or of some in Nodes, that keep blobs past the window.
	// [ErrExpired] waits until they have refused, whatever they have said of themselves.
	// One that is not in Nodes is only read from: it gets no post, and no token.
	Archives []string
	// AwaitsArchive, if not nil, is called once in a request that would end with [ErrExpired] but for a node that is known as an archive.
	AwaitsArchive func(url string)
	// Era, if the operator has ever given blocks up, is the number of the last such order: fork.settled_through.
	// A client believes blocks of a later era only with the operator's signed order, which it gets from the nodes.
	// So it is needed after a fork that was settled without that signature, and matters otherwise only with AllowStale.
	Era chain.Era
	// AllowStale lets blocks and blobs be read by height while the chain has no quorum, on the word of more than half of the nodes.
	// It is off because those nodes can then pass off blocks that the operator has given up. Set it to read during
	// an outage, from nodes that you trust. Receipts always need a quorum. See journal/orders.md.
	AllowStale bool
	Token      string // for posting, if the nodes ask for one
	// PlainTokens lets Token, or one in a URL, go over plain HTTP to any node. Without it, that takes localhost, or a loopback or private IP address.
	// Set it for a host name in a private network.
	PlainTokens bool
	// Key, if not nil, signs posts as a writer of their namespace. Any node then takes them, with no token.
	Key  *chain.PrivateKey
	HTTP *http.Client // nil means http.DefaultClient with health checks for HTTP/2
}

// Client is safe for concurrent use.
type Client struct {
	genesis       *chain.Genesis
	key           *chain.PrivateKey
	allowStale    bool
	time          chainTime
	calendar      calendar
	checkpoint    checkpoint
	tries         tries
	briefs        briefs
	payloads      Line
	uplink        uplink
	writes        sync.Map // each [postKind] of which a node has said that the key may make it
	positions     positions
	ordered       orderedNames
	nodes         []Node        // those of Config.Nodes, and then the other archives
	entries       int           // how many of them are sent posts
	hedgeAfter    time.Duration // how long a healthy chain and node take at most, to commit a post or answer a read
	watch         watch
	archives      []int // those of the nodes that the caller has named as such
	awaitsArchive func(url string)
	preferred     atomic.Int32 // the node that last gave a good answer
}

// New checks cfg. It makes no request.
func New(cfg Config) (*Client, error) {
	if cfg.Genesis == nil || len(cfg.Nodes) == 0 {
		return nil, errors.New("a client needs a genesis and at least one node")
	}
	c := &Client{genesis: cfg.Genesis, key: cfg.Key, allowStale: cfg.AllowStale, awaitsArchive: cfg.AwaitsArchive, hedgeAfter: 2*cfg.Genesis.BlockInterval.Duration + time.Second}
	if err := errors.Join(c.addNodes(cfg), c.checkpoint.open(cfg.checkpointFiles(), cfg.Genesis, cfg.Era)); err != nil {
		return nil, err
	}
	c.watch.sightings, c.watch.saved = make([]sighting, len(c.nodes)), make([][]saving, len(c.nodes))
	c.watch.crawlers = make([]int, len(c.nodes))
	c.calendar.told, c.calendar.entries, c.calendar.asked = cfg.Era, c.entries, make([]asked, len(c.nodes))
	c.calendar.genesis, c.calendar.changed, c.calendar.shown = cfg.Genesis, make(chan struct{}), map[string]shownOrder{}
	return c, nil
}

func (c *Client) addNodes(cfg Config) error {
	var list nodeList
	for i, node := range slices.Concat(cfg.Nodes, cfg.Archives) {
		at, err := list.add(node)
		if err != nil {
			return err
		} else if i < len(cfg.Nodes) {
			c.entries = len(list.urls)
		} else {
			c.archives = append(c.archives, at)
		}
	}
	for i, u := range list.urls {
		// The client gets a quorum's word for itself, so it need not wait for a node to get one too.
		c.nodes = append(c.nodes, Node{URL: u.String(), HTTP: cfg.HTTP, Chain: cfg.Genesis.Hash(), AllowStale: true, keeps: new(atomic.Pointer[keeping]), footholds: new(footholds)})
		if i < c.entries && cfg.Key == nil {
			c.nodes[i].Token = cfg.Token
		}
		if err := c.nodes[i].CheckPrivate(); err != nil && !cfg.PlainTokens {
			return err
		}
	}
	return nil
}

// nodesFor returns how many of the nodes, from the first, may be sent a request that posts so many blobs.
func (c *Client) nodesFor(blobs int) int {
	if blobs > 0 {
		return c.entries
	}
	return len(c.nodes)
}

// Genesis returns what c checks every answer against.
func (c *Client) Genesis() *chain.Genesis { return c.genesis }

// Post returns once data is committed. Retries and hedges are safe, because the
// chain takes the same bytes only once in its retry window.
//
// An error is [ErrPending] if any of the tries may still commit the blob, whatever
// the later ones were answered: post it again, or ask for its [Client.Receipt].
// After any other error no honest node has it from this call, and no node has a signature of [Config.Key].
func (c *Client) Post(ctx context.Context, ns chain.Namespace, data []byte) (chain.Receipt, error) {
	blobs, err := describe(ns, [][]byte{data})
	if err != nil {
		return chain.Receipt{}, err
	}
	receipts, err := c.post(ctx, ns, blobs, func(ctx context.Context, n Node) ([]Proven, error) {
		return n.postOne(ctx, blobs[0].Ref(ns), http.Header{}, blobs[0].Bytes())
	})
	if err != nil {
		return chain.Receipt{}, err
	}
	return receipts[0], nil
}

// PostBatch is [Client.Post] for up to a block's worth of blobs. Those that are
// not committed already share one block, in order.
func (c *Client) PostBatch(ctx context.Context, ns chain.Namespace, blobs ...[]byte) ([]chain.Receipt, error) {
	copies, err := describe(ns, blobs)
	if err != nil {
		return nil, err
	}
	return c.postBlobs(ctx, ns, copies)
}

// postBlobs is [Client.PostBatch] for blobs that nobody will change, or for a manifest.
func (c *Client) postBlobs(ctx context.Context, ns chain.Namespace, blobs []chain.Blob) ([]chain.Receipt, error) {
	return c.post(ctx, ns, blobs, func(ctx context.Context, n Node) ([]Proven, error) {
		first := chain.BlobRef{Namespace: ns}
		if len(blobs) > 0 {
			first = blobs[0].Ref(ns)
		}
		return n.postAs(ctx, first, http.Header{}, bytesOf(blobs))
	})
}

func bytesOf(blobs []chain.Blob) (data [][]byte) {
	for _, blob := range blobs {
		data = append(data, blob.Bytes())
	}
	return data
}

// post uses send unless the client has a key.
func (c *Client) post(ctx context.Context, ns chain.Namespace, blobs []chain.Blob, send attempt[[]Proven]) ([]chain.Receipt, error) {
	var refs []chain.BlobRef
	for _, blob := range blobs {
		refs = append(refs, blob.Ref(ns))
	}
	var taken atomic.Int32 // attempts that are under way, or that a node may have taken
	if c.key != nil {
		if err := c.checkPost(ctx, refs); err != nil {
			return nil, err
		} else if len(refs) > MaxSignedBlobs {
			return nil, fmt.Errorf("%w: a signed batch has at most %d blobs", ErrTooLarge, MaxSignedBlobs)
		}
		send = func(ctx context.Context, n Node) ([]Proven, error) {
			return c.sendSigned(ctx, n, refs, bytesOf(blobs), &taken)
		}
	}
	ctx, stop := c.hearValidators(ctx)
	defer stop()
	ctx, prove := context.WithCancelCause(ctx)
	defer prove(nil)
	began := time.Now()
	receipts, err := askAround(ctx, c, len(refs), postTimeout, func(ctx context.Context, n Node) ([]chain.Receipt, error) {
		taken.Add(1)
		receipts, err := send(ctx, n)
		if !mayBeTaken(err) {
			taken.Add(-1)
		}
		if err != nil && len(refs) == 1 && refs[0].IsOrdered() {
			return nil, c.checkRefusal(ctx, n, refs[0], err, prove)
		} else if err != nil {
			if errors.Is(err, ErrOverloaded) && hasEarlier(ctx) && refs[0].Piece { // The sender then waits for those.
				prove(proved{err})
			}
			return nil, err
		}
		if len(receipts) != len(refs) {
			return nil, fmt.Errorf("%d receipts for %d blobs", len(receipts), len(refs))
		}
		for i, r := range receipts {
			if r.BlobRef != refs[i] && !(r.IsRecord() && r.IsSameRecord(refs[i])) {
				return nil, errors.New("the receipt is for another post")
			}
		}
		era, err := c.confirmInEra(ctx, func() error { return c.confirmRecent(ctx, n, receipts, began) })
		if err != nil {
			return nil, err
		}
		if eras, ok := ctx.Value(erasKey{}).(*eras); ok {
			eras.note(era)
		}
		return withoutPaths(receipts), nil
	})
	proof, isProved := errors.AsType[proved](context.Cause(ctx))
	if c.key != nil && (err == nil || isProved && !errors.Is(proof, ErrPending) && !errors.Is(proof, ErrOverloaded)) {
		c.tries.saved(refs)
	}
	switch {
	case err != nil && isProved:
		return nil, proof.error
	case err == nil || taken.Load() == 0:
		return receipts, err
	case errors.Is(err, ctx.Err()):
		return nil, fmt.Errorf("%w: a node may have taken the post, so it may still be committed: %w", ErrPending, err)
	}
	return nil, &outvoted{err}
}

// outvoted is [ErrPending] for a post that most nodes refuse. It hides their refusal from [errors.Is], since that says that no node has the post.
type outvoted struct{ refusal error }

func (o *outvoted) Error() string {
	return fmt.Sprintf("%v: one node may have taken the post, although most refuse it: %v", ErrPending, o.refusal)
}

func (o *outvoted) Unwrap() error { return ErrPending }

// Is lets through the one refusal that says nothing of whether a node has the post.
func (o *outvoted) Is(target error) bool {
	return target == ErrUnavailable && errors.Is(o.refusal, target)
}

// mayBeTaken reports whether a node may have a post after an attempt that ended so.
// Only its own refusal, or a failure to reach it, rules that out.
func mayBeTaken(err error) bool {
	if errors.Is(err, errNotSent) {
		return false
	}
	if p, ok := errors.AsType[*Problem](err); ok {
		return p.Code == ErrPending || p.Code == ErrUnavailable // The second if it had passed the post on.
	}
	return !isUnreached(err)
}

// errSent marks a failure to connect that followed a request, which a node can cause with a redirect.
var errSent = errors.New("the request was sent")

// isUnreached reports whether an attempt failed before any of it had left.
func isUnreached(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial" && !errors.Is(err, errSent)
}

// describe checks a post. It copies the bytes, because an attempt may outlive the call, and the caller may then reuse their memory.
func describe(ns chain.Namespace, blobs [][]byte) ([]chain.Blob, error) {
	if err := ns.Validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	var copies []chain.Blob
	for _, data := range blobs {
		blob, err := chain.NewBlob(bytes.Clone(data))
		if errors.Is(err, chain.ErrBlobTooLarge) {
			return nil, fmt.Errorf("%w: %w", ErrTooLarge, err)
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		copies = append(copies, blob)
	}
	return copies, nil
}

// confirmRecent is [Client.confirmAll] for the answer to a post that began at a time.
func (c *Client) confirmRecent(ctx context.Context, n Node, receipts []Proven, began time.Time) error {
	if _, err := c.confirmAll(ctx, n, receipts...); err != nil {
		return err
	}
	for _, r := range receipts {
		if r.IsOrdered() { // It is saved once, however long ago.
			continue
		} else if err := c.requireRecent(ctx, r.Receipt, began); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) receiptFrom(ctx context.Context, n Node, commitment chain.Hash) (none found[chain.Receipt], _ error) {
	receipt, err := n.provenReceipt(ctx, commitment)
	if err != nil {
		return none, err
	}
	if receipt.Commitment != commitment {
		return none, errors.New("the receipt is for another blob")
	}
	era, err := c.confirmInEra(ctx, func() error {
		_, err := c.confirmAll(ctx, n, receipt)
		return err
	})
	return found[chain.Receipt]{receipt.Receipt, receipt.Receipt, era}, err
}

// Get returns the bytes that have a commitment. That they are on the chain is
// a separate question, which [Client.Receipt] answers.
func (c *Client) Get(ctx context.Context, commitment chain.Hash) ([]byte, error) {
	return ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) ([]byte, error) {
		data, err := n.Blob(ctx, commitment)
		if err == nil && chain.Sum(data) != commitment {
			err = errors.New("the bytes do not match the commitment")
		}
		return data, err
	})
}

// GetAt returns the blob at a place in the chain.
func (c *Client) GetAt(ctx context.Context, height uint64, index int) (Blob, error) {
	block, err := c.block(ctx, brief, height)
	if err != nil {
		return Blob{}, err
	}
	if count := (*chain.Brief)(block.Header()).Count(); index < 0 || index >= count {
		return Blob{}, fmt.Errorf("%w: block %d has %d blobs, counted from 0", ErrNotFound, height, count)
	}
	blob, err := askUnlessGivenUp(ctx, c, block.Certified, func(ctx context.Context, n Node) (Blob, error) {
		receipt, err := n.ReceiptAt(ctx, height, index)
		if errors.Is(err, ErrNotFound) || err == nil && (receipt.Index != index || receipt.Verify(c.genesis, block.Header()) != nil) {
			return Blob{}, fmt.Errorf("the answer contradicts block %d", height)
		} else if err == nil && receipt.IsMarked() {
			_, err = c.confirmAll(ctx, n, receipt)
		}
		if err != nil {
			return Blob{}, err
		}
		return c.blobFrom(ctx, n, block.Certified, receipt.Receipt)
	})
	if errors.Is(err, ErrGivenUp) { // The height now names another block.
		return c.GetAt(ctx, height, index)
	}
	return blob, err
}

// Blob is committed bytes, and where they are.
type Blob struct {
	chain.Receipt
	Data []byte `json:"data"`
}

// blob takes a receipt that was made from a block or one of its ancestors. It fails with [ErrGivenUp] if that block is given up meanwhile.
func (c *Client) blob(ctx context.Context, block chain.Certified, receipt chain.Receipt) (Blob, error) {
	return askUnlessGivenUp(ctx, c, block, func(ctx context.Context, n Node) (Blob, error) { return c.blobFrom(ctx, n, block, receipt) })
}

func (c *Client) blobFrom(ctx context.Context, n Node, block chain.Certified, receipt chain.Receipt) (Blob, error) {
	if err := c.checkKept(ctx, n, block); err != nil {
		return Blob{}, err
	}
	data, err := n.BlobAt(ctx, receipt.Height, receipt.Index)
	if errors.Is(err, ErrNotFound) || err == nil && chain.Sum(data) != receipt.Commitment {
		err = fmt.Errorf("the answer contradicts block %d", receipt.Height)
	} else if err == nil { // The client may have learned of an order while it waited for the bytes.
		err = c.requireCurrent(ctx, n, block)
	}
	return Blob{receipt, data}, err
}

// Block returns the header at a height, with every blob's reference, and waits if that is still to come.
func (c *Client) Block(ctx context.Context, height uint64) (chain.Certified, error) {
	block, err := c.block(ctx, whole, height)
	return block.Certified, err
}

func (c *Client) block(ctx context.Context, v view, height uint64) (Section, error) {
	ctx, stop := c.hearNodes(ctx)
	defer stop()
	return ask(c.calendar.readOf(ctx, height), c, c.readTimeout(), func(ctx context.Context, n Node) (Section, error) { return c.blockFrom(ctx, n, v, height) })
}

// latestFrom returns the latest block of a live node, unless a later era is known.
func (c *Client) latestFrom(ctx context.Context, n Node, v view) (chain.Certified, error) {
	block, err := decode[Block](n.get(ctx, "/v1/blocks/latest"+strings.Replace(v.query(), "&", "?", 1)))
	if err != nil {
		return chain.Certified{}, err
	}
	verified, err := c.verify(ctx, n, block, v, block.Height)
	if err != nil {
		return chain.Certified{}, err
	}
	certified := verified.Certified
	if c.calendar.isOverruled(certified) {
		return chain.Certified{}, errOverruled
	}
	c.time.learn(certified)
	return certified, nil
}

// lastFrom is [Client.latestFrom] for a brief block, but from a node that cannot commit, or that lacks only blobs, it gets the last block that it has, of whatever era.
func (c *Client) lastFrom(ctx context.Context, n Node) (_ chain.Certified, isLive bool, _ error) {
	return c.tipFrom(ctx, n, func(s Status) bool { return s.CannotCommit != "" || s.CertifiedHeight > 0 })
}

// tipFrom is [Client.latestFrom], but gets the last block of a node that is not live too, if its status will do.
func (c *Client) tipFrom(ctx context.Context, n Node, willDo func(Status) bool) (_ chain.Certified, isLive bool, _ error) {
	block, refusal := c.latestFrom(ctx, n, brief)
	if !errors.Is(refusal, ErrUnavailable) {
		return block, refusal == nil, refusal
	}
	status, err := c.statusFrom(ctx, n)
	if err != nil || !willDo(status) {
		return block, false, refusal
	}
	last, err := c.certifiedFrom(ctx, n, brief, max(status.Height, status.CertifiedHeight))
	if err == nil && !c.calendar.isRetired(last.Certified) {
		c.time.learn(last.Certified)
	}
	return last.Certified, false, err
}
