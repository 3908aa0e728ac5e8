// Package hostile fuzzes the protocol with messages that are well formed and well signed.
//
// Real replicas run in virtual time. Under a third of the validators, and some followers, are hostile: they run a real
// replica too, but change what it sends, and add messages of every kind, with extreme fields and good signatures.
// It fails if an honest node panics, stops, spins, bans an honest node or sends what a peer would refuse,
// if two commit different blocks, if one commits a forged post, manifest or registry or a repeat, or lacks a blob, if one takes itself for current while it is behind,
// or if the chain does not go on once the hostile members are silent.
package hostile

import (
	"container/heap"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"reflect"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/internal/storage/wal"
)

type event struct {
	at  time.Time
	seq int
	do  func()
}
type agenda []event

func (a agenda) Len() int { return len(a) }
func (a agenda) Less(i, j int) bool {
	return a[i].at.Before(a[j].at) || a[i].at.Equal(a[j].at) && a[i].seq < a[j].seq
}
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)   { *a = append(*a, x.(event)) }
func (a *agenda) Pop() any     { x := (*a)[len(*a)-1]; *a = (*a)[:len(*a)-1]; return x }

type session struct{ last [2][2]time.Time }

type world struct {
	g        *chaintest.Network
	r        *rand.Rand
	now      time.Time
	agenda   agenda
	seq      int
	nodes    []*node
	byKey    map[chain.PublicKey]*node
	sessions map[[2]int]*session
	lawful   map[chain.BlobRef]bool          // what the writer of "own" and the operator have posted
	lastIn   map[chain.BlobRef]*chain.Header // the latest block of each
	calm     bool
	eclipse  bool // A node that is cut off still hears the hostile members.
	large    bool // Most blobs are full.
	faults   map[string]string
	hashes   map[uint64]chain.Hash
	headers  map[uint64]*chain.Header
	top      uint64
	round    int
	corpus   map[reflect.Type][]wire.Message
	digests  []chain.Hash
	blobs    []chain.Blob
	rows     []*chain.Row
	rowRefs  []chain.RowRef // some of rows that the hostile members do not have
	certs    []chain.Proof
	posts    []chain.SignedPost
	ids      []uint64
	mutate   float64
	sent     int
	saved    int
}

type node struct {
	w       *world
	id      int
	key     chain.PrivateKey
	ticket  *chain.Ticket
	self    wire.Contact
	hostile bool
	disk    vfs.FS
	store   *store.Store
	budgets *budget.Budgets
	rep     *replica.Replica
	life    int
	dials   map[chain.PublicKey]bool
	wake    time.Time
	spins   int
	cutOff  bool
}

func (w *world) after(d time.Duration, do func()) {
	w.seq++
	heap.Push(&w.agenda, event{w.now.Add(d), w.seq, do})
}

var numbers = regexp.MustCompile(`[0-9a-f]{16,}|0x[0-9a-f]+|\d+`)

func (w *world) fault(what, detail string) {
	if key := numbers.ReplaceAllString(what, "N"); w.faults[key] == "" {
		w.faults[key] = fmt.Sprintf("at %v: %s %s", w.now.Sub(w.g.Time.Std()), what, detail)
	}
}

// do runs something on a node's replica, and then lets it act.
func (n *node) do(f func()) {
	if n.rep == nil {
		return
	}
	defer func() {
		if p := recover(); p != nil {
			if !n.hostile {
				n.w.fault(fmt.Sprint("PANIC ", p), string(debug.Stack()))
			}
			n.restart(false)
		}
	}()
	f()
	wake, err := n.rep.Advance()
	if err != nil {
		if !n.hostile {
			n.w.fault("STOPPED "+err.Error(), n.self.Name)
		}
		n.restart(false)
		return
	}
	if s := n.rep.Status(); !n.hostile {
		n.budgets.Reached(max(s.Height, s.Sync.Target), s.Round)
		if s.Height == n.w.top && s.Voting {
			n.w.round = s.Round
		}
		if s.StreamBytes > 40*n.w.g.MaxBlockBytes() || s.Streams > 10 || s.PendingBlobs > 60*n.w.g.MaxBlobs {
			n.w.fault("MEMORY", fmt.Sprintf("%s %+v", n.self.Name, s.Memory))
		}
	}
	if n.spins++; wake.After(n.w.now) {
		n.spins = 0
	} else if wake = n.w.now.Add(200 * time.Microsecond); n.spins == 2000 && !n.hostile {
		n.w.fault("SPINS", n.self.Name)
	}
	if n.wake.After(n.w.now) && !wake.Before(n.wake) {
		return
	}
	n.wake = wake
	n.w.after(wake.Sub(n.w.now), func() {
		if n.wake.Equal(n.w.now) {
			n.do(func() {})
		}
	})
}

func (n *node) Now() time.Time                          { return n.w.now }
func (n *node) Clock() chain.Time                       { return chain.TimeOf(n.w.now) }
func (n *node) CanSend(wire.Kind, chain.PublicKey) bool { return true }
func (n *node) SyncRoomAt() time.Time                   { return time.Time{} }
func (*node) HasLowDisk() bool                          { return false }
func (*node) Prepay(chain.PublicKey) wire.Credit        { return budget.Unlimited }
func (n *node) IsThrottled(chain.PublicKey) bool        { return false }
func (n *node) Silence(chain.PublicKey) time.Duration   { return 0 }
func (n *node) Dial(c wire.Contact)                     { n.dials[c.Key] = true }

func (*node) DownlinkLoad() float64 { return 0 }

