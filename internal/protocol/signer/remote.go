package signer

import (
	"errors"
	"fmt"
	"math"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Link is a session with a [Server].
type Link interface {
	// Call fails if there is no session, or if that ends first.
	Call(*Request) (*Reply, error)
	// Reset ends the session. The node opens its vault again once it has a new one.
	Reset(reason error)
}

// Remote is a [Vault] in another process. Each signature takes one round trip, in which the server also writes its record.
type Remote struct {
	link Link
	// tip returns the node's highest commit, or nil.
	tip       func() *chain.Proof
	certified uint64
	newest    uint64
	floor     uint64
	signer    *Signer
}

// NewRemote returns the vault at the other end of a link.
func NewRemote(link Link, tip func() *chain.Proof) *Remote { return &Remote{link: link, tip: tip} }

// errRefused wraps a server's refusal.
var errRefused = errors.New("its signer refuses")

func (r *Remote) call(request *Request, signatures int) (*Reply, error) {
	reply, err := r.link.Call(request)
	switch {
	case err != nil:
		return nil, err
	case reply.IsBehind:
		return nil, errors.New("its signer says that " + reply.Refusal)
	case reply.Refusal != "":
		return nil, fmt.Errorf("%w: %s", errRefused, reply.Refusal)
	case len(reply.Signatures) != signatures:
		return nil, fmt.Errorf("%w: it has sent %d signatures for %d", errRefused, len(reply.Signatures), signatures)
	}
	r.certified, r.newest, r.floor = reply.Certified, reply.Newest, reply.Floor
	if request.Prove > 0 {
		r.signer.floor = max(r.signer.floor, reply.Floor)
	}
	return reply, nil
}

// Open implements [Vault].
func (r *Remote) Open(charter *chain.Charter, member int, order chain.Order) (*Signer, Start, error) {
	if r.signer != nil {
		r.signer.mute = errReopened
	}
	r.signer = nil
	reply, err := r.open(charter, order)
	if err != nil {
		return muted(charter, member, err), Start{}, nil
	}
	s, err := open(charter, member, &distant{remote: r, genesis: charter.Genesis, order: order, isDamaged: reply.Damaged}, [][]byte{reply.Record})
	if err != nil {
		return muted(charter, member, fmt.Errorf("the record of its signer: %w", err)), Start{}, nil
	}
	if s.era > order.Era {
		return muted(charter, member, fmt.Errorf("its signer has run under order %d: if no peer passes that on, put order.json or the [fork] settings back", s.era)), Start{UnusedUntil: reply.Start.UnusedUntil}, nil
	}
	r.signer = s
	return s, reply.Start, nil
}

func (r *Remote) open(charter *chain.Charter, order chain.Order) (*Reply, error) {
	if err := r.inform(charter.Genesis, order); err != nil {
		return nil, err
	}
	return r.call(&Request{Open: &OpenRequest{charter.Number, charter.ID}}, 0)
}

// inform tells the server the charters that it lacks. It does so on both sides of the order, which may need some and void others.
func (r *Remote) inform(g *chain.Genesis, order chain.Order) error {
	for _, request := range []*Request{{}, {Order: &order}} {
		_, err := r.call(request, 0)
		if err == nil && request.Order != nil {
			err = r.showKept(g)
		}
		if err != nil {
			return err
		}
		for known := uint64(math.MaxUint64); r.newest != known && r.newest < g.NewestCharter().Number; {
			known = r.newest
			if _, err := r.call(&Request{Links: r.links(g)}, 0); err != nil {
				return err
			}
		}
	}
	return nil
}

// showKept sends the header that the order keeps, and as many links as the server needs to go by it.
func (r *Remote) showKept(g *chain.Genesis) error {
	_, kept := g.Obeyed()
	if kept == nil {
		return nil
	}
	encoded := kept.Brief().Append(nil)
	reply, err := r.call(&Request{Kept: encoded}, 0)
	for links := g.Links(); err == nil && reply.LacksKept && len(links) > 0; links = links[1:] {
		reply, err = r.call(&Request{Kept: encoded, Links: [][]byte{links[0].Append(nil)}}, 0)
	}
	return err
}

// links returns the next few of the charters that the server lacks.
func (r *Remote) links(g *chain.Genesis) (encoded [][]byte) {
	for _, link := range g.LinksAfter(r.newest, wire.MaxLinks, wire.MaxLinkBytes) {
		encoded = append(encoded, link.Append(nil))
	}
	return encoded
}

// SignReadiness implements [Vault].
func (r *Remote) SignReadiness(_ *chain.Genesis, ready chain.Readiness) (chain.Readiness, error) {
	reply, err := r.call(&Request{Readiness: &ready}, 1)
	if err == nil {
		ready.ByVotingKey, ready.ByBLSKey = reply.Signatures[0], reply.ByBLSKey
	}
	return ready, err
}

// Prove implements [Vault].
func (r *Remote) Prove(height uint64) error {
	if s := r.signer; s != nil && s.mute == nil {
		_, s.mute = r.ask(&Request{Prove: height}, 0)
	}
	return nil
}

// ask returns the signatures for a request, or an [ErrMute]. The server never refuses a node whose copy of the
// record is the same as its own, so a refusal ends the session, and the next one begins with a new copy.
func (r *Remote) ask(request *Request, signatures int) ([]chain.Signature, error) {
	reply, err := r.call(request, signatures)
	if errors.Is(err, errRefused) {
		r.link.Reset(err)
	}
	if err != nil {
		return nil, muteError{err}
	}
	return reply.Signatures, nil
}

// distant is custody by a [Server].
type distant struct {
	remote    *Remote
	genesis   *chain.Genesis
	order     chain.Order
	isDamaged bool
	owesFloor bool // see [distant.deferFloor]
}

func (*distant) sign(s chain.Statement) chain.Statement { return s }

func (d *distant) damaged() bool { return d.isDamaged }

func (d *distant) keep(r *record, entries []entry) error {
	if len(entries) == 0 {
		return nil
	}
	sent, needsCommit := d.deferFloor(r, entries)
	request := &Request{Links: d.remote.links(d.genesis), Frame: encodeFrame(sent)}
	var unsigned []*chain.Statement
	for _, e := range entries {
		needsCommit = needsCommit || !reaches(e.height(), r.Height(), d.remote.certified)
		if s := statementIn(e.message); s != nil && s.Signature == (chain.Signature{}) {
			unsigned = append(unsigned, s)
		}
	}
	if needsCommit {
		if tip := d.remote.tip(); tip != nil {
			request.show(*tip)
		}
	}
	signatures, err := d.remote.ask(request, len(unsigned))
	if err != nil {
		return err
	}
	for i, s := range unsigned {
		s.Signature = signatures[i]
	}
	for _, e := range entries {
		r.apply(e)
	}
	d.isDamaged = false
	return nil
}

// deferFloor returns the entries as the server can take them, and whether it needs the node's highest commit for their floor.
//
// A node that is catching up sets its floor by its peers' commits, and the server takes none that is far above the node's own.
// Until the node has those blocks, the server is only told that no floor is high enough yet.
func (d *distant) deferFloor(r *record, entries []entry) (sent []entry, needsCommit bool) {
	want, theirs := &record{floor: r.floor, loss: r.loss}, record{own: r.own, floor: d.remote.floor}
	for _, e := range entries {
		if e.floor != nil || e.loss != nil {
			want.apply(e)
		} else {
			sent = append(sent, e)
		}
	}
	if !d.owesFloor && len(sent) == len(entries) {
		return sent, false
	}
	certified := d.remote.certified
	if needsCommit = !theirs.allowsFloor(want.floor, certified); needsCommit {
		if tip := d.remote.tip(); tip != nil && outlasts(tip.Certificate, d.order) {
			certified = tip.Header.Height
		}
	}
	if d.owesFloor = !theirs.allowsFloor(want.floor, certified); d.owesFloor {
		return append(sent, entry{loss: &Loss{Unbounded: true}}), false
	}
	return append([]entry{{floor: &want.floor}, {loss: &want.loss}}, sent...), needsCommit
}

// noteCommit leaves out the blocks that are far from the record, so that catching up takes no round trips.
func (d *distant) noteCommit(r *record, at chain.Position) (err error) {
	if at.Height+1 >= r.Height() && reaches(at.Height, r.Height(), d.remote.certified) {
		_, err = d.remote.ask(&Request{Committed: &at}, 0)
	}
	return err
}

func (d *distant) signLossNotice(l wire.LossNotice) (chain.Signature, error) {
	signatures, err := d.remote.ask(&Request{LossNotice: &l}, 1)
	if err != nil {
		return chain.Signature{}, err
	}
	return signatures[0], nil
}

func (d *distant) signHeads(head chain.Head, digests []chain.Hash) ([]chain.Signature, error) {
	if head.Era != d.order.Era || head.Height < max(d.remote.certified, d.order.Height) || d.owesFloor {
		return nil, nil // The server would refuse.
	}
	return d.remote.ask(&Request{Head: head, Digests: digests}, len(digests))
}
