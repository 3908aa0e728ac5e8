// Package handover runs one replica after another, each under one charter.
//
// A replica that has committed its charter's last block, or has seen a commit of a later one, gives way to a new
// replica, perhaps in another role. That starts as after a restart, so no index, answer or reputation crosses a boundary.
// The store, the signing record and the sessions stay, and the new replica is given the clients that were waiting,
// and what the last one knew of the chain's pace and of its own health.
//
//	handover.go  when one replica ends and the next begins
//	sessions.go  which charter each peer is under, and so what may pass between them
//	links.go     fetching and serving the charters themselves
//	orders.go    fetching those of the branch that an order keeps
//	proposals.go fetching the open proposals that the node has missed
//	waiting.go   the clients that outlast a replica
//
// Suppose that all validators are replaced while a follower is down. It returns and asks the old ones, who know of no later block.
// But their last block names the next charter, so the follower answers 503, and no false 404, until it reaches a new validator. Old
// blocks are proved by hash links from current ones, and skip links at multiples of 128 and 65,536 heights keep that path short.
package handover

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/validator"
	"github.com/barge-chain/barge/internal/storage/charterdir"
)

// Config is what all the replicas of one process are made from.
type Config struct {
	// Config has the genesis in its Charter, which may be any. Each replica gets a copy with its own.
	replica.Config
	// ContactsUnder, if not nil, is asked for each replica's contacts.
	ContactsUnder func(*chain.Charter) []wire.Contact
	// AdoptKey, if not nil, has the host go by the network key that a charter knows it by, and returns that. A new one ends all sessions.
	AdoptKey func(*chain.Charter) (chain.PrivateKey, error)
	// Nonce returns one that nobody can guess.
	Nonce func() chain.Hash
}

// Replica is the present one. Like that, all of its methods must be called on one goroutine.
type Replica struct {
	*replica.Replica
	config   Config
	charter  *chain.Charter
	host     *tenure
	sessions *sessions
	links    *links
	orders   *orders
	waiting  *waiting

	proposals *proposals

	next     *chain.Charter // of the replica that takes over once this one's writes at the tip have ended
	askedAt  uint64         // the tip at the last read-index request for a pending charter
	precedes *chain.Charter // A quorum has testified that this charter had not begun when the process was running.
	err      error
}

// New starts the replica of the latest charter that is known to have begun.
func New(c Config) (*Replica, error) {
	g := c.Charter.Genesis
	c.Charters, c.DrawNonce = cmp.Or(c.Charters, new(charterdir.Dir)), c.Nonce
	c.Fork.Impose(g)
	r := &Replica{config: c}
	r.sessions, r.waiting = newSessions(r), &waiting{r: r}
	r.links, r.orders, r.proposals = &links{r: r}, &orders{r: r}, &proposals{r: r}
	if err := r.links.keep(); err != nil {
		return nil, err
	}
	err := r.start(replica.CharterFor(g, c.Store.Bounds().Tip.Height, 0))
	// A follower keeps one too, since it may come to validate.
	r.config.Stopwatch = validator.NewStopwatch(&host.Env{Host: c.Host, Charter: c.Charter}, c.Store.Bounds().Tip)
	return r, err
}

func (r *Replica) start(ch *chain.Charter) error {
	r.charter, r.next, r.host = ch, nil, &tenure{Host: r.config.Host, sessions: r.sessions}
	if err := r.followKey(ch); err != nil {
		return err
	}
	c := r.config.Config
	c.Charter, c.Host, c.Fresh, c.Predecessor = ch, r.host, r.precedes == ch, r.Replica
	if _, isMember := ch.NameOf(c.Key.Public()); isMember {
		c.Ticket = nil // It needs none, and the charter may have voided it.
	}
	if ch.Number > 0 {
		ch.Reach(ch.From - 1)
		r.config.Host.Notify(host.Event{Kind: host.CharterBegun, Height: ch.From, Hash: ch.ID})
	}
	for _, twin := range r.config.Twins { // A contact may go by a key of this charter, or by one that it has named since.
		c.Twins = append(slices.Clip(c.Twins), ch.LastKey(twin), ch.NewestCharter().LastKey(twin))
	}
	c.Contacts = r.sessions.contactsUnder(ch)
	r.sessions.beginTenure()
	next, err := replica.New(c)
	if err != nil {
		return err
	}
	if r.Replica = next; c.Fresh {
		r.precedes = nil // This one may sign.
	}
	r.sessions.introduce()
	r.waiting.resume()
	return nil
}

func (r *Replica) followKey(ch *chain.Charter) error {
	if r.config.AdoptKey == nil {
		return nil
	}
	key, err := r.config.AdoptKey(ch)
	if err == nil && key.Public() != r.config.Key.Public() {
		r.config.Key, r.config.Self.Key = key, key.Public()
		r.sessions.forget()
	}
	return err
}

