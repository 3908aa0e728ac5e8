// Package apitest runs the real API over real stores, with a ticker in place of
// consensus and pipes in place of sockets. It works inside testing/synctest, so
// a test of a 30-second timeout takes no time.
package apitest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/usage"
	"github.com/barge-chain/barge/internal/protocol/charters"
	"github.com/barge-chain/barge/internal/protocol/clock"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Network is a chain that seals a block each interval, and nodes that follow it.
type Network struct {
	*chaintest.Network
	HTTP *http.Client // reaches the nodes

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	nodes    []*Node
	blocks   []chain.Block
	order    chain.Order // that began the era
	resumes  time.Time
	ahead    time.Duration // of the bubble's clock, which is the client's
	setBack  bool          // since the last block
	queue    []post
	receipts map[chain.BlobRef]chain.Receipt

	positions chain.Positions // after the last block
}

type post struct {
	ref  chain.BlobRef
	blob chain.Blob
}

// New starts a chain of four validators, with no nodes yet.
func New(adjust ...func(*chain.Params)) *Network { return NewOf(4, adjust...) }

// NewOf is [New] for any number of validators.
func NewOf(validators int, adjust ...func(*chain.Params)) *Network {
	startNow := func(p *chain.Params) { p.Time = chain.TimeOf(time.Now()) }
	return begin(chaintest.New(validators, append([]func(*chain.Params){startNow, chaintest.Current}, adjust...)...))
}

// RollBack halts a chain that has its first charter. It returns the branch of an order that keeps so many blocks, with no nodes yet.
func (n *Network) RollBack(kept uint64, era chain.Era) *Network {
	n.Halt(math.MaxInt64)
	n.mu.Lock()
	rules := *n.Network
	n.mu.Unlock()
	rules.Charter = n.Genesis.Copy().CharterAt(1)
	branch := begin(&rules)
	branch.Halt(math.MaxInt64)
	defer branch.Halt(0)
	branch.mu.Lock()
	for _, block := range n.Blocks()[:kept] {
		branch.append(block)
	}
	branch.Positions = branch.positions.Hash()
	branch.mu.Unlock()
	branch.Enter(era)
	return branch
}

func begin(rules *chaintest.Network) *Network {
	n := &Network{Network: rules, receipts: map[chain.BlobRef]chain.Receipt{}}
	n.HTTP = &http.Client{Transport: &http.Transport{DialContext: n.dial}}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.running.Go(func() {
		for tick := time.Tick(n.BlockInterval.Duration); ; {
			select {
			case <-tick:
				n.seal()
			case <-n.ctx.Done():
				return
			}
		}
	})
	return n
}

// Close stops the chain and its nodes.
func (n *Network) Close() {
	n.HTTP.CloseIdleConnections()
	n.stop()
	n.running.Wait()
	n.mu.Lock() // A Heal on a timer may have woken the test, and still be writing.
	defer n.mu.Unlock()
	for _, node := range n.nodes {
		check(node.Store.Close())
	}
}

// Blocks returns the chain so far.
func (n *Network) Blocks() []chain.Block {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clip(n.blocks)
}

// Halt seals no block for a while.
func (n *Network) Halt(d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.resumes = time.Now().Add(d)
}

// Enter has the blocks from now on certified in an era.
func (n *Network) Enter(era chain.Era) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.Era, n.order = era, chain.Order{Era: era, Hash: n.Genesis.Hash()}
	if len(n.blocks) > 0 {
		kept := n.blocks[len(n.blocks)-1]
		n.order.Height, n.order.Hash, n.order.Branch = kept.Header().Height, kept.Hash(), kept.Certificate().Era
	}
}

// Amend has a charter approved, and returns once the chain has reached the last block before it. The nodes get all those blocks at once.
func (n *Network) Amend(edit func(*chain.Motion)) {
	wait := chain.CharterDelay * n.BlockInterval.Duration
	n.Halt(wait + time.Millisecond)
	time.Sleep(wait)
	n.mu.Lock()
	defer n.mu.Unlock()
	parent := n.tip()
	blocks, next := n.Network.Amend(parent, edit)
	n.blocks, n.Network = append(n.blocks, blocks...), next
	for _, node := range n.nodes {
		node.catchUp()
	}
}

