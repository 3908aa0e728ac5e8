package handover

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// footing is what may pass between this node and a peer.
type footing int

const (
	together   footing = iota // The peer is under the same charter, so anything may.
	apart                     // It is under another, so only what [wire.IsNeutral].
	uninformed                // It does not know ours, and is sent nothing but charters: our frames might be too large for it.
)

// session is what a peer has said of its charters.
type session struct {
	wire.Contact
	standing wire.Standing
	heard    uint64    // the version of our standing that it has confirmed
	tellAt   time.Time // when that is repeated, unless it is the latest
	movedAt  time.Time // when the peer last came under another charter
	votesAt  uint64    // the highest height of the votes that it has sent before any standing

	proposals uint64 // by its last standing, whatever the version of that

	// The replica is told of a session once it may send on it. It is told again, as of a new one, when a replica of the peer has come to be
	// under our charter. So each side sends what the other has missed. A follower takes that for a failure of the peer, so it must not happen otherwise.
	isAttached bool
	footing    footing
	replica    uint64
	changed    bool // the peer's standing, since it was last acted on
	resets     limit.Bucket
}

// sessions are the open ones.
type sessions struct {
	r     *Replica
	byKey map[chain.PublicKey]*session
	all   []*session // oldest first

	straggler *session // whose message is being handled, if that may be of its last charter

	strangers int // how many are not together
	own       wire.Standing
	dials     map[chain.PublicKey]bool // true for the present replica's, false for an earlier one's
	firstTip  uint64                   // at the start of the process
	dialedAt  uint64                   // the tip when the dials were last tended
}

func newSessions(r *Replica) *sessions {
	return &sessions{r: r, firstTip: r.config.Store.Bounds().Tip.Height, own: firstStanding(r.config.Charter.Genesis), byKey: map[chain.PublicKey]*session{}, dials: map[chain.PublicKey]bool{}}
}

func (t *sessions) tip() uint64 { return t.r.config.Store.Bounds().Tip.Height }

func firstStanding(g *chain.Genesis) wire.Standing {
	return wire.Standing{Charter: g.Hash(), NewestID: g.Hash()}
}

// announce tells all peers if this node's standing has changed.
func (t *sessions) announce(change func(*wire.Standing)) {
	before := t.own
	if change(&t.own); t.own != before {
		t.own.Version++
		for _, s := range t.all {
			t.tell(s)
		}
	}
}

func (t *sessions) tell(s *session) {
	m := t.own
	m.Proposals = t.r.proposals.claim()
	m.Heard, m.Asks, s.tellAt = s.standing.Version, s.heard < m.Version, t.r.config.Host.Now().Add(timing.LastRetry)
	t.r.config.Host.Send(&m, s.Key)
}

func (t *sessions) begin(c wire.Contact) {
	t.end(c.Key)
	s := &session{Contact: c, standing: firstStanding(t.r.charter.Genesis)}
	if t.byKey[c.Key], t.all = s, append(t.all, s); t.own.Version > 0 || t.r.proposals.claim() > 0 {
		t.tell(s)
	}
	t.attach(s)
}

func (t *sessions) end(key chain.PublicKey) {
	if s := t.byKey[key]; s != nil {
		t.setFooting(s, together)
		delete(t.byKey, key)
		t.all = slices.DeleteFunc(t.all, func(other *session) bool { return other == s })
		if t.r.next == nil {
			t.r.Replica.Disconnected(key)
		}
	}
}

// forget drops all sessions between two replicas.
func (t *sessions) forget() {
	clear(t.byKey)
	t.all, t.strangers = nil, 0
}

// beginTenure is called before a replica is made.
func (t *sessions) beginTenure() {
	t.announce(func(own *wire.Standing) {
		if own.Charter = t.r.charter.ID; t.r.Replica != nil {
			own.Replica++
		}
	})
	for _, key := range chain.SortKeys(slices.Collect(maps.Keys(t.dials))) {
		if t.dials[key] = false; hasOtherKey(t.r.charter, t.r.charter, key) {
			delete(t.dials, key)
			t.r.config.Host.Hangup(key)
		}
	}
	for _, s := range t.all {
		s.isAttached = false
		t.setFooting(s, uninformed)
	}
}

