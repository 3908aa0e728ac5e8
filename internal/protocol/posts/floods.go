package posts

import (
	"maps"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// postsPerQuery is how many posts a request for a proof counts as, whatever its answer has.
const postsPerQuery = 30

// floods takes the proof of a flood from the node that it entered at to the proposers. A follower tells its gateways, and
// a validator all the others, that it has one. Each asks for it, a part at a time, and adds the posts to its own [unsaved].
type floods struct {
	*world
	told     map[chain.PublicKey]*listener
	tendedAt time.Time

	claims  map[chain.PublicKey]*claim
	line    []*claim // those that are to be asked, in turn
	queryAt time.Time
}

// listener is a peer that has been told of floods.
type listener struct {
	toldAt time.Time
	sent   map[chain.Namespace]int // the number of the last post that it has had, of each proof that it may ask for
}

// claim is a peer's word that it can prove some floods.
type claim struct {
	from   chain.PublicKey
	at     time.Time
	floods []wire.Flood // that are still to be asked for
	asked  bool         // for the first of them
}

func newFloods(w *world) *floods {
	return &floods{world: w, told: map[chain.PublicKey]*listener{}, claims: map[chain.PublicKey]*claim{}}
}

// forget ends all with a peer's session, since a claim or a request may have been lost with it.
func (f *floods) forget(key chain.PublicKey) {
	delete(f.told, key)
	delete(f.claims, key)
	f.line = slices.DeleteFunc(f.line, func(c *claim) bool { return c.from == key })
}

// tend sends the requests and the claims that are due. listeners returns the peers that are to know of floods.
func (f *floods) tend(listeners func() []chain.PublicKey) {
	for len(f.line) > 0 && f.env.DueOrWake(f.queryAt) {
		c := f.line[0]
		f.line, c.floods = f.line[1:], slices.DeleteFunc(c.floods, func(flood wire.Flood) bool { return !f.wants(flood) })
		if len(c.floods) > 0 {
			c.asked, f.queryAt = true, f.Now().Add(postsPerQuery*timing.ProofPerPost)
			f.env.Send(&wire.FloodQuery{Namespace: c.floods[0].Namespace}, c.from)
		}
	}
	if f.Now().Sub(f.tendedAt) < timing.IdleTick {
		return
	}
	f.tendedAt = f.Now()
	proved := slices.DeleteFunc(slices.Sorted(maps.Keys(f.unsaved.of)), func(name chain.Namespace) bool {
		return !f.shares.IsFlood(name) || !f.canProve(name)
	})
	if len(proved) == 0 {
		clear(f.told)
		return
	}
	for _, key := range listeners() {
		if l := f.told[key]; l == nil || f.Now().Sub(l.toldAt) >= timing.ClaimFloodsEvery {
			f.tell(key, proved)
		}
	}
}

// tell lets a peer ask for some of the proofs. One that it has begun goes on where it was.
func (f *floods) tell(key chain.PublicKey, proved []chain.Namespace) {
	f.env.Rand.Shuffle(len(proved), func(i, j int) { proved[i], proved[j] = proved[j], proved[i] })
	m, l := &wire.Floods{}, &listener{f.Now(), map[chain.Namespace]int{}}
	for _, name := range proved[:min(len(proved), wire.MaxFloods)] {
		m.Floods = append(m.Floods, wire.Flood{Namespace: name, Blobs: f.unsaved.weight(name) / chain.MaxBlobSize})
		if l.sent[name] = 0; f.told[key] != nil {
			l.sent[name] = f.told[key].sent[name]
		}
	}
	f.told[key] = l
	f.env.Send(m, key)
}

// canProve reports whether this node could convince a listener that has a block more.
func (f *floods) canProve(name chain.Namespace) bool {
	return f.unsaved.exceeds(f.world, name, f.env.Charter.MaxBlockBytes())
}

// wants reports whether a proof would be of use. One is wanted for a known flood too, so that it lasts and can be passed on.
func (f *floods) wants(flood wire.Flood) bool {
	name := flood.Namespace
	r, _ := f.Registry().Lookup(name)
	return r.Share > 0 && flood.Blobs >= (f.unsaved.weight(name)+f.env.Charter.MaxBlockBytes())/chain.MaxBlobSize && !f.unsaved.exceeds(f.world, name, slack(f.world, name)/2)
}

func (f *floods) receive(from chain.PublicKey, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Floods:
		// A peer has one place in the line, and seldom, so Byzantine nodes can keep an honest one waiting only for their own turns.
		if c := f.claims[from]; c == nil || f.Now().Sub(c.at) >= timing.ClaimFloodsEvery/2 && !slices.Contains(f.line, c) {
			f.claims[from] = &claim{from: from, at: f.Now(), floods: slices.Clone(m.Floods)}
			f.line = append(f.line, f.claims[from])
		} else {
			c.update(m.Floods)
		}
	case *wire.FloodQuery:
		f.answer(from, m.Namespace)
	case *wire.FloodProof:
		if c := f.claims[from]; c != nil && c.asked {
			return f.take(c, m)
		}
	}
	return nil
}

// update takes the sizes of a later claim, which gets no turn of its own. A node that was frozen reads several at once, and the first may be too small to prove anything by now.
func (c *claim) update(later []wire.Flood) {
	for i, flood := range c.floods {
		if j := slices.IndexFunc(later, func(l wire.Flood) bool { return l.Namespace == flood.Namespace }); j >= 0 {
			c.floods[i] = later[j]
		}
	}
}

// answer sends the next part of a proof.
func (f *floods) answer(to chain.PublicKey, name chain.Namespace) {
	l, b := f.told[to], f.unsaved.of[name]
	if l == nil || b == nil {
		return
	}
	last, mayAsk := l.sent[name]
	if !mayAsk {
		return
	}
	proof, blobs := &wire.FloodProof{}, 0
	for _, post := range b.posts {
		if post.number <= last || post.blobs == 0 {
			continue
		}
		if proof.More = blobs >= wire.MaxProofBlobs; proof.More {
			break
		}
		proof.Posts, blobs, l.sent[name] = append(proof.Posts, post.SignedPost), blobs+len(post.Refs), post.number
	}
	if !proof.More {
		delete(l.sent, name)
	}
	f.env.Send(proof, to)
}

// take adds a part of a proof. Its sender is asked again if it may have more of use.
func (f *floods) take(c *claim, m *wire.FloodProof) error {
	if c.asked = false; f.queryAt.Before(f.Now()) {
		f.queryAt = f.Now()
	}
	f.queryAt = f.queryAt.Add(time.Duration(len(m.Posts)) * timing.ProofPerPost)
	added := 0
	for _, post := range m.Posts {
		if post.Refs[0].Namespace != c.floods[0].Namespace || !counts(f.world, post) || !f.unsaved.adds(f.world, post) {
			continue
		}
		if !slices.ContainsFunc(post.Refs, func(ref chain.BlobRef) bool { _, repeats := Repeats(f.env, ref, post.Time); return !repeats }) {
			continue // Anybody has any number of committed posts, so they must cost no check of a signature.
		}
		verified, err := f.env.Charter.VerifyPost(post)
		if err != nil {
			return err
		}
		if f.unsaved.note(f.world, verified); !f.unsaved.adds(f.world, post) {
			added++
		}
	}
	switch {
	case !f.wants(c.floods[0]):
		c.floods = c.floods[1:]
	case added == 0:
		return nil
	case !m.More:
		c.floods = c.floods[1:]
	}
	f.line = append(f.line, c)
	return nil
}