// isMemberOf reports whether a pending charter lists this node, perhaps by a key that it is yet to adopt.
func (r *Replica) isMemberOf(next *chain.Charter) bool {
	key := r.config.Key.Public()
	i := r.charter.IndexOf(key)
	return next.IndexOf(key) >= 0 || i >= 0 && next.IndexOfName(r.charter.Validators[i].Name) >= 0
}

// Charter returns the one that the present replica is under.
func (r *Replica) Charter() *chain.Charter { return r.charter }

// Rebuild has a new replica take over under the same charter.
func (r *Replica) Rebuild() {
	if r.next == nil {
		r.end(r.charter)
	}
}

func (r *Replica) end(next *chain.Charter) {
	r.next, r.host.isOver = next, true
	r.waiting.suspend()
}

// Advance is [replica.Replica.Advance] for whichever replica is due. It also fails with [chain.ErrNewerVersion].
func (r *Replica) Advance() (wake time.Time, err error) {
	for r.err == nil {
		if r.next != nil && r.Replica.IsWritingAtTip() {
			return r.config.Host.Now().Add(time.Millisecond), nil
		} else if r.next != nil {
			r.err = r.start(r.next)
			continue
		}
		alarm := timing.NewAlarm(r.config.Host)
		alarm.ResetWake()
		r.sessions.tend(alarm)
		r.askReadIndexAhead()
		wake, r.err = r.Replica.Advance()
		r.config.Stopwatch.TipMoved(r.config.Store.Bounds().Tip)
		if outlived, ok := errors.AsType[*replica.Outlived](r.err); ok {
			r.err = r.links.keep()
			r.end(outlived.By)
			continue
		}
		if r.err == nil {
			r.sessions.dropRevoked()
			r.orders.tend(alarm)
			r.proposals.tend(alarm)
			r.err = r.links.tend(alarm)
		}
		if alarm.WakeAt(wake); r.err == nil {
			return alarm.NextWake(), nil
		}
	}
	return wake, r.err
}

// askReadIndexAhead has a member of a pending charter ask how far the chain is. If a quorum shows that the charter has not
// begun, no earlier run has signed anything under it. Its first replica then need not doubt its record, however blank or old.
func (r *Replica) askReadIndexAhead() {
	const againAfter = 8 // heights
	next, tip := r.charter.Successor(), r.config.Store.Bounds().Tip.Height
	if next == nil || next == r.precedes || !r.isMemberOf(next) || r.askedAt > 0 && tip < r.askedAt+againAfter {
		return
	}
	r.askedAt = tip
	r.Replica.Confirm(r.config.Nonce(), timing.TestimonyPatience, func(chain.Testimony) {
		if r.config.Store.Bounds().Tip.Height+1 < next.From {
			r.precedes = next
		}
	})
}

// Connected starts a session with an authenticated peer.
func (r *Replica) Connected(c wire.Contact) { r.sessions.begin(c) }

// Disconnected ends a session.
func (r *Replica) Disconnected(key chain.PublicKey) { r.sessions.end(key) }

// Receive is [replica.Replica.Receive] for what the peer's charter lets the replica understand.
func (r *Replica) Receive(from chain.PublicKey, m wire.Message) (canWait bool) {
	s := r.sessions.byKey[from]
	if s == nil {
		return false
	}
	switch m := m.(type) {
	case *wire.Standing:
		r.sessions.onStanding(s, m)
		r.proposals.onStanding(s, m)
	case *wire.CharterQuery:
		r.links.onQuery(s, m)
	case *wire.Charters:
		if len(m.Proposals) > 0 {
			r.proposals.onCharters(s, m)
			break
		}
		r.links.onCharters(s, m)
		r.orders.onCharters(s, m)
	default:
		if order, ok := m.(*wire.Order); ok {
			r.orders.onOrder(s, order)
		}
		return r.next == nil && r.sessions.takes(s, m) && r.sessions.pass(s, m)
	}
	return false
}

// tenure is the host of one replica. Nothing that the replica does after its end has any effect.
type tenure struct {
	replica.Host
	sessions *sessions
	isOver   bool
}

func (t *tenure) Send(m wire.Message, to ...chain.PublicKey) {
	if !t.isOver {
		t.Host.Send(m, t.sessions.thatTake(m, to)...)
	}
}

func (t *tenure) Dial(c wire.Contact) {
	t.sessions.dials[c.Key] = true
	t.Host.Dial(c)
}

func (t *tenure) Hangup(key chain.PublicKey) {
	delete(t.sessions.dials, key)
	t.Host.Hangup(key)
}

func (t *tenure) Ban(key chain.PublicKey, reason error) {
	if !t.sessions.excuses(key, reason) {
		t.Host.Ban(key, reason)
	}
}

func (t *tenure) Background(work func() (then func())) {
	t.Host.Background(func() func() {
		then := work()
		if then == nil {
			return nil
		}
		return func() {
			if !t.isOver {
				then()
			}
		}
	})
}
