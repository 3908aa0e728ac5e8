package addresses

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

var network = chaintest.New(8)

// line is validators of which each has a session with the next alone.
type line struct {
	t     *testing.T
	books []*Book
	dials []map[chain.PublicKey]string
	lists int // that have been sent
}

func newLine(t *testing.T) *line {
	l := &line{t: t, books: make([]*Book, len(network.Keys)), dials: make([]map[chain.PublicKey]string, len(network.Keys))}
	for i := range l.books {
		l.start(i, fmt.Sprint("first:", i), 100, nil)
	}
	return l
}

func (l *line) start(i int, advertise string, date uint64, kept []chain.Address) {
	self := network.Keys[i].Public()
	l.dials[i] = map[chain.PublicKey]string{}
	l.books[i] = NewBook(Config{
		Genesis: network.Genesis, Key: network.Keys[i], Advertise: advertise, Sequence: date,
		IsMember: func(key chain.PublicKey) bool { return network.IndexOf(key) >= 0 },
		Moved:    func(a chain.Address) { l.dials[i][a.Key] = a.Address },
		Send: func(m wire.Message, to ...chain.PublicKey) {
			l.lists += min(1, len(m.(*wire.Addresses).List))
			if err := l.books[network.IndexOf(to[0])].Receive(self, m.(*wire.Addresses)); err != nil {
				l.t.Error(err)
			}
		},
	}, kept)
	for _, peer := range []int{i - 1, i + 1} {
		if peer >= 0 && peer < len(l.books) {
			l.books[i].Connected(network.Keys[peer].Public())
		}
	}
}

func (l *line) expectAllToDial(i int, address string) {
	l.t.Helper()
	for range 40 {
		for _, b := range l.books {
			b.Tick()
		}
	}
	for other, dials := range l.dials {
		if got := dials[network.Keys[i].Public()]; got != address {
			l.t.Errorf("validator %d dials %q, and not %q", other, got, address)
		}
	}
}

func TestAnAddressReachesNodesThatHaveNoSessionWithItsSigner(t *testing.T) {
	l := newLine(t)
	l.expectAllToDial(0, "first:0")
	l.start(0, "second:0", 100, l.books[0].TakeChanges())
	l.expectAllToDial(0, "second:0")

	l.start(0, "third:0", 1, nil) // It has lost its disk, and its clock is behind.
	l.expectAllToDial(0, "third:0")

	lists, kept := l.lists, l.books[0].TakeChanges()
	l.start(0, "third:0", 200, kept)
	if l.expectAllToDial(7, "first:7"); l.lists > lists || l.books[0].TakeChanges() != nil {
		t.Errorf("a restart in the same place has caused %d lists", l.lists-lists)
	}
}

func TestNobodyElseMovesAMember(t *testing.T) {
	l, liar, victim := newLine(t), network.Keys[1], network.Keys[5]
	old := l.books[5].Own()
	l.start(5, "second:5", 200, nil)
	l.expectAllToDial(5, "second:5")
	forged := network.SignAddress(liar, 999, "liar:1", "")
	forged.Key = victim.Public()
	stranger := network.SignAddress(chaintest.Key("stranger"), 1, "stranger:1", "")

	b := l.books[0]
	if err := b.Learn(old, stranger); err != nil || len(l.dials[0]) != len(l.books) {
		t.Errorf("the error is %v, and it keeps %d addresses", err, len(l.dials[0]))
	}
	if b.Learn(forged) == nil {
		t.Error("a forged address is no fault")
	}
	if b.Receive(network.Keys[3].Public(), &wire.Addresses{List: []chain.Address{forged}}) != nil {
		t.Error("a list was checked that nobody had asked for")
	}
	l.expectAllToDial(5, "second:5")
}

// copies is processes with one key, and a peer of theirs. Each message takes 50 ms.
type copies struct {
	now  time.Duration
	peer *Watch
}

func newCopies() *copies {
	c := &copies{}
	c.peer = NewWatch(network.Genesis, network.Keys[1], 1, func() time.Duration { return c.now })
	return c
}

func (c *copies) start(nonce uint64) *Watch {
	began := c.now
	return NewWatch(network.Genesis, network.Keys[0], nonce, func() time.Duration { return c.now - began })
}

func presenceOf(w *Watch) chain.Presence {
	return w.Presence(network.SignAddress(w.key, 1, "here:1", ""))
}