// SetClocks puts the clocks of all validators and nodes so far ahead of the caller's.
func (n *Network) SetClocks(ahead time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ahead, n.setBack = ahead, ahead < n.ahead
}

// SealUnversioned adds a block like those from before 1.0. It must come before any other block, and before any node, on a chain that is [chaintest.Unstated].
func (n *Network) SealUnversioned(ns chain.Namespace, blobs ...chain.Blob) (receipts []chain.Receipt) {
	n.mu.Lock()
	defer n.mu.Unlock()
	header := chaintest.InVersion(0, n.Header(n.tip(), ns, blobs...))
	n.blocks = append(n.blocks, n.Commit(header, blobs...))
	for i, ref := range header.Blobs {
		n.receipts[ref] = n.Receipt(header, i)
		receipts = append(receipts, n.receipts[ref])
	}
	return receipts
}

// tip needs the mutex.
func (n *Network) tip() chain.Anchor {
	if len(n.blocks) == 0 {
		return n.Anchor()
	}
	return n.blocks[len(n.blocks)-1].Header().Anchor()
}

func (n *Network) now() chain.Time { return chain.TimeOf(time.Now().Add(n.ahead)) }

func (n *Network) seal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Now().Before(n.resumes) {
		return
	}
	parent := n.tip()
	draft := *n.Header(parent, "")
	if draft.Time = max(draft.Time, n.now()); n.setBack {
		draft.Time, n.setBack = n.now(), false
	}
	var blobs []chain.Blob
	has := func(ref chain.BlobRef) bool {
		ref.Piece = n.FirstRegistry.IsOrdered(ref.Namespace)
		return slices.Contains(draft.Blobs, ref) || n.receipts[ref].WindowEnd() > n.now().Add(n.Retention.Duration-n.RetryWindow())
	}
	slices.SortStableFunc(n.queue, func(a, b post) int { return cmp.Compare(a.ref.Number, b.ref.Number) })
	cursor := n.positions.Cursor(n.Era)
	for _, waits := range []bool{false, true} {
		n.queue = slices.DeleteFunc(n.queue, func(p post) bool {
			if len(blobs) == n.MaxBlobs || (p.ref.Manifest || p.ref.IsOrdered()) != waits || p.ref.Manifest && chain.CheckManifest(p.ref, p.blob.Bytes(), has) != nil || !cursor.Take(p.ref) {
				return false
			}
			draft.Blobs, blobs = append(draft.Blobs, p.ref), append(blobs, p.blob)
			return true
		})
	}
	n.Positions = n.positions.After(draft.Blobs).Hash()
	draft.Positions = n.Positions
	n.append(n.Commit(n.Extend(parent, draft), blobs...))
	for _, node := range n.nodes {
		node.catchUp()
	}
}

// append needs the mutex.
func (n *Network) append(block chain.Block) {
	header := block.Header()
	n.blocks, n.positions = append(n.blocks, block), n.positions.After(header.Blobs)
	for i, ref := range header.Blobs {
		n.receipts[ref] = n.Receipt(header, i)
	}
}

// Node is one API server. As a [client.Node] it can be asked things.
type Node struct {
	client.Node
	Store *store.Store
	FS    vfs.FS
	// Overloads counts the posts that have ended as overloaded or unavailable.
	Overloads atomic.Int64

	network  *Network
	listener *listener

	// Guarded by the network's mutex.
	state    client.State
	cutOff   bool
	refusal  error
	stall    string
	registry *chain.Registry
	commit   chan struct{}
	repairs  []uint64
	older    *client.Older
	confirms map[uint64]chan struct{} // by the height that closes them

	committed  time.Time
	skew, step time.Duration
	adrift     bool
}

// Add starts a live node on a public address, which takes posts from anybody
// unless adjust says otherwise.
func (n *Network) Add(adjust ...func(*api.Config)) *Node {
	return n.AddAt(net.IPv4(192, 0, 2, 1), adjust...)
}

