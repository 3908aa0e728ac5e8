package catchup

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/store"
)

// history is a made-up chain. Block h is blocks[h-1].
type history struct {
	*chaintest.Network
	blocks []chain.Block
}

// newHistory makes blocks a second apart, each with so many blobs of one size.
func newHistory(heights int, retention time.Duration, blobs, size int) *history {
	h := &history{Network: chaintest.New(1, func(p *chain.Params) { p.Retention.Duration, p.MaxBlobs = retention, max(p.MaxBlobs, blobs) })}
	var contents []chain.Blob
	for i := range blobs {
		contents = append(contents, chaintest.Blob(slices.Repeat([]byte{byte(i)}, size)))
	}
	for parent := h.Anchor(); len(h.blocks) < heights; {
		h.blocks = append(h.blocks, h.Block(parent, "test", contents...))
		parent = h.blocks[len(h.blocks)-1].Header().Anchor()
	}
	return h
}

// server is a scripted peer: an honest ledger, and whatever is done to its replies.
type server struct {
	*history
	name    string
	id      chain.PublicKey // its key, if that is not made from its name
	cost    int
	delay   time.Duration
	tip     uint64
	archive bool
	first   uint64 // of an archive that began late
	skipped []span // by an archive, in order; the last ends just below first
	filled  uint64 // the last of its older blocks, if it has jumped and fetched them all since
	damaged uint64
	lost    span                                  // the blocks whose certificates it has lost
	claim   uint64                                // announced instead of the tip, if set
	claims  func() uint64                         // or what this returns
	tamper  func(*wire.SyncReply) *wire.SyncReply // returns nil to stay silent
	search  func(from uint64) uint32              // if it is a keeper with gaps
	asked   int
	banned  bool
}

func (s *server) key() chain.PublicKey {
	return cmp.Or(s.id, chain.PublicKey(chain.Sum([]byte(s.name))))
}

func (s *server) announced() uint64 {
	if s.claims != nil {
		return s.claims()
	}
	return max(s.tip, s.claim)
}

func (s *server) Bounds() store.Bounds {
	b := store.Bounds{Tip: s.blocks[s.tip-1].Header().Anchor(), Earliest: max(1, s.first), Kept: max(1, s.first)}
	if len(s.skipped) > 0 {
		b.Kept, b.Older = 1, store.Span{Low: 1, High: s.first - 1}
	}
	if s.filled > 0 {
		return store.Bounds{Tip: b.Tip, Earliest: s.filled + 1, Kept: 1, Older: store.Span{Low: 1, High: s.filled}}
	}
	if window := uint64(s.Retention.Seconds()); !s.archive && s.tip > window+1 {
		b.Earliest = s.tip - window - 1
		for b.Earliest > 1 && !s.Expired(s.blocks[b.Earliest-1].Header().Anchor(), b.Tip) { // A window has a margin.
			b.Earliest--
		}
		b.Kept = max(b.Earliest, 6) - 5
	}
	return b
}

func (s *server) FirstHeld(from uint64) uint64 {
	if i := slices.IndexFunc(s.skipped, func(gap span) bool { return gap.has(from) }); i >= 0 {
		return s.skipped[i].last + 1
	}
	return from
}

func (s *server) Brief(height uint64) (*chain.Brief, error) {
	o, err := s.Outline(height, true)
	return o.Brief, err
}

func (s *server) Outline(height uint64, whole bool) (chain.Outline, error) {
	if height == 0 || height > s.tip {
		return chain.Outline{}, store.ErrNotFound
	}
	o := s.blocks[height-1].Header().Outline()
	if !whole || height < s.Bounds().Kept || s.FirstHeld(height) > height {
		return o.Expired(), nil
	}
	return o, nil
}

func (s *server) Proof(height uint64) (chain.Proof, error) {
	if height < s.Bounds().Kept || height > s.tip || s.FirstHeld(height) > height {
		return chain.Proof{}, store.ErrPruned
	}
	if s.lost.has(height) {
		return chain.Proof{}, store.ErrDamaged
	}
	return s.blocks[height-1].Proof(), nil
}