// connect plays the start of a session.
func (c *copies) connect(w *Watch) (verdict Verdict) {
	other, found := c.peer.Relay(presenceOf(w))
	if c.now += 100 * time.Millisecond; found {
		verdict = w.Judge(other)
		c.peer.Relay(presenceOf(w))
	}
	return verdict
}

func TestOfTwoCopiesExactlyOneStops(t *testing.T) {
	for _, lead := range []time.Duration{0, 50 * time.Millisecond, time.Second, 29 * time.Second, 1000 * time.Hour} {
		for _, nonces := range [][2]uint64{{1, 2}, {2, 1}} {
			c := newCopies()
			first := c.start(nonces[0])
			c.now += lead
			both, stopped := []*Watch{first, c.start(nonces[1])}, -1
			for turn := 0; turn < 10 && stopped < 0; turn++ {
				if c.connect(both[turn%2]) == Older {
					stopped = turn % 2
				}
			}
			if stopped < 0 || stopped == 0 && lead >= time.Second {
				t.Fatalf("with a lead of %s and the nonces %v, number %d has stopped", lead, nonces, stopped)
			}
			if c.connect(both[1-stopped]) == Older {
				t.Errorf("with a lead of %s and the nonces %v, both have stopped", lead, nonces)
			}
		}
	}
}

func TestOnlyTheKeysOwnFreshSignatureStopsANode(t *testing.T) {
	c := newCopies()
	earlier := c.start(1)
	c.now += time.Hour
	c.connect(earlier)
	node := c.start(2)
	if verdict := c.connect(node); verdict != Unproved {
		t.Errorf("a restart gets verdict %d", verdict)
	}

	earlier.Judge(presenceOf(node))
	proof := presenceOf(earlier)
	if verdict := node.Judge(network.SignPresence(network.Keys[1], proof)); verdict != Forged {
		t.Errorf("a peer's signature gets verdict %d", verdict)
	}
	c.peer.Judge(presenceOf(node))
	if verdict := node.Judge(presenceOf(c.peer)); verdict != Forged {
		t.Errorf("a peer's own presence gets verdict %d", verdict)
	}
	if verdict := node.Judge(proof); verdict != Older {
		t.Errorf("a proof gets verdict %d", verdict)
	}
	c.now += proofLasts + 1
	if verdict := node.Judge(proof); verdict != Unproved {
		t.Errorf("a proof that was held back gets verdict %d", verdict)
	}
}

func TestOnlyAKeyItselfNamesItsSuccessor(t *testing.T) {
	a, b, c := network.Keys[0], network.Keys[1], network.Keys[2]
	forged := network.SignForward(c, c.Public())
	forged.Old = a.Public()
	forwards, err := chain.DecodeForwards(network.SignForward(b, c.Public()).Append(network.SignForward(a, b.Public()).Append(forged.Append(nil))))
	if err != nil || network.Follow(a.Public(), forwards[:1]) != a.Public() || network.Follow(a.Public(), forwards) != c.Public() {
		t.Errorf("the error is %v, or the forwards lead elsewhere", err)
	}
}

func TestNewValidatorsTakeThePlaceOfContactsThatHaveLeft(t *testing.T) {
	old := chaintest.New(7)
	_, n := old.Amend(old.Anchor(), chaintest.ReplaceAll("a", "b"))
	var validators []wire.Contact
	for _, v := range old.Validators {
		validators = append(validators, wire.Contact{Key: v.Key, Name: v.Name, Region: "here"})
	}
	contactsOf := func(name string, configured []wire.Contact) (near []string, all int) {
		config := Config{Genesis: n.Genesis, Key: chaintest.Key(name), Moved: func(chain.Address) {}}
		contacts := NewBook(config, []chain.Address{n.SignAddress(n.Keys[1], 1, "b:1", "here")}).ContactsUnder(n.Charter, slices.Clone(configured), nil)
		for _, c := range contacts {
			if c.Region == "here" {
				near = append(near, c.Name)
			}
		}
		return near, len(contacts)
	}
	if near, all := contactsOf("a", validators); !slices.Contains(near, "b") || all != 2+leaversKept {
		t.Errorf("a validator dials %d, and has the neighbours %v", all, near)
	}
	if near, all := contactsOf("follower", validators); !slices.Equal(near, []string{"b"}) || all != 8 {
		t.Errorf("a follower knows %d, and prefers %v", all, near)
	}
	if _, all := contactsOf("follower", []wire.Contact{{Key: chaintest.Key("gateway").Public()}}); all != 1 {
		t.Errorf("a follower behind another knows %d", all)
	}
}