func (*node) LinkSpeed() int { return 0 }

func (*node) Downloaded() uint64 { return 0 }

func (n *node) Hangup(key chain.PublicKey) {
	delete(n.dials, key)
	if other := n.w.byKey[key]; other != nil {
		s := n.w.sessions[pair(n, other)]
		n.w.after(25*time.Millisecond, func() {
			if s != nil && n.w.sessions[pair(n, other)] == s {
				n.w.cut(n, other)
			}
		})
	}
}

func (n *node) Ban(key chain.PublicKey, reason error) {
	other := n.w.byKey[key]
	if n.hostile || other == nil {
		return
	}
	if !other.hostile {
		n.w.fault("HONEST BANS HONEST: "+reason.Error(), n.self.Name+" bans "+other.self.Name)
	}
	if n.w.r.IntN(3) == 0 { // Otherwise it is as if another liar went on.
		n.w.after(0, func() { n.w.cut(n, other) })
	}
}

func (n *node) Background(work func() func()) {
	life := n.life
	n.w.after(time.Duration(n.w.r.ExpFloat64()*float64(3*time.Millisecond)), func() {
		if n.life == life {
			n.do(func() {
				if then := work(); then != nil {
					n.w.after(time.Duration(n.w.r.ExpFloat64()*float64(3*time.Millisecond)), func() {
						if n.life == life {
							n.do(then)
						}
					})
				}
			})
		}
	})
}

func (n *node) Notify(e replica.Event) {
	w := n.w
	if e.Kind == replica.Equivocation && !n.hostile && !w.nodes[e.Evidence[0].Signer].hostile {
		w.fault("HONEST SIGNED TWICE", fmt.Sprint(e.Evidence))
	}
	if e.Kind != replica.Committed || n.hostile {
		return
	}
	n.budgets.Committed(w.now, e.Header.Blobs)
	for _, ref := range e.Header.Blobs {
		if (ref.Namespace == "own" || ref.IsDocument()) && !w.lawful[ref] {
			w.fault("FORGED POST IN "+string(ref.Namespace), "")
		}
		if ref.Manifest { // Nobody posts a true one.
			w.fault("FALSE MANIFEST", "")
		}
		if last := w.lastIn[ref]; last == nil || last.Height < e.Height {
			if w.lastIn[ref] = e.Header; last != nil && w.g.IsRepeat(e.Header.Elapsed, last.Elapsed) {
				w.fault("REPEAT NOT SKIPPED", "")
			}
		}
	}
	if err := n.store.Check(e.Height); err != nil && e.Height >= n.store.Bounds().Kept {
		w.fault("COMMITTED WITHOUT ITS BYTES", err.Error())
	}
	if known, ok := w.hashes[e.Height]; ok && known != e.Hash {
		w.fault("FORK", "")
	}
	w.hashes[e.Height], w.headers[e.Height] = e.Hash, e.Header
	if e.Height > w.top {
		w.top, w.round = e.Height, 0
	}
}

func pair(a, b *node) [2]int { return [2]int{min(a.id, b.id), max(a.id, b.id)} }

func (w *world) cut(a, b *node) {
	if w.sessions[pair(a, b)] != nil {
		delete(w.sessions, pair(a, b))
		a.do(func() { a.rep.Disconnected(b.self.Key) })
		b.do(func() { b.rep.Disconnected(a.self.Key) })
	}
}

func (w *world) connect() {
	for _, a := range w.nodes {
		for _, b := range w.nodes {
			wants := a.dials[b.self.Key] || a.hostile && w.r.IntN(20) == 0
			if a != b && wants && a.rep != nil && b.rep != nil && (!a.cutOff && !b.cutOff || w.eclipse && (a.hostile || b.hostile)) && w.sessions[pair(a, b)] == nil && !(w.calm && (a.hostile || b.hostile)) {
				s := &session{}
				w.sessions[pair(a, b)] = s
				for _, ends := range [][2]*node{{a, b}, {b, a}} {
					c := ends[1].self
					if ends[1].hostile && w.r.IntN(3) == 0 {
						c.Region = pick(w.r, "", "r0", "r1", strings.Repeat("x", 64), fmt.Sprint(w.r.Uint64()))
						c.Address = strings.Repeat("a", 262)
					}
					if w.sessions[pair(a, b)] == s {
						ends[0].do(func() { ends[0].rep.Connected(c) })
					}
				}
			}
		}
	}
	w.after(50*time.Millisecond, w.connect)
}

func (n *node) Send(m wire.Message, to ...chain.PublicKey) {
	w := n.w
	if len(to) == 0 {
		return
	}
	frame := wire.Encode(m)
	if !n.hostile {
		n.budgets.Sent(w.now, m, len(frame), to...)
	}
	if _, err := w.decode(frame); err != nil && !n.hostile {
		w.fault("HONEST SENDS WHAT IS BANNED: "+err.Error(), n.self.Name)
		return
	}
	w.learn(m)
	for _, key := range to {
		if other := w.byKey[key]; other != nil {
			if n.hostile && w.r.Float64() < w.mutate {
				for range w.r.IntN(3) {
					n.forge(m, other)
				}
				if w.r.IntN(3) > 0 {
					continue
				}
			}
			n.transmit(frame, other)
		}
	}
}

func (w *world) decode(frame []byte) (wire.Message, error) {
	limits := wire.LimitsOf(w.g.Charter)
	if kind, size, err := wire.Peek(frame); err != nil || size > limits.Size(kind) {
		return nil, fmt.Errorf("a %v frame of %d bytes (%v)", kind, size, err)
	}
	return limits.Decode(frame)
}

