package validator

import (
	"reflect"
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// answers is what each validator's questions were last answered with. A session loses nothing, so a peer that
// asks again has most likely not read that yet. After a stall its questions arrive by the dozen.
type answers map[answerTo]*answer

type answerTo struct {
	validator int
	kind      reflect.Type
}

type answer struct {
	to      *peers.Peer
	message wire.Message
	again   time.Time
	pauses  limit.Backoff
}

// isOnItsWay reports whether a peer has lately been sent an answer, and otherwise counts it as sent.
// A seal is large, and is repeated seldom. Votes are repeated for a peer that backs off as it should.
func (a answers) isOnItsWay(env *host.Env, p *peers.Peer, m wire.Message) bool {
	to, first, last := answerTo{p.Index(), reflect.TypeOf(m)}, timing.FirstRetry/2, timing.LastRetry-timing.FirstRetry/2
	if _, isSeal := m.(*wire.Seal); isSeal {
		first, last = timing.LastRetry, 4*timing.LastRetry
	}
	sent := a[to]
	if sent == nil || sent.to != p || !isSameAnswer(sent.message, m) {
		sent = &answer{to: p, message: m}
		a[to] = sent
	} else if env.Now().Before(sent.again) {
		return true
	}
	sent.again = env.Now().Add(env.Stretch(sent.pauses.Next(first, last)))
	return false
}

// isSameAnswer compares two messages of one kind.
func isSameAnswer(a, b wire.Message) bool {
	switch a := a.(type) {
	case *wire.Votes:
		return slices.Equal(a.Votes, b.(*wire.Votes).Votes)
	case *wire.Quorum:
		return a.Proof.Certificate.Position == b.(*wire.Quorum).Proof.Certificate.Position
	}
	return a == b
}