// hasOtherKey reports whether ch lists the member that another charter knows by some key, and not by that one.
func hasOtherKey(ch, knowing *chain.Charter, key chain.PublicKey) bool {
	name, _ := knowing.NameOf(key)
	return ch.IndexOf(key) < 0 && ch.IndexOfName(name) >= 0
}

// Locate is called when the node has learned addresses.
func (r *Replica) Locate() {
	if r.next == nil && r.charter.Number > 0 {
		r.Replica.Locate(r.sessions.contactsUnder(r.charter))
	}
}

// contactsUnder returns the node's contacts, and besides those the members of a charter that are connected.
func (t *sessions) contactsUnder(ch *chain.Charter) []wire.Contact {
	contacts := t.r.config.Contacts
	if t.r.config.ContactsUnder != nil {
		contacts = t.r.config.ContactsUnder(ch)
	}
	for _, s := range t.all {
		if ch.IndexOf(s.Key) >= 0 && !slices.ContainsFunc(contacts, func(c wire.Contact) bool { return c.Key == s.Key }) {
			contacts = append(slices.Clip(contacts), s.Contact)
		}
	}
	return contacts
}

// introduce tells a new replica of the sessions.
func (t *sessions) introduce() {
	for _, s := range slices.Clone(t.all) {
		t.attach(s)
	}
}

func (t *sessions) footingOf(s *session) footing {
	switch ch := t.r.charter; {
	case s.standing.Charter == ch.ID:
		return together
	case s.standing.Newest >= ch.Number:
		return apart
	}
	return uninformed
}

func (t *sessions) setFooting(s *session, f footing) {
	if s.footing != together {
		t.strangers--
	}
	if s.footing = f; f != together {
		t.strangers++
	}
}

func (t *sessions) attach(s *session) {
	if t.r.next != nil {
		return
	}
	f := t.footingOf(s)
	isDue := !s.isAttached && f != uninformed || f == together && (s.footing != together || s.replica != s.standing.Replica) || f == apart && s.footing == uninformed
	s.replica = s.standing.Replica
	if t.setFooting(s, f); isDue {
		s.isAttached = true
		t.r.Replica.Connected(s.Contact)
	} else if !s.isAttached {
		t.r.Replica.DropIfRevoked(s.Key)
	}
}

// dropRevoked holds to the registry those peers that the replica has not been told of.
func (t *sessions) dropRevoked() {
	if t.strangers == 0 {
		return
	}
	for _, s := range slices.Clone(t.all) {
		if !s.isAttached {
			t.r.Replica.DropIfRevoked(s.Key)
		}
	}
}

func (t *sessions) onStanding(s *session, m *wire.Standing) {
	if s.heard = max(s.heard, m.Heard); m.Version > s.standing.Version {
		if m.Charter != s.standing.Charter && m.Replica > s.standing.Replica {
			s.movedAt = t.r.config.Host.Now()
		}
		s.standing, s.changed = *m, true
	}
	if m.Asks {
		t.tell(s)
	}
	t.review(s)
}

// review acts on a peer's new standing. That costs about as much as a new session, so a peer that keeps changing it waits.
func (t *sessions) review(s *session) {
	if !s.changed || t.r.next != nil || !s.resets.Take(t.r.config.Host.Now(), timing.SearchEvery, 8*timing.SearchEvery) {
		return
	}
	s.changed = false
	t.attach(s)
	// The peer may now be able to check the order, or may hold a charter that it voids.
	known, order := t.r.charter.CharterNumbered(s.standing.Newest), t.r.config.Fork
	if order.IsSigned() && (s.footing != uninformed || known == nil || known.ID != s.standing.NewestID) {
		t.r.config.Host.Send(order.Message(), s.Key)
	}
}

// takes reports whether the replica is to see a peer's message.
func (t *sessions) takes(s *session, m wire.Message) bool {
	order, isOrder := m.(*wire.Order)
	if isOrder && !s.isAttached { // It may void the charter that the peer lacks.
		s.isAttached = true
		t.r.Replica.Connected(s.Contact)
	}
	if isOrder && s.standing.Newest > t.r.charter.NewestCharter().Number {
		// Its operator may be one that we do not know yet, and it comes again once we do. But one that voids our charters cannot wait for that.
		return t.r.charter.VerifyOrder(order.Order) == nil
	}
	return s.standing.Charter == t.r.charter.ID && s.footing == together || wire.IsNeutral(m)
}