func (n *node) transmit(frame []byte, to *node) {
	w := n.w
	s := w.sessions[pair(n, to)]
	if s == nil {
		return
	}
	m, err := w.decode(frame)
	if err != nil {
		return
	}
	kind, _, _ := wire.Peek(frame)
	last := &s.last[b2i(n.id < to.id)][b2i(kind.IsBulk())]
	if at := w.now.Add(time.Duration(1+w.r.IntN(20)) * time.Millisecond); at.After(*last) {
		*last = at
	}
	w.after(last.Sub(w.now), func() {
		if w.sessions[pair(n, to)] == s {
			w.sent += b2i(n.hostile && !to.hostile)
			to.do(func() {
				to.budgets.Charge(w.now, n.self.Key, kind, len(frame))
				to.budgets.Wait(w.now, n.self.Key)
				to.budgets.Decoded(w.now, n.self.Key, m)
				to.rep.Receive(n.self.Key, m)
			})
		}
	})
}

func b2i(b bool) int {
	if b {
		return 1
	}
	return 0
}

func pick[T any](r *rand.Rand, from ...T) (item T) {
	if len(from) > 0 {
		item = from[r.IntN(len(from))]
	}
	return item
}

func keep[T any](list *[]T, item T) { *list = append((*list)[max(0, len(*list)-23):], item) }

// learn gives the hostile members all that anybody sends.
func (w *world) learn(m wire.Message) {
	list := w.corpus[reflect.TypeOf(m)]
	keep(&list, m)
	w.corpus[reflect.TypeOf(m)] = list
	switch m := m.(type) {
	case *wire.Seal:
		keep(&w.digests, m.Header.Hash())
		if m.Polka != nil {
			keep(&w.certs, chain.Proof{Header: m.Header, Certificate: m.Polka})
		}
	case *wire.Quorum:
		keep(&w.certs, m.Proof)
	case *wire.Row:
		keep(&w.rows, m.Row)
	case *wire.Part:
		keep(&w.rowRefs, m.Row)
	case *wire.WantRow:
		keep(&w.rowRefs, m.Row)
		keep(&w.digests, m.Row.Hash())
	case *wire.Want:
		keep(&w.digests, m.Commitment)
	case *wire.Refusal:
		keep(&w.digests, m.ID)
	case *wire.Blob:
		keep(&w.blobs, m.Blob)
	case *wire.Post:
		keep(&w.posts, m.Signed)
		keep(&w.blobs, m.Blobs[0])
	case *wire.Offer:
		if len(m.Posts) > 0 {
			keep(&w.posts, m.Posts[0].Signed)
		}
	case *wire.SyncRequest:
		keep(&w.ids, m.ID)
	case *wire.ReadIndexRequest:
		keep(&w.digests, m.Digest)
	case *wire.RecoveryRequest:
		keep(&w.ids, m.Nonce)
	}
}

func (w *world) blob() chain.Blob {
	if len(w.blobs) > 0 && w.r.IntN(3) == 0 {
		return pick(w.r, w.blobs...)
	}
	data := make([]byte, pick(w.r, 1, 1, 63, 64, 65, 200, 200, 1000, 1000, 3000, shard.StripeSize, shard.StripeSize+1, 1+w.r.IntN(chain.MaxBlobSize), chain.MaxBlobSize))
	if w.large && w.r.IntN(2) == 0 {
		data = make([]byte, chain.MaxBlobSize)
	}
	for i := range min(8, len(data)) {
		data[i] = byte(w.r.Uint32())
	}
	b := chaintest.Blob(data)
	keep(&w.blobs, b)
	return b
}

// row returns a known row, or a new one whose posts are a hostile validator's, other people's, forged or missing.
func (w *world) row() *chain.Row {
	r := w.r
	if len(w.rows) > 0 && r.IntN(2) == 0 {
		return pick(r, w.rows...)
	}
	var refs []chain.BlobRef
	var batch []chain.Blob
	var posts []chain.SignedPost
	for bytes, count := 0, 1+r.IntN(w.g.MaxBlobs); len(refs) < count && bytes+chain.MaxBlobSize <= w.g.RowBytes(); {
		b := w.blob()
		ref := b.Ref(pick[chain.Namespace](r, "a", "a", "own", "reg", "liar"))
		ref.Manifest = r.IntN(10) == 0
		refs, batch, bytes = append(refs, ref), append(batch, b), bytes+b.Size()
		switch post := w.g.SignPost(w.liar(w.top+1, new(int)).key, nil, []chain.BlobRef{ref}, w.anchor().Elapsed); r.IntN(8) {
		case 0:
			post.Signature[0]++
			fallthrough
		case 1, 2, 3:
			posts = append(posts, post)
		case 4:
			if len(w.posts) > 0 {
				posts = append(posts, pick(r, w.posts...))
			}
		}
	}
	row := chain.NewRow(refs, batch, posts)
	keep(&w.rows, row)
	return row
}

func (w *world) number() uint64 {
	n := uint64(len(w.g.Validators))
	switch w.r.IntN(6) {
	case 0, 1:
		return w.top + uint64(w.r.IntN(6)) - 2
	case 2:
		return uint64(w.r.IntN(int(n) + 3))
	case 3:
		return pick(w.r, w.ids...)
	case 4:
		return uint64(w.r.IntN(int(w.top) + 20))
	}
	return pick[uint64](w.r, 0, 1, 254, 255, 256, 1023, 2047, chain.MaxBlobSize, chain.MaxRound, chain.MaxRound-1, math.MaxInt32, 1<<32, math.MaxInt64, 1<<63,
		math.MaxUint64, math.MaxUint64-1, math.MaxUint64-2, math.MaxUint64-15, math.MaxUint64-16, math.MaxUint64-255)
}