func (s *server) Blobs(height uint64) ([]chain.Blob, error) {
	if height == s.damaged {
		return nil, store.ErrDamaged
	}
	return s.blocks[height-1].Blobs(), nil
}

func (s *server) Blob(height uint64, index int) (chain.Blob, error) {
	blobs, err := s.Blobs(height)
	if err != nil {
		return chain.Blob{}, err
	}
	return blobs[index], nil
}

func (s *server) Row(height uint64, row int) ([]chain.Blob, error) {
	if _, err := s.Proof(height); errors.Is(err, store.ErrPruned) {
		return nil, err
	}
	blobs, err := s.Blobs(height)
	if err != nil {
		return nil, err
	}
	span := slices.Collect(s.blocks[height-1].Header().Brief().RowSpans())[row]
	return slices.Clone(blobs[span.First : span.First+span.Count]), nil
}

type delivery struct {
	at       time.Time
	from     *server
	reply    *wire.SyncReply
	expected bool // it has arrived, and at is when its check ends
}

// world runs a Syncer against scripted peers on a made-up clock. It stands in
// for the store, and fails the test on any action that a store would refuse.
type world struct {
	*Syncer
	t        *testing.T
	history  *history
	servers  []*server
	clock    time.Time
	growing  bool          // the peers commit a block a second
	checking time.Duration // how long it takes to check a reply
	mail     []*delivery

	anchor       chain.Anchor
	backfilled   map[uint64]bool
	shelved      map[uint64]bool
	held         map[uint64]bool // the blocks that were stored
	reserved     map[uint64]store.WholeBlock
	older        store.Span
	fastForwards []uint64
	repaired     []uint64
	peakBytes    int
}

const tick = 10 * time.Millisecond

func newWorld(t *testing.T, h *history, servers ...*server) *world {
	w := &world{
		Syncer: New(h.Charter, false, 0, 0), t: t, history: h,
		clock: time.Unix(1e9, 0), anchor: h.Anchor(), backfilled: map[uint64]bool{}, shelved: map[uint64]bool{}, held: map[uint64]bool{},
		reserved: map[uint64]store.WholeBlock{},
	}
	for _, s := range servers {
		w.connect(s)
	}
	return w
}

func (w *world) connect(s *server) {
	s.history = w.history
	if s.tip == 0 {
		s.tip = uint64(len(s.blocks))
	}
	w.servers = append(w.servers, s)
	w.AddPeer(s.key(), s.cost)
	w.Hint(s.key(), s.announced(), w.clock)
}

func (w *world) startAt(height uint64) {
	for w.anchor = w.history.blocks[height-1].Header().Anchor(); height > 0; height-- {
		w.held[height] = true
	}
}

// reach runs until the tip is at a height, which must take no longer than limit.
func (w *world) reach(height uint64, limit time.Duration) {
	w.t.Helper()
	if err := w.await(height, limit); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) await(height uint64, limit time.Duration) error {
	for end := w.clock.Add(limit); w.anchor.Height < height; w.run(tick) {
		if w.clock.After(end) {
			return fmt.Errorf("at %d of %d after %s: %+v", w.anchor.Height, height, limit, w.Progress())
		}
	}
	return nil
}

func (w *world) run(d time.Duration) {
	for end := w.clock.Add(d); w.clock.Before(end); w.clock = w.clock.Add(tick) {
		if w.clock.Nanosecond() == 0 {
			w.heartbeats()
		}
		w.mail = slices.DeleteFunc(w.mail, w.deliver)
		held := 0
		for _, c := range w.pipeline.chunks {
			held += c.bytes
		}
		w.peakBytes = max(w.peakBytes, held)
		w.tend()
		w.apply(w.Step(w.clock, w.anchor))
	}
}

