package voter_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// In these tests one span was skipped long ago, and validator self may have voted in the round after it.
// It has now been put back together with another. A third has kept its disk, and never left the skip round.
const other, survivor = 0, 1

// restored is a validator that has started when the clocks show four spans, on a chain with no block since.
type restored struct {
	node
	record   *signer.Signer
	isBehind bool
	sent     []wire.Message // the loss notices that it has announced
	last     chain.Position // of its latest statement
}

func (*restored) Spans(uint64) int        { return 4 }
func (*restored) IsTipNew() bool          { return false }
func (*restored) MayTrustPeers(bool) bool { return true }
func (r *restored) IsCurrent() bool       { return !r.isBehind }

func restore(t *testing.T, id int, height uint64) *restored {
	r := &restored{node: node{t: t, g: chaintest.New(4)}}
	r.record = r.recordOf(id)
	r.Voter = voter.New(r.g.Charter, r.record, height, voter.Start{Nonce: 7, Proved: true})
	r.Launched = true
	r.run()
	return r
}

func (r *restored) recordOf(id int) *signer.Signer {
	record, err := signer.Open(r.g.Charter, r.g.Keys[id], r, nil)
	r.check(err)
	return record
}

func (r *restored) run() {
	for {
		effect, err := r.Next(r)
		r.check(err)
		switch e := effect.(type) {
		case nil:
			return
		case voter.Announce:
			r.sent = append(r.sent, e.Message)
		case voter.Publish:
			r.last = wire.Statements(e.Message)[0].Position
		}
	}
}

func (r *restored) hear(from int, messages ...wire.Message) {
	for _, m := range messages {
		r.check(r.Handshake().NoteLossNotices(from, m.(*wire.LossNotices)))
		r.run()
	}
}

// hearOldThird has the survivor show the loss notices that it and the other signed for the old skip.
func (r *restored) hearOldThird(height uint64) {
	r.hear(survivor, &wire.LossNotices{LossNotices: []wire.LossNotice{r.recordOf(other).SignLossNotice(height, 1), r.recordOf(survivor).SignLossNotice(height, 1)}})
}

func (r *restored) hearAnswers() {
	for _, peer := range []int{other, survivor} {
		_, err := r.Handshake().TakeResponse(peer, &wire.RecoveryResponse{Nonce: r.Handshake().Question(peer).Nonce})
		r.check(err)
	}
	r.run()
}

// expectNoVoteAfterTheOldSkip shows the passes that ended the old skip round.
func (r *restored) expectNoVoteAfterTheOldSkip() {
	r.t.Helper()
	used := consensus.UsualRounds(r.g.Charter)
	for _, peer := range []int{other, survivor} {
		pass, err := r.g.Authenticate(r.g.SignStatement(r.g.Keys[peer], chain.Position{Height: r.Current().Height(), Round: used - 1, Step: chain.Pass}, chain.Hash{}))
		r.check(err)
		r.Add(pass)
	}
	if r.run(); r.last.Round < used || r.last.Round == used && r.last.Step != chain.Pass {
		r.t.Errorf("it has neither passed in round %d nor skipped it: its last statement is %s", used, r.last)
	}
}

func TestALossNoticeOfAnEarlierRunDoesNotMakeAnAnswerCount(t *testing.T) {
	for name, height := range map[string]uint64{"far behind": 1, "one behind": 5, "just arrived": 6} {
		t.Run(name, func(t *testing.T) {
			a, v := restore(t, other, 1), restore(t, self, 6)
			a.isBehind = true
			a.hearOldThird(6)
			a.MoveTo(height)
			v.hearOldThird(6)
			v.hear(other, a.Resend(a, self)...)
			v.hearAnswers()
			v.expectNoVoteAfterTheOldSkip()
		})
	}
}

// The link may stall after any message.
func TestAValidatorLossNoticesAnewBeforeItShowsAThirdWithItsOldLossNotice(t *testing.T) {
	a := restore(t, other, 1)
	a.isBehind = true
	a.hearOldThird(6)
	a.MoveTo(6)
	a.run()
	for delivered := range a.sent {
		v := restore(t, self, 6)
		v.hearOldThird(6)
		v.hear(other, a.sent[:delivered+1]...)
		v.hearAnswers()
		v.expectNoVoteAfterTheOldSkip()
	}
}

// The other began one height further on, and is not shown the old third, so it adds nothing to that.
func TestAnOldThirdOfTheHeightBelowDoesNotCoverAStart(t *testing.T) {
	a, v := restore(t, other, 6), restore(t, self, 5)
	v.hearOldThird(5)
	v.hear(other, a.sent...)
	v.hearAnswers()
	v.MoveTo(6)
	v.run()
	v.expectNoVoteAfterTheOldSkip()
}

// It was held back while its signer was behind, and no new one is wider.
func TestAnOldLossNoticeIsSentOnceItsSignerLossNoticesAtThatHeight(t *testing.T) {
	a, v := restore(t, other, 1), restore(t, self, 6)
	a.hear(survivor, &wire.LossNotices{LossNotices: []wire.LossNotice{a.record.SignLossNotice(6, 4)}})
	a.MoveTo(6)
	a.run()
	v.hear(other, a.sent...)
	v.hearAnswers()
	v.expectNoVoteAfterTheOldSkip()
}