// scramble gives new values to the parts of v, each with some chance.
func (w *world) scramble(v reflect.Value, name string, chance float64) {
	r := w.r
	hit := r.Float64() < chance
	switch p := v.Addr().Interface().(type) {
	case *chain.Blob:
		if hit || p.Size() == 0 {
			*p = w.blob()
		}
		return
	case **chain.Row:
		if hit || *p == nil {
			*p = w.row()
		}
		return
	case *chain.RowRef:
		if hit || p.Size == 0 {
			if *p = pick(r, w.rowRefs...); p.Size == 0 || r.IntN(2) == 0 {
				*p = w.row().Ref()
			}
		}
		if r.Float64() < chance/4 {
			p.Size = pick(r, p.Blobs+1, p.Size+1, w.g.MaxRowSize(), chain.MaxRowSize)
		}
		return
	case *chain.BlobRef:
		if hit || p.Size == 0 {
			*p = w.blob().Ref(pick[chain.Namespace](r, "a", "own", "reg", "liar", chain.RegistryNamespace, chain.Namespace(strings.Repeat("n", 32))))
		}
		if r.Float64() < chance/4 {
			p.Size = pick(r, 1, p.Size+1, chain.MaxBlobSize)
		}
		return
	case *chain.Hash:
		if hit {
			*p = pick(r, chain.Hash{}, pick(r, w.digests...), pick(r, w.digests...), pick(r, w.blobs...).Commitment(), w.hashes[w.top], w.g.FirstRegistry.Hash(), chain.Hash{byte(r.Uint32())})
		}
		return
	case *chain.PublicKey:
		if hit {
			*p = pick(r, pick(r, w.nodes...).self.Key, pick(r, w.nodes...).self.Key, chain.PublicKey{byte(r.Uint32())})
		}
		return
	case *chain.Signature:
		return
	case *chain.Set:
		if hit {
			*p = nil
			for i := range pick(r, 0, len(w.g.Validators), len(w.g.Validators), len(w.g.Validators)+1, chain.MaxValidators) {
				if r.IntN(4) > 0 {
					p.Add(i)
				}
			}
		}
		return
	case *chain.Step:
		if hit || *p == 0 {
			*p = chain.Step(1 + r.IntN(int(chain.Pass)))
		}
		return
	case *wire.Form:
		if hit {
			*p = wire.Form(r.IntN(4))
		}
		return
	case *chain.Time:
		if hit {
			*p = pick(r, chain.TimeOf(w.now), *p+chain.Time(r.IntN(2000)-1000), *p-60_000, 0, -1, math.MaxInt64, math.MinInt64, math.MaxInt64/1000_000)
		}
		return
	case *time.Duration:
		if elapsed := w.now.Sub(w.g.Time.Std()); hit {
			*p = pick(r, 0, elapsed, elapsed-time.Second, elapsed-w.g.PostLifetime()+time.Duration(r.IntN(3000))*time.Millisecond, elapsed+w.g.PostLead()/2, 199*365*24*time.Hour, math.MaxInt64, -1)
		}
		return
	case *[]byte:
		if hit || len(*p) == 0 {
			*p = make([]byte, pick(r, 1, 64, max(1, len(*p)), len(*p)+64, shard.StripeSize, chain.MaxBlobSize))
		}
		return
	case *chain.Proof:
		if (hit || p.Header == nil) && len(w.certs) > 0 {
			*p = w.clone(&wire.Quorum{Proof: pick(r, w.certs...)}).(*wire.Quorum).Proof
			if r.IntN(4) > 0 {
				return
			}
		}
	case **chain.Certificate:
		if (hit || *p == nil && name == "Certificate") && len(w.certs) > 0 {
			*p = w.clone(&wire.Quorum{Proof: pick(r, w.certs...)}).(*wire.Quorum).Proof.Certificate
			return
		}
	case **chain.Header:
		if h := w.headers[w.number()]; (hit || *p == nil) && h != nil {
			*p, _ = chain.DecodeHeader(h.Append(nil))
		} else if *p == nil {
			*p = w.g.Header(w.anchor(), "a")
		}
	case *chain.SignedPost:
		if (hit || p.Refs == nil) && len(w.posts) > 0 && r.IntN(2) == 0 {
			*p, _ = chain.DecodeSignedPost(pick(r, w.posts...).Append(nil))
			return
		}
		if p.Refs == nil {
			p.Refs, p.Time = make([]chain.BlobRef, 1+r.IntN(min(w.g.MaxBlobs, 20))), w.anchor().Elapsed
		}
	}
	switch v.Kind() {
	case reflect.Pointer:
		if hit && name != "Header" && name != "Certificate" && name != "Headers" {
			if v.IsNil() {
				v.Set(reflect.New(v.Type().Elem()))
			} else {
				v.SetZero()
			}
		}
		if !v.IsNil() {
			w.scramble(v.Elem(), name, chance)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			w.scramble(v.Field(i), v.Type().Field(i).Name, chance)
		}
	case reflect.Slice:
		if hit {
			most := w.g.MaxBlobs
			if most > 20 && r.IntN(50) > 0 { // Hundreds of blobs take long to make.
				most = 6
			}
			length := pick(r, 0, 1, 1, 2, 3, 4, most, most+1, 2*most, 9, 10, 15, 16, v.Len()+1, max(0, v.Len()-1))
			grown := reflect.MakeSlice(v.Type(), length, length)
			for i := range length {
				if v.Len() > 0 && v.Type().Elem().Kind() != reflect.Pointer && (i < v.Len() || r.IntN(2) == 0) {
					grown.Index(i).Set(v.Index(i % v.Len()))
				} else {
					w.scramble(grown.Index(i), name, 0.5)
				}
			}
			v.Set(grown)
		}
		for i := range v.Len() {
			w.scramble(v.Index(i), name, chance)
		}
	case reflect.Bool:
		v.SetBool(v.Bool() != hit)
	case reflect.String:
		if hit {
			v.SetString(pick(r, "r0", "r1", "a", "test", strings.Repeat("z", 32)))
		}
	case reflect.Int:
		if hit && strings.Contains(name, "Round") {
			v.SetInt(int64(pick(r, w.round, w.round, w.round+1, w.round+2, w.round+3, max(0, w.round-1), r.IntN(12), 0, chain.MaxRound, chain.MaxRound-r.IntN(8))))
		} else if hit {
			v.SetInt(int64(pick(r, w.number()&math.MaxInt32, uint64(r.IntN(len(w.g.Validators)+1)))))
		}
	case reflect.Uint64, reflect.Uint8:
		if hit {
			v.SetUint(w.number())
		}
	}
}

