package catchup

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// script runs a Syncer one step at a time. Unlike in a world, nothing is answered until the test says so.
// A request is written as "a:1-2" if it asks peer a for blocks 1 and 2, and as "a:h1-2" if for their headers.
type script struct {
	*Syncer
	t       *testing.T
	history *history
	now     time.Time
	anchor  chain.Anchor
	servers map[chain.PublicKey]*server
	open    map[string]Request // the latest of each that has been sent
	last    Actions
}

const (
	prompt      = timing.SyncTimeout / 2 // A reply that takes less does not shrink the pipeline.
	shareWait   = timing.SyncTimeout * 3 / 4
	shareLinger = timing.SyncTrial - timing.SyncTimeout
)

// tiny is a chain of 100 blocks of ten bytes. Until a reply has shown their size, a request is for two.
var tiny = newHistory(100, time.Hour, 1, 10)

func newScript(t *testing.T, h *history) *script {
	return &script{
		Syncer: New(h.Charter, false, 0, 0), t: t, history: h, now: time.Unix(1e9, 0), anchor: h.Anchor(),
		servers: map[chain.PublicKey]*server{}, open: map[string]Request{},
	}
}

// peer connects a peer that has the whole chain and claims a height. It costs more than those before it.
func (s *script) peer(name string, claim uint64) *server {
	p := &server{history: s.history, name: name, tip: uint64(len(s.history.blocks))}
	s.servers[p.key()] = p
	s.AddPeer(p.key(), len(s.servers))
	s.Hint(p.key(), claim, s.now)
	return p
}

func (s *script) certify(height uint64) { s.Certified(s.history.blocks[height-1].Certified) }

// moveTo has live traffic bring the chain to a height.
func (s *script) moveTo(height uint64) { s.anchor = s.history.blocks[height-1].Header().Anchor() }

// step lets time pass, takes one step and returns its requests.
func (s *script) step(after time.Duration) string {
	s.now = s.now.Add(after)
	return s.apply(s.Step(s.now, s.anchor))
}

func (s *script) apply(acts Actions) string {
	s.last = acts
	if acts.Bridged != nil {
		s.anchor = acts.Bridged.End.Header().Anchor()
	}
	for _, b := range acts.Commit {
		s.anchor = b.Header().Anchor()
	}
	var names []string
	for _, r := range acts.Requests {
		m, kind := r.Message, ""
		if m.HeadersOnly {
			kind = "h"
		}
		name := fmt.Sprintf("%s:%s%d-%d", s.servers[r.To].name, kind, m.From, m.From+uint64(m.Count)-1)
		s.open[name], names = r, append(names, name)
	}
	return strings.Join(names, " ")
}

// asks takes a step, which must make exactly some requests.
func (s *script) asks(after time.Duration, want string) {
	s.t.Helper()
	if got := s.step(after); got != want {
		s.t.Fatalf("it asked for %q, not %q", got, want)
	}
}

// wakesAfter checks when the last step wanted the next.
func (s *script) wakesAfter(want time.Duration) {
	s.t.Helper()
	if got := s.last.Wake.Sub(s.now); got != want {
		s.t.Fatalf("it wakes after %s, not %s", got, want)
	}
}

// arrive has the reply to a request arrive, and returns what ends its check, or nil if it is not expected.
func (s *script) arrive(name string, changes ...func(*wire.SyncReply)) (checked func()) {
	r, sent := s.open[name]
	if !sent {
		s.t.Fatalf("it has not asked for %s", name)
	}
	reply := Serve(s.servers[r.To], r.Message)
	for _, change := range changes {
		change(reply)
	}
	if !s.Expects(r.To, reply, s.now) {
		return nil
	}
	return func() { s.Receive(r.To, Check(s.history.Charter, reply), s.now) }
}

// answer has the reply to a request arrive and be checked.
func (s *script) answer(name string, changes ...func(*wire.SyncReply)) {
	s.t.Helper()
	checked := s.arrive(name, changes...)
	if checked == nil {
		s.t.Fatalf("the reply to %s is not expected", name)
	}
	checked()
}

// prove gives every peer the standing of one that has just delivered.
func (s *script) prove() {
	for _, p := range s.peers {
		p.record = record{standing: proven, since: s.now}
	}
}

func (s *script) hasFailed(p *server) bool { return s.Chooser.standingOf(s.byKey[p.key()]) == failed }

func (s *script) wantReason(want string) {
	s.t.Helper()
	if got := s.Progress().Reason; (got == "") != (want == "") || !strings.Contains(got, want) {
		s.t.Errorf("the reason is %q, not %q", got, want)
	}
}

func empty(r *wire.SyncReply) { r.Blocks, r.Headers = nil, nil }