// tend does what a [Repairer] does for the older blocks.
func (w *world) tend() {
	for height := range w.reserved {
		if height <= w.anchor.Height {
			if w.older.Low <= height && height <= w.older.High {
				if w.held[height] {
					w.t.Fatalf("filled in block %d, which was not missing", height)
				}
				w.held[height] = true
			}
			delete(w.reserved, height)
		}
	}
	for own := w.Syncer.fastForward; !own.archive && w.older.High > 0 && w.older.Low <= w.older.High &&
		w.history.WindowLeft(own.window, w.history.blocks[w.older.Low].Header().Anchor(), w.anchor) < 0; {
		w.older.Low++
	}
	if !w.backlog.skipped(w.older) {
		return
	}
	var gaps []store.Span
	for height := w.older.Low; height <= w.older.High; height++ {
		switch last := len(gaps) - 1; {
		case w.held[height]:
		case last >= 0 && gaps[last].High == height-1:
			gaps[last].High++
		default:
			gaps = append(gaps, store.Span{Low: height, High: height})
		}
	}
	w.backlog.list(w.older.High, gaps)
}

// gets runs until the node holds some blocks, which must take no longer than limit.
func (w *world) gets(first, last uint64, limit time.Duration) {
	w.t.Helper()
	for end := w.clock.Add(limit); first <= last; {
		if w.held[first] {
			first++
		} else if w.run(tick); w.clock.After(end) {
			w.t.Fatalf("it lacks block %d after %s: %+v", first, limit, w.Progress())
		}
	}
}

// deliver moves a reply along, and reports whether it is done with.
func (w *world) deliver(m *delivery) bool {
	if !m.expected && !m.at.After(w.clock) {
		if !w.Expects(m.from.key(), m.reply, w.clock) {
			return true
		}
		m.expected, m.at = true, w.clock.Add(w.checking)
	}
	if m.at.After(w.clock) {
		return false
	}
	w.Receive(m.from.key(), Check(w.history.Charter, m.reply), w.clock)
	return true
}

func (w *world) heartbeats() {
	for _, s := range w.servers {
		if w.growing {
			s.tip = min(s.tip+1, uint64(len(s.blocks)))
		}
		w.Hint(s.key(), s.announced(), w.clock)
	}
}

func (w *world) server(key chain.PublicKey) *server {
	return w.servers[slices.IndexFunc(w.servers, func(s *server) bool { return s.key() == key })]
}

func (w *world) apply(acts Actions) {
	for _, r := range acts.Requests {
		w.serve(w.server(r.To), r.Message)
	}
	for _, ban := range acts.Bans {
		w.server(ban.Peer).banned = true
	}
	for _, b := range acts.Reserve {
		w.reserved[b.Header().Height] = store.WholeBlock{Proof: b.Proof(), Blobs: b.Blobs()}
	}
	for _, h := range acts.Backfill {
		if h.Height <= w.anchor.Height || h.Hash() != w.history.blocks[h.Height-1].Hash() {
			w.t.Fatalf("backfilled a wrong header %d at tip %d", h.Height, w.anchor.Height)
		}
		w.backfilled[h.Height] = true
	}
	if len(acts.Backfill) > 0 {
		missing := acts.Backfill[0].Height - 1
		for w.backfilled[missing] {
			missing--
		}
		w.Backfilled(missing, w.history.blocks[missing].Header().Parent)
	}
	if run := acts.Bridged; run != nil {
		w.bridge(run)
	}
	for _, b := range acts.Commit {
		if err := w.history.ValidateHeader(w.anchor, b.Header()); err != nil {
			w.t.Fatal(err)
		}
		w.anchor, w.held[b.Header().Height] = b.Header().Anchor(), true
	}
	for _, b := range acts.Older {
		if height := b.Header().Height; w.held[height] || height > w.older.High {
			w.t.Fatalf("filled in block %d, which was not missing", height)
		}
		w.held[b.Header().Height] = true
	}
	for _, b := range acts.Repairs {
		w.repaired = append(w.repaired, b.Header().Height)
	}
	for _, b := range acts.Shelve {
		w.Syncer.shelved(b.Height, w.shelve(b))
	}
}