func (w *world) anchor() chain.Anchor {
	if h := w.headers[w.top]; h != nil {
		return h.Anchor()
	}
	return w.g.Anchor()
}

func (w *world) clone(m wire.Message) wire.Message {
	c, _ := wire.Decode(wire.Encode(m))
	return c
}

func (w *world) proposer(height uint64, round int) int {
	s := proposers.New(w.g.Charter)
	for h := w.top - min(w.top, uint64(s.Depth())) + 1; h <= w.top; h++ {
		s.Add(w.headers[h])
	}
	return s.Order(height).Proposer(round)
}

// liar returns a hostile validator, and if it can the one whose round it is.
func (w *world) liar(height uint64, round *int) *node {
	for range w.r.IntN(2 * len(w.g.Validators)) {
		if n := w.nodes[w.proposer(height, *round)]; n.hostile {
			return n
		}
		*round = (*round + 1) % (chain.MaxRound + 1)
	}
	return pick(w.r, slices.DeleteFunc(slices.Clone(w.nodes[:len(w.g.Validators)]), func(n *node) bool { return !n.hostile })...)
}

// sign makes a changed message consistent again, with the hostile members' keys.
func (n *node) sign(m wire.Message) {
	w, g, r := n.w, n.w.g, n.w.r
	statement := func(s *chain.Statement, step chain.Step, digest chain.Hash) {
		liar := n
		if s.Step = step; step != chain.Part {
			s.Index = 0
		}
		if !step.IsVote() || n.ticket != nil {
			liar = w.liar(s.Height, &s.Round)
		}
		*s = g.SignStatement(liar.key, s.Position, digest)
	}
	post := func(p *chain.SignedPost) {
		if _, err := g.VerifyPost(*p); err != nil && len(p.Refs) > 0 {
			for i := range p.Refs {
				p.Refs[i].Namespace = p.Refs[0].Namespace
			}
			*p = g.SignPost(n.key, n.ticket, p.Refs, p.Time)
		}
	}
	switch m := m.(type) {
	case *wire.Heartbeat:
		if r.IntN(2) == 0 {
			m.Lineage = make([]chain.PublicKey, pick(r, 1, 2, 9, 10, wire.MaxLineage))
		}
	case *wire.Open:
		statement(&m.Statement, chain.Open, chain.Hash{})
	case *wire.Part:
		m.Statement.Index %= g.MaxRows()
		statement(&m.Statement, chain.Part, m.Row.Hash())
	case *wire.Seal:
		liar := w.liar(m.Statement.Height, &m.Statement.Round)
		if m.Polka == nil {
			m.Header.Round, m.Header.Proposer = m.Statement.Round, liar.id
			if r.IntN(4) > 0 {
				draft := *m.Header
				if draft.Rows, draft.Skips, draft.Skipped = nil, nil, nil; r.IntN(2) == 0 {
					liar.carry(&draft)
				}
				m.Header = g.Extend(w.anchor(), draft)
			}
		}
		at := chain.Position{Height: m.Header.Height, Round: m.Statement.Round, Step: chain.Seal}
		m.Statement = g.SignStatement(liar.key, at, chain.SealDigest(m.Header, m.Attached()))
		keep(&w.digests, m.Header.Hash())
	case *wire.Votes:
		for i := range m.Votes {
			if s := &m.Votes[i]; g.VerifyStatement(*s) != nil {
				statement(s, s.Step, s.Digest)
			}
		}
	case *wire.Post:
		if r.IntN(3) > 0 && len(m.Signed.Refs) > 0 {
			ns := m.Signed.Refs[0].Namespace
			m.Signed.Refs = m.Signed.Refs[:r.IntN(2)]
			for _, b := range m.Blobs {
				m.Signed.Refs = append(m.Signed.Refs, b.Ref(ns))
			}
		}
		post(&m.Signed)
	case *wire.Offer:
		for i := range m.Posts {
			post(&m.Posts[i].Signed)
		}
	case *wire.Shard:
		m.Label.Signature = g.Sign(w.liar(m.Label.Height, &m.Label.Round).key, "label", blobs.Claim(m.Label))
	}
}

