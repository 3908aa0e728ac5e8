package follow

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

const instant = time.Nanosecond

// script runs one Seeker, and the test plays its peers. Each is named by a letter, which is a capital
// if it is in another region. The Seeker itself is z. A lineage is written as a word, such as "vwa".
type script struct {
	*Seeker
	t       *testing.T
	now     time.Time
	tip     uint64
	beating map[rune]string // the lineage of each peer that sends heartbeats
	log     []string

	askedForNames []chain.PublicKey
}

func keyOf(name rune) chain.PublicKey { return chain.PublicKey{byte(name)} }

func contactOf(name rune) wire.Contact {
	if unicode.IsUpper(name) {
		return wire.Contact{Key: keyOf(name), Region: "far"}
	}
	return wire.Contact{Key: keyOf(name)}
}

func lineageOf(names string) (keys []chain.PublicKey) {
	for _, name := range names {
		keys = append(keys, keyOf(name))
	}
	return keys
}

func namesOf(keys []chain.PublicKey) (names string) {
	for _, key := range keys {
		names += string(rune(key[0]))
	}
	return names
}

// newScript returns a Seeker that takes equal contacts in the order given.
func newScript(t *testing.T, contacts string) *script {
	s := &script{t: t, now: time.Unix(1e9, 0), beating: map[rune]string{}}
	s.Seeker = NewSeeker(contactOf('z'), nil, s, rand.New(rand.NewPCG(1, 2)))
	for _, name := range contacts {
		s.links.known = append(s.links.known, s.links.linkTo(contactOf(name)))
	}
	return s
}

// fedScript returns one whose first three contacts are its gateways, and are fed through so many nodes. The first feeds it.
func fedScript(t *testing.T, contacts, above string) *script {
	s := newScript(t, contacts)
	for _, l := range s.links.known[:min(len(contacts), gateways)] {
		name := rune(l.Key[0])
		s.links.dial(l, s.now).gateway = true
		s.connect(name, above+string(name))
	}
	s.join(s.links.known[0], s.now)
	s.step(0)
	return s
}

func (s *script) note(verb string, key chain.PublicKey) {
	s.log = append(s.log, verb+" "+string(rune(key[0])))
}

func (s *script) Dial(c wire.Contact) { s.note("dial", c.Key) }

func (s *script) Hangup(key chain.PublicKey) {
	s.note("hangup", key)
	delete(s.beating, rune(key[0]))
	delete(s.links.sessions, key)
}

func (s *script) Send(m wire.Message, to ...chain.PublicKey) {
	if follow, ok := m.(*wire.Follow); !ok {
		s.askedForNames = append(s.askedForNames, to...)
	} else if follow.Feed {
		s.note("ask", to[0])
	} else {
		s.note("leave", to[0])
	}
}

func (s *script) connect(name rune, lineage string) {
	s.Connected(contactOf(name), s.now)
	s.beat(name, lineage)
}

// beat has a peer send a heartbeat, now and at each later step.
func (s *script) beat(name rune, lineage string) {
	s.beating[name] = lineage
	s.Heartbeat(keyOf(name), &wire.Heartbeat{Height: s.tip, Lineage: lineageOf(lineage)}, s.now)
}

func (s *script) disconnect(name rune) {
	delete(s.beating, name)
	s.Disconnected(keyOf(name), s.now)
}

func (s *script) accept(name rune) { s.Reply(keyOf(name), &wire.FollowReply{Accepted: true}, s.now) }

func (s *script) refuse(name rune) { s.Reply(keyOf(name), &wire.FollowReply{}, s.now) }

// join makes a link the upstream.
func (s *script) join(l *link, now time.Time) {
	s.asked = l
	s.Reply(l.Key, &wire.FollowReply{Accepted: true}, now)
}

// step lets time pass, and returns what the Seeker has done since the last step.
func (s *script) step(after time.Duration) string {
	s.now = s.now.Add(after)
	for _, l := range slices.Clone(s.links.active) {
		if lineage, ok := s.beating[rune(l.Key[0])]; ok {
			s.beat(rune(l.Key[0]), lineage)
		}
	}
	s.Step(s.now, s.tip)
	defer func() { s.log = nil }()
	return strings.Join(s.log, ", ")
}

func (s *script) does(after time.Duration, want string) {
	s.t.Helper()
	if got := s.step(after); got != want {
		s.t.Fatalf("it did %q, not %q", got, want)
	}
}

// wantOutlets checks the gateways that it relies on, the best first.
func (s *script) wantOutlets(want string) {
	s.t.Helper()
	if outlets, _ := s.Outlets(s.now); namesOf(outlets) != want {
		s.t.Fatalf("its outlets are %q, not %q", namesOf(outlets), want)
	}
}

func (s *script) wantLineage(want string) {
	s.t.Helper()
	if got := namesOf(s.Lineage(s.now)); got != want {
		s.t.Fatalf("its lineage is %q, not %q", got, want)
	}
}