// AddAt is [Network.Add] for a node that listens on a given address.
func (n *Network) AddAt(ip net.IP, adjust ...func(*api.Config)) *Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	address := &net.TCPAddr{IP: ip, Port: 7001 + len(n.nodes)}
	node := &Node{
		Node: client.Node{URL: "http://" + address.String(), HTTP: n.HTTP}, FS: vfs.NewMem(),
		network: n, listener: newListener(address), state: client.Live, commit: make(chan struct{}), committed: time.Now(),
		registry: &n.FirstRegistry, confirms: map[uint64]chan struct{}{},
	}
	cfg := api.Config{Genesis: n.Genesis, Attester: attester{n}, Backend: backend{node}, Logger: slog.New(slog.DiscardHandler), OpenPosts: true}
	cfg.Usage = usage.New(n.Genesis, cfg.Backend.Registry)
	for _, change := range adjust {
		change(&cfg)
	}
	var err error
	node.Store, err = store.Open(node.FS, "store", n.Genesis, store.Options{Keep: cfg.Keep, Archive: cfg.Archive})
	check(err)
	cfg.Store = node.Store
	node.catchUp()
	n.nodes = append(n.nodes, node)
	n.running.Go(func() { check(api.Serve(n.ctx, node.listener, cfg)) })
	return node
}

// CutOff stops blocks and posts from crossing to the node, and sets what it believes its state to be.
func (node *Node) CutOff(state client.State) {
	node.network.mu.Lock()
	defer node.network.mu.Unlock()
	node.cutOff, node.state = true, state
}

// Stall cuts the node off, and has it say that it cannot commit. Posts that are waiting learn that too.
func (node *Node) Stall() {
	node.network.mu.Lock()
	defer node.network.mu.Unlock()
	node.cutOff, node.state, node.stall = true, client.Stalled, "it hears nobody"
	close(node.commit)
	node.commit = make(chan struct{})
}

// Restart has the node forget all that it has seen of the chain's pace, until its next commit.
func (node *Node) Restart() {
	node.network.mu.Lock()
	defer node.network.mu.Unlock()
	node.committed, node.adrift = time.Now(), true
}

// Heal undoes [Node.CutOff] and [Node.Stall].
func (node *Node) Heal() {
	node.network.mu.Lock()
	defer node.network.mu.Unlock()
	node.cutOff, node.state, node.stall = false, client.Live, ""
	node.catchUp()
	node.confirm()
}

// SetClock puts the node's time off by skew, and its wall clock off from that by step.
func (node *Node) SetClock(skew, step time.Duration) {
	node.network.mu.Lock()
	defer node.network.mu.Unlock()
	node.skew, node.step = skew, step
}

// SetOlder sets what the node's status says of the blocks that it has skipped.
func (node *Node) SetOlder(older *client.Older) {
	node.network.mu.Lock()
	defer node.network.mu.Unlock()
	node.older = older
}

// RefusePosts makes the node's backend fail every post with err, until that is nil.
func (node *Node) RefusePosts(err error) {
	node.network.mu.Lock()
	defer node.network.mu.Unlock()
	node.refusal = err
}

// Enforce puts a registry in force at the node.
func (node *Node) Enforce(r *chain.Registry) {
	node.network.mu.Lock()
	defer node.network.mu.Unlock()
	node.registry = r
}

// catchUp commits the blocks that the node lacks, and makes the repairs that it asked for.
func (node *Node) catchUp() {
	if node.cutOff {
		return
	}
	blocks := node.network.blocks
	for _, height := range node.repairs {
		check(node.Store.Put(blocks[height-1]))
	}
	node.repairs = nil
	if missing := blocks[node.Store.Bounds().Tip.Height:]; len(missing) > 0 {
		node.add(missing...)
	}
}

// Deliver commits the next block at a node that is cut off.
func (node *Node) Deliver(b chain.Block) {
	node.network.mu.Lock()
	defer node.network.mu.Unlock()
	node.add(b)
}