// carry gives a draft some rows, which may repeat each other, and sends them soon after. The skip bits are none, those of the second copies, or any.
func (n *node) carry(draft *chain.Header) {
	w, lot, seen := n.w, n.w.r.IntN(3), map[chain.BlobRef]bool{}
	var rows []*chain.Row
	var skips chain.Set
	for position, count := 0, 1+w.r.IntN(min(3, w.g.MaxRows())); len(rows) < count; {
		rows = append(rows, w.row())
		for _, ref := range rows[len(rows)-1].Refs() {
			if lot == 1 && seen[ref] || lot == 2 && w.r.IntN(4) == 0 {
				skips.Add(position)
			}
			seen[ref], position = true, position+1
		}
		if position >= w.g.MaxBlobs/2 {
			break
		}
	}
	draft.SetRows(rows, skips)
	w.after(200*time.Millisecond, func() {
		for _, row := range rows {
			for _, to := range w.nodes {
				n.transmit(wire.Encode(&wire.Row{Row: row}), to)
			}
		}
	})
}

// forge sends a changed copy of a message.
func (n *node) forge(m wire.Message, to ...*node) {
	defer func() { _ = recover() }() // Some have no encoding.
	w, chance := n.w, pick(n.w.r, 0, .02, .05, .1, .2, .4)
	if reflect.ValueOf(m).Elem().IsZero() {
		chance = .7
	} else {
		m = w.clone(m)
	}
	w.scramble(reflect.ValueOf(m).Elem(), "", chance)
	if w.r.IntN(12) > 0 {
		n.sign(m)
	}
	frame := wire.Encode(m)
	if decoded, err := w.decode(frame); err == nil && w.r.IntN(4) == 0 {
		w.learn(decoded)
	}
	for _, other := range to {
		n.transmit(frame, other)
	}
}

// junk returns fragments under a good root that are no code word.
func (w *world) junk(code shard.Code, size int) (root chain.Hash, fragments []wire.Fragment) {
	tree := testonly.New(rfc6962.DefaultHasher)
	for i := range code.Total {
		data := make([]byte, code.FragmentSize(size))
		data[0] = byte(w.r.Uint32())
		tree.AppendData(data)
		fragments = append(fragments, wire.Fragment{Index: i, Data: data})
	}
	for i := range fragments {
		path, _ := tree.InclusionProof(uint64(i), tree.Size())
		for _, hash := range path {
			fragments[i].Path = append(fragments[i].Path, chain.Hash(hash))
		}
	}
	return chain.Hash(tree.Hash()), fragments
}

var kinds = []func() wire.Message{
	fresh[wire.Open], fresh[wire.Part], fresh[wire.Seal], fresh[wire.Votes], fresh[wire.Quorum], fresh[wire.Progress], fresh[wire.Post], fresh[wire.Refusal],
	fresh[wire.Offer], fresh[wire.Shard], fresh[wire.Want], fresh[wire.WantRow], fresh[wire.Row], fresh[wire.Spare], fresh[wire.Blob], fresh[wire.Piece], fresh[wire.Stripe], fresh[wire.Heartbeat], fresh[wire.Follow],
	fresh[wire.FollowReply], fresh[wire.RecoveryRequest], fresh[wire.RecoveryResponse], fresh[wire.SyncRequest], fresh[wire.SyncReply],
	fresh[wire.ReadIndexRequest], fresh[wire.Testimony], fresh[wire.Floods], fresh[wire.FloodQuery], fresh[wire.FloodProof], fresh[wire.LossNotices], fresh[wire.Resume],
	fresh[wire.Hurry], fresh[wire.WantCommits], fresh[wire.WantBlob],
	fresh[wire.Pull], fresh[wire.Has], fresh[wire.WantSlice], fresh[wire.Slice], fresh[wire.WantNeighbours], fresh[wire.Neighbours],
}

func fresh[T any]() wire.Message { return any(new(T)).(wire.Message) }

func (n *node) attack() {
	w, r := n.w, n.w.r
	to := w.nodes
	if r.IntN(3) > 0 {
		to = []*node{pick(r, w.nodes...)}
	}
	switch r.IntN(40) {
	case 0: // Shards of a round of its own, well or badly coded.
		m := wire.Label{Height: w.top + 1 + uint64(r.IntN(2)), Round: w.round * r.IntN(2)}
		liar := w.liar(m.Height, &m.Round)
		row := w.row()
		m.Row = row.Ref()
		layout := shard.ForProposer(w.g.Charter, liar.id).ForRow(w.g.Charter, m.Round, m.Row)
		root, fragments := layout.SplitRow(row)
		if r.IntN(2) == 0 {
			root, fragments = w.junk(layout.Code, m.Row.Size)
		}
		if r.IntN(2) == 0 {
			m.Row.Size += r.IntN(5) - 2
		}
		m.Root = root
		m.Signature = w.g.Sign(liar.key, "label", blobs.Claim(m))
		for _, f := range fragments {
			liar.transmit(wire.Encode(&wire.Shard{Label: m, Fragment: f}), w.nodes[layout.Owner(f.Index)])
		}
	case 1, 2: // Stripes and pieces, well or badly coded.
		b, form := pick(r, w.blobs...), pick(r, wire.Relayed, wire.Coded)
		if b.Size() == 0 {
			return
		}
		code, name, size := shard.ForStripes(b.Size()), b.Commitment(), b.Size()
		root, fragments := code.Split(b)
		if form == wire.Coded {
			row := w.row()
			code, name, size = shard.ForRepair(w.g.Charter).Code, row.Ref().Hash(), row.Ref().Size
			if root, fragments = code.SplitRow(row); len(w.rowRefs) > 0 && r.IntN(2) == 0 {
				wanted := pick(r, w.rowRefs...)
				name, size = wanted.Hash(), wanted.Size
			}
		}
		if len(fragments[0].Data) != code.FragmentSize(size) || r.IntN(2) == 0 {
			root, fragments = w.junk(code, size)
		}
		for _, f := range fragments {
			piece := wire.Piece{Commitment: name, Form: form, Root: root, Fragment: f}
			n.transmit(wire.Encode(&piece), to[0])
			n.transmit(wire.Encode(&wire.Stripe{Piece: piece, For: w.proposer(w.top+1, 0)}), pick(r, w.nodes...))
		}
	case 3:
		if r.IntN(5) == 0 {
			w.cut(n, to[0])
		}
	default:
		m := pick(r, kinds...)()
		if known := w.corpus[reflect.TypeOf(m)]; len(known) > 0 && r.IntN(6) > 0 {
			m = known[len(known)-1-r.IntN(1+r.IntN(len(known)))]
		}
		n.forge(m, to...)
	}
}

