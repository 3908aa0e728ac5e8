package roster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/net/p2p"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// world is some rosters that share a clock.
type world struct {
	genesis *chain.Genesis
	now     time.Time
	silence map[chain.PublicKey]time.Duration
}

func newWorld(validators int) *world {
	return &world{chaintest.New(validators).Genesis, time.Unix(1e9, 0), map[chain.PublicKey]time.Duration{}}
}

func (w *world) validator(index int) wire.Contact {
	v := w.genesis.Validators[index]
	return wire.Contact{Key: v.Key, Name: v.Name, Region: "europe", Address: fmt.Sprint("10.0.0.", index, ":7000")}
}

func follower(name string) wire.Contact {
	return wire.Contact{Key: chaintest.Key(name).Public(), Name: name}
}

func (w *world) start(self wire.Contact, peers ...wire.Contact) *Roster {
	r := New(Config{
		Genesis: w.genesis, Self: self, Version: "v1.0.0",
		Silence: func(key chain.PublicKey) time.Duration { return w.silence[key] }, Now: func() time.Time { return w.now },
	})
	for _, p := range peers {
		r.Observe(p2p.Event{Kind: p2p.Connected, Peer: p, Version: "v1.1.0", Inbound: true})
	}
	return r
}

func (w *world) pass(d time.Duration) { w.now = w.now.Add(d) }

func say(to *Roster, from wire.Contact, m wire.Message) {
	to.Observe(p2p.Event{Kind: p2p.Message, Peer: from, Message: m})
}

func wantStates(t *testing.T, r *Roster, want string) client.Peers {
	t.Helper()
	r.Review()
	peers := r.Peers(1e12, 7)
	var states, down []string
	for _, v := range peers.Validators {
		if states = append(states, string(v.State)); v.State == client.Down {
			down = append(down, v.Name)
		}
	}
	if got := strings.Join(states, " "); got != want || fmt.Sprint(down) != fmt.Sprint(r.Down()) {
		t.Errorf("the validators are %q, want %q; those down are %v", got, want, r.Down())
	}
	return peers
}

func TestAValidatorNamesThoseThatAreAbsentGoneOrFrozen(t *testing.T) {
	w := newWorld(4)
	one, two := w.validator(1), w.validator(2)
	r := w.start(w.validator(0), one, two, follower("f"))
	wantStates(t, r, "up up up unknown")
	w.pass(timing.CutOffAfter)
	if since := wantStates(t, r, "up up up down").Validators[3].Since; since != chain.Time(1e12).Add(-timing.CutOffAfter) {
		t.Errorf("a validator that has never come is down since %v, and not since the start", since)
	}

	vote := func(signer int, height uint64) chain.Statement {
		return chain.Statement{Signer: signer, Position: chain.Position{Height: height}}
	}
	say(r, one, &wire.Votes{Votes: []chain.Statement{vote(1, 6), vote(2, 9), vote(1, 5)}})
	r.Observe(p2p.Event{Kind: p2p.Disconnected, Peer: one})
	r.Observe(p2p.Event{Kind: p2p.Disconnected, Peer: follower("f")})
	w.silence[two.Key] = timing.CutOffAfter
	r.Review()
	w.pass(time.Minute)
	peers := wantStates(t, r, "up down down down")
	want := client.Peer{
		Name: one.Name, Key: one.Key, Power: w.genesis.Validators[1].Power, State: client.Down, Since: 1e12 - 60_000, Session: "none",
		Region: "europe", Address: one.Address, Height: 5, Version: "v1.1.0",
	}
	if got := peers.Validators[1]; got != want || len(peers.Followers) != 0 || peers.Validators[0].Height != 7 {
		t.Errorf("got %+v, want %+v second, and no follower", peers, want)
	}

	w.silence[two.Key] = 0
	wantStates(t, r, "up down up down")
}

func TestAFollowerGoesByTheValidatorThatMissesFewestAndByItsOwnSessions(t *testing.T) {
	w := newWorld(4)
	r := w.start(follower("f"), w.validator(0), w.validator(1))
	wantStates(t, r, "up up unknown unknown")
	say(r, w.validator(0), &wire.Heartbeat{Absences: wire.Absences{Validators: chain.Set{0b1110}, Age: time.Millisecond}})
	wantStates(t, r, "up up down down")
	say(r, w.validator(1), &wire.Heartbeat{Absences: wire.Absences{Validators: chain.Set{0b1001}, Age: time.Millisecond}})
	if peers := wantStates(t, r, "up up up down"); peers.ReportedBy != w.validator(1).Name {
		t.Errorf("it goes by %q", peers.ReportedBy)
	}
}

func TestAReportPassesThroughFollowersAndExpiresInACircle(t *testing.T) {
	w := newWorld(4)
	v, a, b := w.validator(0), follower("a"), follower("b")
	validator, near, far := w.start(v, w.validator(1), a), w.start(a, v, b), w.start(b, a)
	w.pass(timing.CutOffAfter)
	validator.Review()
	say(near, v, &wire.Heartbeat{Absences: validator.Absences()})
	gossip := func() {
		near.Review()
		say(far, a, &wire.Heartbeat{Absences: near.Absences()})
		far.Review()
		say(near, b, &wire.Heartbeat{Absences: far.Absences()})
		w.pass(timing.HeartbeatEvery)
	}
	gossip()
	wantStates(t, far, "up up down down")

	near.Observe(p2p.Event{Kind: p2p.Disconnected, Peer: v})
	for range reportLife / timing.HeartbeatEvery {
		gossip()
	}
	wantStates(t, near, "unknown unknown unknown unknown")
	wantStates(t, far, "unknown unknown unknown unknown")
}

func BenchmarkAmong120(b *testing.B) {
	w := newWorld(120)
	var others []wire.Contact
	for index := 1; index < 120; index++ {
		others = append(others, w.validator(index))
	}
	r, votes := w.start(w.validator(0), others...), &wire.Votes{Votes: []chain.Statement{{Signer: 1}}}
	w.pass(time.Minute)
	for name, work := range map[string]func(){
		"observe": func() { say(r, others[0], votes) }, "review": r.Review, "absences": func() { r.Absences() }, "peers": func() { r.Peers(0, 0) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}

func TestAFollowerShowsNoHeightOrVersionOfAnEndedSessionAsCurrent(t *testing.T) {
	w := newWorld(2)
	r := w.start(follower("f"), w.validator(0), w.validator(1))
	say(r, w.validator(1), &wire.Heartbeat{Height: 10})
	r.Observe(p2p.Event{Kind: p2p.Disconnected, Peer: w.validator(1)})
	say(r, w.validator(0), &wire.Heartbeat{Height: 31, Absences: wire.Absences{Age: time.Millisecond}})
	if v := wantStates(t, r, "up up").Validators[1]; v.Height != 0 || v.Version != "" {
		t.Errorf("it is shown at height %d and version %q", v.Height, v.Version)
	}
}