func (node *Node) add(blocks ...chain.Block) {
	check(node.Store.Commit(blocks...))
	close(node.commit)
	node.commit, node.committed, node.adrift = make(chan struct{}), time.Now(), false
	node.confirm()
}

func (node *Node) confirm() {
	for height, confirmed := range node.confirms {
		if height <= node.Store.Bounds().Tip.Height {
			close(confirmed)
			delete(node.confirms, height)
		}
	}
}

type backend struct{ *Node }

// Post signs as the first validator.
// lostAfter is for how many blocks from its arrival a node holds a post that nobody waits for, and that is not committed.
const lostAfter = 48

func (b backend) Post(ctx context.Context, r pool.Request) (receipts []chain.Receipt, err error) {
	if r.Signed.IsZero() {
		r.Signed = b.network.Post(b.Store.Bounds().Tip.Elapsed, pool.Refs(r.Namespace, r.Blobs)...)
	}
	if err := b.network.AdmitPost(b.Store.Bounds().Tip, b.Registry(), r.Signed); err != nil {
		r.Release()
		return nil, err
	}
	for since := uint64(len(b.network.Blocks())); ; {
		commit := b.NextCommit()
		if receipts, err := b.offer(r.Namespace, r.Blobs, since); err != nil || len(receipts) == len(r.Blobs) {
			r.Release()
			return receipts, err
		}
		select {
		case <-commit:
		case <-ctx.Done():
			if r.Released != nil {
				go b.hold(r, since)
			}
			return nil, ctx.Err()
		}
	}
}

// hold releases a post that nobody waits for once it is committed, or lost.
func (b backend) hold(r pool.Request, since uint64) {
	defer r.Release()
	n := b.network
	for uint64(len(n.Blocks())) < since+lostAfter {
		commit := b.NextCommit()
		n.mu.Lock()
		waits := slices.ContainsFunc(r.Signed.Refs(), func(ref chain.BlobRef) bool { return n.receipts[ref].Height <= since })
		n.mu.Unlock()
		if !waits {
			return
		}
		select {
		case <-commit:
		case <-n.ctx.Done():
			return
		}
	}
}

// offer queues the blobs that are new, and returns the receipts of those that are
// committed: within the retry window, or since the height at which the post arrived.
func (b backend) offer(ns chain.Namespace, blobs []chain.Blob, since uint64) (receipts []chain.Receipt, err error) {
	n := b.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if b.refusal == nil && b.stall != "" {
		return nil, api.ErrStalled
	}
	if b.refusal != nil || b.cutOff {
		return nil, b.refusal
	}
	windowEnd := n.now().Add(n.Retention.Duration - n.RetryWindow())
	for _, blob := range blobs {
		ref := blob.Ref(ns)
		if receipt, ok := n.receipts[ref]; ok && (receipt.ExpiresAt > windowEnd || receipt.Height > since) {
			receipts = append(receipts, receipt)
		} else if err := n.refuseOrdered(ref, since); err != nil {
			return nil, err
		} else if !slices.ContainsFunc(n.queue, func(p post) bool { return p.ref == ref }) {
			n.queue = append(n.queue, post{ref, blob})
		}
	}
	return receipts, nil
}

// gapBlocks is for how many blocks a record waits behind a gap.
const gapBlocks = 4

// refuseOrdered gives the pool's error for a record or an opening that is not saved, and that came at a height. It needs the mutex.
func (n *Network) refuseOrdered(ref chain.BlobRef, since uint64) error {
	cursor := n.positions.Cursor(n.Era)
	ready, never := cursor.Judge(ref)
	next := cursor.At(ref.Namespace).Next()
	isDue := func(p post) bool {
		return p.ref.Namespace == ref.Namespace && p.ref.Epoch == ref.Epoch && p.ref.Number == next
	}
	switch {
	case errors.Is(never, chain.ErrNumberTaken):
		return pool.ErrConflict
	case never == nil && !ready && uint64(len(n.blocks)) >= since+gapBlocks && !slices.ContainsFunc(n.queue, isDue):
		n.queue = slices.DeleteFunc(n.queue, func(p post) bool { return p.ref == ref })
		return &pool.GapError{Missing: next}
	}
	return never
}