// thatTake returns those of some peers that would.
func (t *sessions) thatTake(m wire.Message, keys []chain.PublicKey) []chain.PublicKey {
	if t.strangers == 0 {
		return keys
	}
	neutral := wire.IsNeutral(m)
	return slices.DeleteFunc(slices.Clone(keys), func(key chain.PublicKey) bool {
		s := t.byKey[key]
		return s != nil && (s.footing == uninformed || s.footing == apart && !neutral)
	})
}

// isSettling reports whether the charter is so new that an honest peer's message may be of the last one. A standing
// overtakes the bulk that was sent before it. What is wrong is then dropped as ever, but its sender is not banned.
func (t *sessions) isSettling() bool {
	return t.r.charter.Number > 0 && t.tip() < t.r.charter.From+chain.CharterDelay
}

// overtakenFor is how long bulk may take to follow a standing that has overtaken it: a full outbox on a slow link.
const overtakenFor = 30 * time.Second

// pass gives the replica a message. A peer that was behind comes under our charter long after that has settled, and its standing overtakes just the same.
func (t *sessions) pass(s *session, m wire.Message) (canWait bool) {
	if t.r.charter.Number > 0 && !s.movedAt.IsZero() && !wire.IsNeutral(m) && t.r.config.Host.Now().Sub(s.movedAt) < overtakenFor {
		t.straggler = s
		defer func() { t.straggler = nil }()
	}
	if votes, ok := m.(*wire.Votes); ok && s.standing.Version == 0 && len(votes.Votes) > 0 {
		s.votesAt = max(s.votesAt, votes.Votes[0].Height)
	}
	return t.r.Replica.Receive(s.Key, m)
}

// excuses reports whether a difference of charters can explain why the replica would ban a peer.
func (t *sessions) excuses(key chain.PublicKey, reason error) bool {
	return errors.Is(reason, chain.ErrUnknownCharter) || t.isSettling() || t.mayBeAhead(key) ||
		t.straggler != nil && t.straggler.Key == key && !errors.Is(reason, chain.ErrSignature)
}

// mayBeAhead reports whether a peer that has stated no charter may be under a later one. Its first messages can have been meant for our last run.
// That may have known a charter which this disk lacks. Such a one begins no sooner than [chain.CharterDelay] above the tip.
func (t *sessions) mayBeAhead(key chain.PublicKey) bool {
	s := t.byKey[key]
	return s != nil && s.standing.Version == 0 &&
		(t.r.charter.Successor() != nil || t.tip() == t.firstTip && s.votesAt >= t.firstTip+chain.CharterDelay)
}

func (t *sessions) tend(alarm *timing.Alarm) {
	for _, s := range t.all {
		if s.heard < t.own.Version && alarm.DueOrWake(s.tellAt) {
			t.tell(s)
		}
		if t.review(s); s.changed {
			alarm.WakeAt(s.resets.ReadyAt(timing.SearchEvery, 8*timing.SearchEvery))
		}
	}
	if tip := t.tip(); tip != t.dialedAt && t.r.charter.NewestCharter().Number > 0 {
		t.dialedAt = tip
		t.tendDials()
	}
}

// tendDials has the members of a pending charter connect before it begins, and later drops the peers that only an earlier replica needed.
func (t *sessions) tendDials() {
	host, self := t.r.config.Host, t.r.config.Key.Public()
	if next := t.r.charter.Successor(); next != nil && next.IndexOf(self) >= 0 {
		for _, c := range t.contactsUnder(next) {
			if _, isDialed := t.dials[c.Key]; !isDialed && c.Key != self && next.IndexOf(c.Key) >= 0 && !hasOtherKey(t.r.charter, next, c.Key) {
				t.dials[c.Key] = false
				host.Dial(c)
			}
		}
	} else if !t.isSettling() {
		for _, key := range chain.SortKeys(slices.Collect(maps.Keys(t.dials))) {
			if !t.dials[key] && (t.r.charter.IndexOf(self) < 0 || t.r.charter.IndexOf(key) < 0) {
				delete(t.dials, key)
				host.Hangup(key)
			}
		}
	}
}