func (n *node) start() {
	w := n.w
	var err error
	quiet := slog.New(slog.DiscardHandler)
	if n.store, err = store.Open(n.disk, "store", w.g.Genesis, store.Options{Logger: quiet, SegmentBytes: 1 << 18}); err != nil {
		w.fault("CANNOT OPEN "+err.Error(), "")
		return
	}
	log, frames, err := wal.Open(n.disk, "signing.log")
	if err != nil {
		panic(err)
	}
	var contacts []wire.Contact
	for _, v := range w.nodes[:len(w.g.Validators)] {
		contacts = append(contacts, v.self)
	}
	n.dials, n.wake, n.budgets = map[chain.PublicKey]bool{}, time.Time{}, budget.New(w.g.Charter)
	if n.rep, err = replica.New(replica.Config{
		Charter: w.g.Charter, Key: n.key, Ticket: n.ticket, Self: n.self, Contacts: contacts, Store: n.store, Vault: signer.Keep(hosttest.ProvedLog{Log: log}, frames, n.key),
		Host: n, Logger: quiet, Rand: rand.New(rand.NewPCG(w.r.Uint64(), 1)),
	}); err != nil {
		w.fault("CANNOT START "+err.Error(), n.self.Name)
	}
	n.do(func() {})
}

func (n *node) restart(wipe bool) {
	if n.rep == nil {
		return
	}
	n.rep = nil
	n.life++
	for _, other := range n.w.nodes {
		n.w.cut(n, other)
	}
	n.store.Close()
	if wipe {
		n.disk = vfs.NewMem()
	} else if n.w.r.IntN(4) == 0 {
		_ = store.DiscardIndex(n.disk, "store")
	}
	n.w.after(time.Duration(n.w.r.ExpFloat64()*float64(2*time.Second)), n.start)
}