// Ordered has a chain begin with an ordered namespace, whose writers are its nodes and some keys.
func Ordered(ns chain.Namespace, writers ...chain.PublicKey) func(*chain.Params) {
	return func(p *chain.Params) {
		registration := chain.Registration{Name: ns, Writers: chain.SortKeys(append(writers, p.Validators[0].Key))}
		p.FirstRegistry = p.FirstRegistry.With(registration).Ordering(ns)
	}
}

func (b backend) Status() client.Status {
	b.network.mu.Lock()
	defer b.network.mu.Unlock()
	status := client.Status{Name: "f000", Role: "follower", State: b.state, CannotCommit: b.stall, Older: b.older}
	if n := b.network; n.Era > 0 {
		status.Order = n.SignOrder(n.OperatorKey, n.order)
	}
	return status
}

func (backend) Peers() client.Peers {
	down := client.Peer{Name: "v000", State: client.Down, Session: "none", Region: "europe", Address: "10.0.0.1:7000"}
	return client.Peers{Name: "f000", Validators: []client.Peer{down}, Followers: []client.Peer{{Name: "f001", State: client.Up, Session: "inbound", Address: "10.0.0.2:7000"}}}
}

func (backend) IsOnChosenBranch() bool { return true }

func (b backend) Registry() *chain.Registry {
	b.network.mu.Lock()
	defer b.network.mu.Unlock()
	return b.registry
}

func (b backend) Charters() charters.State {
	b.network.mu.Lock()
	defer b.network.mu.Unlock()
	return charters.State{Charter: b.network.Charter, Registries: []*chain.Registry{b.registry}, Era: b.network.Era}
}

func (b backend) Clock() clock.Reading {
	b.network.mu.Lock()
	defer b.network.mu.Unlock()
	now := time.Now()
	return clock.Reading{Time: b.network.now().Add(b.skew), Step: b.step, SinceCommit: now.Sub(b.committed), Adrift: b.adrift}
}

func (b backend) StalledFor() time.Duration { return b.Clock().SinceCommit }

// FirstInWindow leaves the window to the store.
func (backend) FirstInWindow() uint64 { return 0 }

func (backend) ReviewWindow(context.Context) {}

// Confirm answers at once, unless the node is cut off. It must then be healed, or be delivered the blocks that there are by now.
func (b backend) Confirm() <-chan struct{} {
	b.network.mu.Lock()
	defer b.network.mu.Unlock()
	height := uint64(len(b.network.blocks))
	if b.confirms[height] == nil {
		b.confirms[height] = make(chan struct{})
	}
	if !b.cutOff {
		defer b.confirm()
	}
	return b.confirms[height]
}

// Testify signs as all validators, at once.
func (b backend) Testify(ctx context.Context, nonce chain.Hash) (t chain.Testimony, ok bool) {
	n := b.network
	n.mu.Lock()
	for signer, key := range n.Keys {
		t.Heads = append(t.Heads, n.SignHead(key, nonce, chain.Head{Signer: signer, Height: uint64(len(n.blocks)), Era: n.Era}))
	}
	cutOff := b.cutOff
	n.mu.Unlock()
	if cutOff { // It would never hear the heads.
		<-ctx.Done()
	}
	return t, !cutOff
}

func (b backend) NextCommit() <-chan struct{} {
	b.network.mu.Lock()
	defer b.network.mu.Unlock()
	return b.commit
}

func (b backend) Repair(height uint64) {
	b.network.mu.Lock()
	defer b.network.mu.Unlock()
	b.repairs = append(b.repairs, height)
}

// RenewSearch gets its answers at once.
func (b backend) RenewSearch() {
	renewed := *b.Status().Older
	renewed.Stale = false
	b.SetOlder(&renewed)
}

func (backend) Resume(chain.Resume) error { return nil }

func (b backend) CountPost(outcome string, _ time.Duration) {
	if outcome == "overloaded" || outcome == "unavailable" {
		b.Overloads.Add(1)
	}
}

func (b backend) Metrics() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, "barge_height", b.Store.Bounds().Tip.Height)
	})
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