func (w *world) shelve(b Salvage) bool {
	for height := w.anchor.Height + 1; height <= b.Height; height++ {
		if !w.backfilled[height] {
			w.t.Fatalf("shelved block %d without header %d", b.Height, height)
		}
	}
	if w.held[b.Height] || b.Header == nil || b.Header.Hash() != w.history.blocks[b.Height-1].Hash() || !slices.EqualFunc(w.history.blocks[b.Height-1].Header().Blobs, b.Blobs, chain.BlobRef.Matches) {
		return false
	}
	w.shelved[b.Height], w.held[b.Height] = true, b.Height <= w.older.High
	return true
}

func (w *world) bridge(run *Bridged) {
	for height := run.First; height <= run.End.Header().Height; height++ {
		h := run.End.Header()
		if height < h.Height {
			if h = w.history.blocks[height-1].Header(); !w.shelved[height] {
				w.t.Fatalf("bridged block %d without its blobs", height)
			}
		}
		if height > w.anchor.Height+1 {
			w.fastForward(h)
		} else if err := w.history.ValidateHeader(w.anchor, h); err != nil {
			w.t.Fatalf("bridged a false block %d: %v", height, err)
		}
		w.anchor, w.held[height] = h.Anchor(), true
	}
}

func (w *world) serve(s *server, req *wire.SyncRequest) {
	if req.Count < 1 || req.Count > maxHeaders {
		w.t.Fatalf("a senseless request: %+v", req)
	}
	s.asked++
	reply := Serve(within(s.Charter, s, s.filled, req), req)
	if reply.Archive = s.archive; s.search != nil {
		reply.Search = s.search(req.From)
	}
	if s.tamper != nil {
		reply = s.tamper(reply)
	}
	if reply != nil {
		w.mail = append(w.mail, &delivery{at: w.clock.Add(s.delay), from: s, reply: reply})
	}
}

func (w *world) fastForward(edge *chain.Header) {
	for h := w.anchor.Height + 1; h < edge.Height; h++ {
		if !w.backfilled[h] {
			w.t.Fatalf("fast-forwarded on %d without header %d", edge.Height, h)
		}
	}
	newest := w.history.blocks[len(w.history.blocks)-1].Header()
	if edge.Height <= w.anchor.Height || edge.Height > w.Syncer.fastForward.earliest && !w.history.Expired(edge.Anchor(), newest.Anchor()) {
		w.t.Fatalf("fast-forwarded from %d on %d, inside the window", w.anchor.Height, edge.Height)
	}
	w.anchor, w.fastForwards, w.held[edge.Height] = edge.Anchor(), append(w.fastForwards, edge.Height), true
	if own := w.Syncer.fastForward; own.archive || own.window > w.history.Retention.Duration {
		w.older = store.Span{Low: max(1, w.older.Low), High: edge.Height - 1}
	}
}

func (w *world) wantBanned(names ...string) {
	w.t.Helper()
	for _, s := range w.servers {
		if s.banned != slices.Contains(names, s.name) {
			w.t.Errorf("%s: banned is %v", s.name, s.banned)
		}
	}
}

// honest returns n well-behaved peers that cost more than any other.
func honest(n int) (servers []*server) {
	for i := range n {
		servers = append(servers, &server{name: fmt.Sprint("honest", i), cost: 3, delay: 50 * time.Millisecond})
	}
	return servers
}

func silent(*wire.SyncReply) *wire.SyncReply { return nil }

// lossy drops half of all replies.
func lossy(rng *rand.Rand) func(*wire.SyncReply) *wire.SyncReply {
	return func(r *wire.SyncReply) *wire.SyncReply {
		if rng.IntN(2) == 0 {
			return nil
		}
		return r
	}
}

// onBlocks changes the blocks of every reply that has at least three.
func onBlocks(change func([]wire.Block) []wire.Block) func(*wire.SyncReply) *wire.SyncReply {
	return func(r *wire.SyncReply) *wire.SyncReply {
		if len(r.Blocks) >= 3 {
			r.Blocks = change(r.Blocks)
		}
		return r
	}
}