func run(seed uint64) *world {
	r := rand.New(rand.NewPCG(seed, 7))
	validators, followers := pick(r, 4, 4, 4, 5, 7, 7, 10), 5
	isWide := seed%8 == 5
	g := chaintest.New(validators, func(p *chain.Params) {
		p.MaxBlobs, p.Pace = pick(r, 1, 2, 6, 6, 6, 9), pick(r, chain.Steady, chain.Eager)
		if seed%4 == 3 { // Blocks of several rows.
			p.MaxBlobs, p.BlockBytes = 20, 3<<19
		} else if isWide {
			p.MaxBlobs, p.BlockBytes, p.Pace = 256, 2<<20, chain.Eager
		}
		if r.IntN(3) == 0 { // The hostile validators are the first, and stay under a third.
			for i := range p.Validators[:(validators-1)/3] {
				p.Validators[i].Power = uint64(1 + r.IntN(10))
			}
			for i := (validators - 1) / 3; i < validators; i++ {
				p.Validators[i].Power = uint64(10 + pick(r, 0, 1, 5, 30, 1000))
			}
		}
		p.Retention.Duration = pick(r, 8*time.Second, 20*time.Second, time.Hour)
		p.FirstRegistry.Namespaces = []chain.Registration{{Name: "reg", Writers: chain.SortKeys([]chain.PublicKey{
			chaintest.Key("v000").Public(), chaintest.Key("v003").Public(), chaintest.Key("f000").Public(), chaintest.Key("f004").Public(),
		})}}
		p.FirstRegistry.Namespaces[0].Share, _ = chain.ParseRate("0.3")
		p.FirstRegistry = p.FirstRegistry.With(chain.Registration{Name: "own", Writers: []chain.PublicKey{chaintest.Key("f004").Public()}})
	})
	w := &world{
		g: g, r: r, now: g.Time.Std(), byKey: map[chain.PublicKey]*node{}, sessions: map[[2]int]*session{}, faults: map[string]string{},
		hashes: map[uint64]chain.Hash{}, headers: map[uint64]*chain.Header{}, corpus: map[reflect.Type][]wire.Message{}, mutate: pick(r, 0, .05, .3, .7),
		lawful: map[chain.BlobRef]bool{}, lastIn: map[chain.BlobRef]*chain.Header{}, eclipse: r.IntN(2) == 0, large: r.IntN(6) == 0 || isWide,
	}
	regions := 1 + r.IntN(2)
	for i := range validators + followers {
		n := &node{w: w, id: i, disk: vfs.NewMem(), hostile: i < (validators-1)/3 || i >= validators && i < validators+2}
		name := fmt.Sprintf("v%03d", i)
		if i >= validators {
			name = fmt.Sprintf("f%03d", i-validators)
			n.ticket = g.Ticket(name)
		}
		n.key = chaintest.Key(name)
		n.self = wire.Contact{Key: n.key.Public(), Name: name, Region: fmt.Sprint("r", i%regions), Address: name}
		w.nodes, w.byKey[n.self.Key] = append(w.nodes, n), n
	}
	for _, n := range w.nodes {
		n.start()
	}
	every := func(mean time.Duration, do func()) {
		var again func()
		again = func() {
			w.after(time.Duration(r.ExpFloat64()*float64(mean)), again)
			do()
		}
		w.after(mean, again)
	}
	w.connect()
	for _, n := range w.nodes {
		if n.hostile {
			every(pick(r, 5*time.Millisecond, 20*time.Millisecond, 100*time.Millisecond), func() {
				if !w.calm && n.rep != nil {
					n.attack()
				}
			})
		}
	}
	every(pick(r, 100*time.Millisecond, 400*time.Millisecond), func() {
		n, batch := pick(r, w.nodes...), []chain.Blob{w.blob()}
		for range r.IntN(2) * r.IntN(min(g.MaxBlobs, 20)) {
			batch = append(batch, w.blob())
		}
		ns := pick[chain.Namespace](r, "a", "b", "reg", "own")
		for _, b := range batch {
			w.lawful[b.Ref(ns)] = w.lawful[b.Ref(ns)] || n.self.Name == "f004"
		}
		n.do(func() {
			n.rep.Post(ns, batch, func(_ []chain.Receipt, err error) { w.saved += b2i(err == nil) })
		})
	})
	every(300*time.Millisecond, func() { // A client asks for what the chain may lack.
		n, top := pick(r, w.nodes...), w.top
		n.do(func() {
			n.rep.Confirm(chain.Sum(fmt.Append(nil, r.Uint64())), timing.ReadPatience(w.g.BlockInterval.Duration), func(chain.Testimony) {
				if tip := n.store.Bounds().Tip; !n.hostile && tip.Height < top && n.rep.Status().Ahead.Head(tip).Height < top {
					w.fault("CURRENT THOUGH BEHIND", n.self.Name)
				}
			})
		})
	})
	every(15*time.Second, func() { // The operator changes the registry.
		if n := pick(r, w.nodes...); n.rep != nil {
			change := chaintest.Blob(g.SignRegistry(g.OperatorKey, n.rep.Status().Registry.Revoking(chain.PublicKey{byte(r.Uint32()), 1})).Append(nil))
			w.lawful[change.Ref(chain.RegistryNamespace)] = true
			n.do(func() { n.rep.Post(chain.RegistryNamespace, []chain.Blob{change}, func([]chain.Receipt, error) {}) })
		}
	})
	every(time.Second, func() {
		for _, n := range w.nodes {
			if n.rep != nil {
				_, _ = n.store.SyncCatalog(), n.store.Prune()
				if held := n.store.Bounds(); !w.calm && r.IntN(6) == 0 && held.Tip.Height >= held.Kept {
					n.do(func() { n.rep.Repair(held.Kept + r.Uint64N(held.Tip.Height+1-held.Kept)) })
				}
			}
		}
	})
	every(pick(r, 3*time.Second, 10*time.Second), func() {
		switch n := pick(r, w.nodes...); {
		case w.calm:
		case r.IntN(8) == 0:
			n.do(func() { n.rep.Recover(chain.Set{0xff}, true) })
		case r.IntN(2) == 0:
			n.restart(n.ticket != nil && r.IntN(2) == 0)
		case !n.cutOff:
			n.cutOff = true
			for _, other := range w.nodes {
				w.cut(n, other)
			}
			w.after(pick(r, time.Second, 3*time.Second, 14*time.Second, 25*time.Second), func() { n.cutOff = false })
		}
	})
	until := func(end time.Time) {
		for w.agenda[0].at.Before(end) {
			e := heap.Pop(&w.agenda).(event)
			w.now = e.at
			e.do()
		}
	}
	until(w.now.Add(45 * time.Second))
	w.calm = true
	for _, a := range w.nodes {
		for _, b := range w.nodes {
			if a.hostile {
				w.cut(a, b)
			}
		}
	}
	goal, lagging := w.top+5, "?"
	for range 90 {
		if until(w.now.Add(time.Second)); lagging == "" {
			break
		}
		lagging = ""
		for _, n := range w.nodes {
			if !n.hostile && n.rep == nil {
				lagging += n.self.Name + " is down; "
			} else if n.hostile {
				continue
			} else if s := n.rep.Status(); s.Height < goal || s.State != replica.Live || !s.Voting && s.Upstream == "" {
				lagging += fmt.Sprintf("%s %s h%d r%d voting=%v upstream=%q %s; ", n.self.Name, s.State, s.Height, s.Round, s.Voting, s.Upstream, s.Reason)
			}
		}
	}
	if lagging != "" {
		w.fault("DOES NOT RECOVER", lagging)
	}
	for _, n := range w.nodes {
		if n.rep != nil {
			n.store.Close()
		}
	}
	return w
}

var (
	firstSeed = flag.Uint64("from", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 5, "how many seeds to run")
)

func TestHostileMembersHarmNoHonestNode(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := run(seed)
			for _, fault := range w.faults {
				t.Errorf("%d validators: %s", len(w.g.Validators), fault)
			}
			t.Logf("honest nodes took %d hostile messages, and saved %d posts in %d heights", w.sent, w.saved, w.top)
		})
	}
}
