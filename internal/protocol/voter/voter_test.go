package voter_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

var (
	net     = chaintest.New(4)
	block   = net.Header(net.Anchor(), "demo")
	rival   = net.Header(net.Anchor(), "demo", chaintest.Blob([]byte("rival")))
	errDisk = errors.New("the disk has failed")
)

// rig is validator 3 of four, with a log, blobs and a view of the chain that the test controls.
type rig struct {
	*voter.Voter
	t       *testing.T
	record  *signer.Signer
	effects []voter.Effect // since the last call of did

	frames              [][]byte
	damaged, behind     bool
	lacks               bool // any blob
	logError, blobError error
}

func newRig(t *testing.T) *rig { return (&rig{t: t}).restart(1) }

func (r *rig) restart(height uint64) *rig {
	r.record = must(signer.Open(net.Charter, net.Keys[self], r, r.frames))
	r.Voter, r.effects = voter.New(net.Charter, r.record, height, voter.Start{Nonce: 7, Proved: true}), nil
	return r.run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (*rig) Proposer(round int) int            { return round % 4 }
func (r *rig) Holds(*chain.Header) bool        { return !r.lacks }
func (r *rig) Spans(uint64) int                { return 1 }
func (r *rig) IsTipNew() bool                  { return true }
func (*rig) MayTrustPeers(bool) bool           { return true }
func (r *rig) Spent() int                      { return 0 }
func (r *rig) IsCurrent() bool                 { return !r.behind }
func (r *rig) MakeDurable(*chain.Header) error { return r.blobError }
func (*rig) Size() int64                       { return 0 }
func (r *rig) Damaged() bool                   { return r.damaged }

func (r *rig) Append(frame []byte) error {
	r.frames = append(r.frames, frame)
	return r.logError
}

func (r *rig) Rewrite(frame []byte) error {
	r.frames, r.damaged = nil, false
	return r.Append(frame)
}

// drain takes effects until there is none, or an error.
func (r *rig) drain() error {
	for {
		effect, err := r.Next(r)
		if effect == nil {
			return err
		}
		r.effects = append(r.effects, effect)
	}
}

func (r *rig) run() *rig {
	if err := r.drain(); err != nil {
		r.t.Fatal(err)
	}
	return r
}

// did returns the effects of one type, and forgets those.
func did[E voter.Effect](r *rig) (found []E) {
	r.effects = slices.DeleteFunc(r.effects, func(effect voter.Effect) bool {
		e, ok := effect.(E)
		if ok {
			found = append(found, e)
		}
		return ok
	})
	return found
}

func sign(signer int, height uint64, round int, step chain.Step, digest chain.Hash) chain.Statement {
	return net.SignStatement(net.Keys[signer], chain.Position{Height: height, Round: round, Step: step}, digest)
}

func ownAt(height uint64) chain.Statement { return sign(self, height, 0, chain.Prevote, chain.Hash{}) }

func remembering(own ...chain.Statement) wire.RecoveryResponse {
	return wire.RecoveryResponse{Own: own}
}

func proofOf(h *chain.Header, round int, step chain.Step) *chain.Proof {
	return &chain.Proof{Header: h, Certificate: net.Certificate(h, round, step)}
}

func commitAt(height uint64) *chain.Proof {
	return proofOf(net.Header(chain.Anchor{Height: height - 1}, "demo"), 0, chain.Precommit)
}

func (r *rig) add(statements ...chain.Statement) *rig {
	for _, s := range statements {
		r.Add(must(net.Authenticate(s)))
	}
	return r
}

// answers has some validators answer the current question, and does not run the voter.
func (r *rig) answers(with wire.RecoveryResponse, peers ...int) *rig {
	for _, peer := range peers {
		with.Nonce = r.Handshake().Question(peer).Nonce
		must(r.Handshake().TakeResponse(peer, &with))
	}
	return r
}

func (r *rig) confirm() *rig { return r.answers(wire.RecoveryResponse{}, 0, 1).run() }

func (r *rig) enter(round int, peers ...int) *rig {
	for _, peer := range peers {
		r.add(sign(peer, r.Current().Height(), round, chain.Open, chain.Hash{}))
	}
	return r.run()
}

// lock has it see a polka for the block in round 0.
func (r *rig) lock() *rig {
	if err := r.Report(0, *proofOf(block, 0, chain.Prevote)); err != nil {
		r.t.Fatal(err)
	}
	return r
}

// recoverFrom has it find out that its record is lost, and recover from what all the others remember.
func (r *rig) recoverFrom(own ...chain.Statement) *rig {
	r.answers(remembering(own...), 0, 1).run().Handshake().Recover(r, nil)
	return r.answers(remembering(own...), 0, 1, 2)
}

func TestVotingBeginsOnlyWithAQuorumOfAnswersAndAtTheChainsTip(t *testing.T) {
	r := newRig(t)
	first := wire.RecoveryResponse{Nonce: r.Handshake().Question(0).Nonce}
	r.answers(first, 0)
	first.Own = []chain.Statement{ownAt(1)} // A second answer does not count.
	must(r.Handshake().TakeResponse(0, &first))
	if r.run(); r.Handshake().Confirmed() || !r.Handshake().Asking() || r.Handshake().Question(0) != nil || r.Current().Voting() {
		t.Fatal("one answer was enough, or its sender is asked again")
	}
	r.behind = true
	if r.answers(wire.RecoveryResponse{}, 1); !r.Handshake().Confirmed() || r.run().Handshake().Asking() || r.Current().Voting() {
		t.Fatal("a quorum was not enough, or it votes while it is behind")
	}
	if r.behind = false; !r.run().Current().Voting() || r.Handshake().Recover(r, nil) || !r.run().Current().Voting() {
		t.Fatal("it does not vote, or finds something to recover from")
	}
}

func TestAForgedAnswerIsRefusedAndDoesNotCount(t *testing.T) {
	spoiled, forgedTip, forgedPolka := ownAt(1), commitAt(1), proofOf(block, 0, chain.Prevote)
	spoiled.Signature[0]++
	forgedTip.Certificate.Signatures[0][0]++
	forgedPolka.Certificate.Signatures[0][0]++
	for name, answer := range map[string]wire.RecoveryResponse{
		"statement": remembering(spoiled), "signer": remembering(sign(0, 1, 0, chain.Open, chain.Hash{})), "tip": {Tip: forgedTip}, "polka": {Polka: forgedPolka},
	} {
		r := newRig(t)
		answer.Nonce = r.Handshake().Question(0).Nonce
		if _, err := r.Handshake().TakeResponse(0, &answer); err == nil || r.Handshake().Question(0) == nil {
			t.Errorf("a false %s was taken", name)
		}
	}
}

func TestAnAnswerGivesOnlyAHigherCommit(t *testing.T) {
	r := newRig(t)
	for peer, height := range []uint64{5, 5, 4} {
		if tip := must(r.Handshake().TakeResponse(peer, &wire.RecoveryResponse{Nonce: r.Handshake().Question(peer).Nonce, Tip: commitAt(height)})); tip.IsZero() != (peer > 0) {
			t.Errorf("answer %d gave %+v", peer, tip)
		}
	}
}

func TestTheFloorIsTheLastHeightThatALostRecordCouldHaveSignedIn(t *testing.T) {
	for name, c := range map[string]struct {
		lose  func(*rig)
		floor uint64
	}{
		"a damaged log":    {func(r *rig) { r.damaged = true; r.answers(wire.RecoveryResponse{Tip: commitAt(5)}, 0, 1) }, 7},
		"a far statement":  {func(r *rig) { r.answers(remembering(ownAt(9)), 0, 1) }, 9},
		"a late statement": {func(r *rig) { r.confirm().add(ownAt(1), sign(self, 0, 0, chain.Open, chain.Hash{})) }, 2},
		"a vote in a commit": {func(r *rig) {
			r.confirm().Handshake().NoteCommits(4, new(must(net.Authenticate(sign(self, 4, 0, chain.Precommit, block.Hash())))))
		}, 6},
	} {
		r := newRig(t)
		c.lose(r)
		if r.run(); r.Floor() != c.floor || r.Current().Voting() || !slices.Equal(did[voter.FloorRaised](r), []voter.FloorRaised{{c.floor}}) {
			t.Errorf("after %s the floor is %d, and it votes: %t", name, r.Floor(), r.Current().Voting())
		}
	}
}

func TestARecoveryTakesOnlyNewAnswersAndFirstCatchesUpWithThem(t *testing.T) {
	r := newRig(t)
	old := wire.RecoveryResponse{Nonce: r.Handshake().Question(2).Nonce}
	if !r.answers(remembering(ownAt(1)), 0, 1).run().Handshake().Recover(r, nil) {
		t.Fatal("it found nothing to recover from")
	}
	if must(r.Handshake().TakeResponse(2, &old)); r.Handshake().Question(2) == nil {
		t.Fatal("an answer to the earlier question counted")
	}
	if r.answers(wire.RecoveryResponse{Tip: commitAt(1)}, 0, 1, 2).run(); len(did[voter.Recovered](r)) > 0 {
		t.Fatal("it recovered below the others' tip")
	}
	if r.MoveTo(2); len(did[voter.Recovered](r.run())) != 1 || !r.Current().Voting() || r.Handshake().Asking() {
		t.Fatal("it did not recover")
	}
}

func TestAnOrderToRecoverChangesNoSoundRecord(t *testing.T) {
	r := newRig(t)
	r.Handshake().Recover(r, nil)
	if r.answers(wire.RecoveryResponse{}, 0, 1, 2).run(); len(did[voter.Recovered](r)) > 0 || len(did[voter.AwaitBlobs](r)) > 0 || len(r.frames) > 0 || !r.Current().Voting() {
		t.Error("it recovered from nothing, or waited although all had answered")
	}
}

func TestARecordThatWentBeyondWhatAQuorumCanShowIsNotRecovered(t *testing.T) {
	for height, recovers := range map[uint64]bool{2: true, 3: false} {
		if r := newRig(t).recoverFrom(ownAt(height)).run(); (r.Floor() == 0) != recovers {
			t.Errorf("having signed at height %d, its floor is %d", height, r.Floor())
		}
	}
}

func TestOnlyAStatementThatARecoveryCoversIsAdoptedLater(t *testing.T) {
	late := sign(self, 2, 5, chain.Prevote, chain.Hash{})
	for name, c := range map[string]struct {
		first   func(*rig)
		adopted bool
	}{
		"at once":               {func(*rig) {}, true},
		"after one further on":  {func(r *rig) { r.add(ownAt(3)) }, false},
		"with a damaged log":    {func(r *rig) { r.damaged = true }, false},
		"after the log was too": {func(r *rig) { r.damaged = true; r.run().damaged = true }, false},
	} {
		r := newRig(t).recoverFrom(ownAt(1)).run()
		c.first(r)
		if r.add(late).run(); r.Current().Voting() != c.adopted || (r.record.Last(2) == late.Position) != c.adopted {
			t.Errorf("%s: the floor is %d, and the record reaches %s", name, r.Floor(), r.record.Last(2))
		}
	}
}

func TestAStatementOfARecoveredHeightNeverRaisesTheFloorAgain(t *testing.T) {
	late := sign(self, 2, 5, chain.Prevote, chain.Hash{})
	for name, first := range map[string]func(*rig){
		"past its two heights": func(r *rig) { r.MoveTo(3) },
		"after a restart":      func(r *rig) { r.restart(2).confirm() },
		"as the height ends":   func(r *rig) { r.add(late).MoveTo(3) },
	} {
		r := newRig(t).recoverFrom(ownAt(1)).run()
		first(r)
		if r.add(late).run(); !r.Current().Voting() {
			t.Errorf("%s: the floor is %d", name, r.Floor())
		}
	}
}

func TestAKnownLossEndsOnlyWithAQuorumOfOthersWhoAreSure(t *testing.T) {
	r := newRig(t).answers(remembering(ownAt(1)), 0).run()
	if r.restart(9).confirm(); r.Current().Voting() || !r.Handshake().Asking() {
		t.Fatal("it counted itself, or a restart made it forget its loss")
	}
	if r.answers(wire.RecoveryResponse{Unsure: true}, 2).run(); !r.record.Loss().Unbounded || r.Handshake().Question(2) != nil {
		t.Fatal("it counted one who was unsure, or asks it again at once")
	}
	if r.MoveTo(10); !r.Handshake().Question(0).Echo || r.answers(wire.RecoveryResponse{Tip: commitAt(20)}, 2).run().Floor() != 22 || r.Handshake().Asking() {
		t.Fatalf("the floor is %d, and it asks: %t", r.Floor(), r.Handshake().Asking())
	}
	if r.MoveTo(23); !r.run().Current().Voting() {
		t.Error("it does not vote above the floor")
	}
}

func TestAnAnswerIsUnsureForAsLongAsALostDiskMayHaveHadLaterCommits(t *testing.T) {
	unsure := func(r *rig, tip uint64) bool {
		return r.Handshake().Answer(0, &wire.RecoveryRequest{}, commitAt(tip)).Unsure
	}
	if !unsure(newRig(t), 1) || unsure(newRig(t).confirm(), 1) || unsure(newRig(t).confirm().lock().run().restart(1), 1) {
		t.Error("only an empty record should be unsure, and only until a quorum has answered")
	}
	ahead := (&rig{t: t}).restart(9).confirm().enter(1, 0, 1)
	if !unsure(ahead, 7) || unsure(ahead, 8) {
		t.Error("having signed at height 9, it should be sure only with the commit of height 8")
	}
	r := newRig(t).answers(wire.RecoveryResponse{Own: []chain.Statement{ownAt(1)}, Tip: commitAt(5)}, 0, 1).run()
	if !unsure(r, 9) || !unsure(r.answers(wire.RecoveryResponse{}, 2).run(), 5) || unsure(r, 6) {
		t.Error("with a floor at 7, it should be sure from the commit of height 6 on")
	}
}

func TestAPolkaOfAnyHeightShowsAForgottenVoteAndIsRemembered(t *testing.T) {
	for _, height := range []uint64{1, 9} {
		h := net.Header(chain.Anchor{Height: height - 1}, "demo")
		var votes []chain.Verified
		for signer := 1; signer <= self; signer++ {
			votes = append(votes, must(net.Authenticate(sign(signer, height, 0, chain.Prevote, h.Hash()))))
		}
		r := newRig(t).confirm()
		if err := r.Report(0, must(net.Assemble(h, votes)).Proof()); err != nil || r.run().Floor() < height {
			t.Errorf("at height %d the floor is %d: %v", height, r.Floor(), err)
		}
		if height == 1 && r.Observed(1) != votes[0].Statement() {
			t.Error("another's vote in the polka was not remembered")
		}
	}
}

func TestALockWhoseBlobsAreLostIsRecoveredAsABareOne(t *testing.T) {
	r := newRig(t).confirm().lock().run()
	if r.LacksLockedBlobs(r) || r.Handshake().Recover(r, nil) {
		t.Fatal("it lacks blobs that are here")
	}
	if r.lacks = true; !r.Handshake().Recover(r, nil) || r.Current().Voting() {
		t.Fatal("it found nothing to recover from, or votes meanwhile")
	}
	if r.answers(wire.RecoveryResponse{}, 0, 1, 2).run(); !r.Current().Lock().IsBare() {
		t.Errorf("the lock is %+v", r.Current().Lock())
	}
}

// bare returns a validator that has recovered a bare lock on the block from round 1.
func bare(t *testing.T) *rig {
	r := newRig(t).recoverFrom(sign(self, 1, 1, chain.Precommit, block.Hash())).run()
	did[voter.Ask](r)
	return r
}

// asking takes it to round 2, where it asks for the lock's polka.
func (r *rig) asking() *rig {
	r.enter(2, 0, 1, 2).Current().Expire(consensus.Reports)
	return r.run()
}

func TestABareLockIsAskedAboutOnlyOnceALaterRoundHasAllItsReports(t *testing.T) {
	r := bare(t)
	if r.Current().Expire(consensus.Reports); r.run().Handshake().Asking() || r.enter(2, 0, 1, 2).Handshake().Asking() {
		t.Fatal("it asked too soon")
	}
	if len(did[voter.Ask](r.asking())) != 1 || !r.Handshake().Confirmed() {
		t.Fatal("it did not ask, or no longer counts as confirmed")
	}
	if r.MoveTo(2); r.run().Handshake().Asking() || !r.Handshake().Confirmed() {
		t.Error("it still asks at the next height")
	}
}

func TestWhatBecomesOfABareLock(t *testing.T) {
	for name, c := range map[string]struct {
		polkas []*chain.Proof // in the answers
		lacks  bool
		round  int // of the lock in the end
		waits  bool
	}{
		"nobody has a polka":       {nil, false, chain.NoRound, false},
		"only another block's":     {[]*chain.Proof{proofOf(rival, 0, chain.Prevote)}, false, chain.NoRound, false},
		"an older one":             {[]*chain.Proof{proofOf(block, 0, chain.Prevote)}, false, 0, false},
		"its own and an older one": {[]*chain.Proof{proofOf(block, 1, chain.Prevote), proofOf(block, 0, chain.Prevote)}, false, 1, false},
		"its blobs do not come":    {[]*chain.Proof{proofOf(block, 1, chain.Prevote)}, true, chain.NoRound, true},
	} {
		r := bare(t).asking()
		r.lacks = c.lacks
		for peer, polka := range append(c.polkas, nil, nil, nil)[:3] {
			r.answers(wire.RecoveryResponse{Polka: polka}, peer)
		}
		if r.run().Current().Lock().IsBare() != c.waits {
			t.Errorf("%s: it waits: %t", name, !c.waits)
		}
		r.Handshake().StopAwaiting()
		released := c.round == chain.NoRound
		if r.run(); r.Current().Lock().Round != c.round || !slices.Equal(did[voter.Relocked](r), []voter.Relocked{{released}}) {
			t.Errorf("%s: the lock is %+v", name, r.Current().Lock())
		}
		if told := did[voter.Tell](r); (len(told) == 0) != released || (r.restart(1).record.Lock(1) == nil) != released {
			t.Errorf("%s: the proposer was told %v, and the record has %+v", name, told, r.record.Lock(1))
		}
	}
}

func TestAFailedWriteIsReportedAndNothingIsSent(t *testing.T) {
	voting := func() *rig { return newRig(t).confirm() }
	for name, c := range map[string]struct {
		r     *rig
		blobs bool // the write of the blobs fails, and not that of the log
	}{
		"a vote":           {voting().lock(), false},
		"a floor":          {voting().add(ownAt(1)), false},
		"a recovery":       {newRig(t).recoverFrom(ownAt(1)), false},
		"a lock's blobs":   {voting().lock(), true},
		"a relock's blobs": {bare(t).asking().answers(wire.RecoveryResponse{Polka: proofOf(block, 1, chain.Prevote)}, 0), true},
		"a proposal's blobs": {func() *rig {
			r := voting().lock().run().enter(3, 0, 1)
			r.Current().Expire(consensus.Reports)
			return r
		}(), true},
	} {
		r := c.r
		if r.effects = nil; c.blobs {
			r.blobError = errDisk
		} else {
			r.logError = errDisk
		}
		if err := r.drain(); !errors.Is(err, errDisk) {
			t.Errorf("%s: %v", name, err)
		}
		for _, e := range did[voter.Publish](r) {
			if step := wire.Statements(e.Message)[0].Step; !c.blobs || step != chain.Prevote {
				t.Errorf("%s: it sent a %s", name, step)
			}
		}
	}
}

func TestALockWithAFalsePolkaInTheRecordStopsTheValidator(t *testing.T) {
	r := newRig(t)
	polka := must(net.CertifyPolka(*proofOf(block, 0, chain.Prevote)))
	polka.Proof().Certificate.Signatures[0][0]++
	must(r.record.Precommit(polka))
	if err := r.restart(1).answers(wire.RecoveryResponse{}, 0, 1).drain(); !errors.Is(err, chain.ErrSignature) {
		t.Error(err)
	}
}

func TestWhichStatementsAreWorthASignatureCheck(t *testing.T) {
	theirs, known := sign(0, 1, 0, chain.Prevote, chain.Hash{}), sign(0, 9, 0, chain.Open, chain.Hash{})
	r := newRig(t).confirm().lock().run().enter(1, 1, 2).add(theirs, known)
	forgotten, old := sign(self, 9, 0, chain.Prevote, chain.Hash{}), sign(self, 1, 0, chain.Open, chain.Hash{})
	r.add(forgotten, sign(self, 1, 1, chain.Open, chain.Hash{}))
	for s, want := range map[chain.Statement]bool{
		theirs: false, known: false, sign(0, 11, 0, chain.Open, chain.Hash{}): true,
		sign(0, 2, 0, chain.Prevote, chain.Hash{}): true, // It is counted for the next height.
		old: false, forgotten: true,
	} {
		if r.Wants(s) != want {
			t.Errorf("%s by %d is wanted: %t", s.Position, s.Signer, !want)
		}
	}
	if r.run().Wants(forgotten) || !r.Wants(sign(self, 9, 0, chain.Precommit, block.Hash())) {
		t.Error("below the floor, it should want only what a recovery could use")
	}
}

func TestVotesOfTheNextHeightAreCountedEarly(t *testing.T) {
	r := newRig(t)
	for peer := range 3 {
		r.add(sign(peer, 2, 0, chain.Precommit, block.Hash()))
	}
	if r.MoveTo(2); r.Current().Decision() == nil {
		t.Error("they were lost")
	}
}

func TestASecondDigestIsEvidenceAtAnyHeight(t *testing.T) {
	for _, later := range []bool{false, true} {
		height := map[bool]uint64{false: 9, true: 1}[later]
		first := sign(0, height, 0, chain.Prevote, block.Hash())
		r := newRig(t).add(first)
		if later { // The first vote is then only in the tally.
			r.add(sign(0, height, 1, chain.Open, chain.Hash{}))
		}
		if got := r.Add(must(net.Authenticate(sign(0, height, 0, chain.Prevote, rival.Hash())))); got == nil || *got != first {
			t.Errorf("at height %d the evidence is %v", height, got)
		}
	}
}

func TestAReportIsVerifiedOnlyIfItIsNews(t *testing.T) {
	r := newRig(t).enter(5, 0, 1)
	if err := r.Report(0, *proofOf(block, 2, chain.Prevote)); err != nil {
		t.Fatal(err)
	}
	for round, news := range map[int]bool{1: false, 3: true} {
		forged := proofOf(block, round, chain.Prevote)
		forged.Certificate.Signatures[0][0]++
		if err := r.Report(0, *forged); (err != nil) != news {
			t.Errorf("round %d: %v", round, err)
		}
	}
}

func TestTheProposerOfEachLaterRoundIsToldTheLock(t *testing.T) {
	r := newRig(t).confirm().lock().run()
	if len(r.Resend(r, 0)) != 2 {
		t.Errorf("in the lock's own round it would resend %v", r.Resend(r, 0))
	}
	r.enter(1, 0, 2)
	if len(r.Resend(r, 1)) != 2 || len(r.Resend(r, 2)) != 1 {
		t.Errorf("it would resend %v to the proposer, and %v to another", r.Resend(r, 1), r.Resend(r, 2))
	}
	if told := did[voter.Tell](r.enter(self, 0, 2)); len(told) != 1 || told[0].Validator != 1 {
		t.Errorf("it told %v", told)
	}
	r.enter(4, 0, 2).Current().Stop()
	if sent := r.Resend(r, 0); len(sent) > 0 {
		t.Errorf("while it does not vote it would resend %v", sent)
	}
}

func TestARestartSendsAgainOnlyWhatWasSignedInTheCurrentRound(t *testing.T) {
	for round, want := range []int{2, 0} {
		r := newRig(t).confirm().lock().run().restart(1).enter(round, 0, 1).confirm()
		if again := slices.DeleteFunc(did[voter.Publish](r), func(p voter.Publish) bool { return !p.Again }); len(again) != want {
			t.Errorf("in round %d it sent %v again", round, again)
		}
	}
}

func TestAValidatorThatIsAlwaysTooLateToVoteStillShowsLife(t *testing.T) {
	for height, shows := range map[uint64]bool{8: false, 9: true} {
		r := (&rig{t: t}).restart(height)
		r.Current().Decide(must(net.Certify(*commitAt(height))))
		if len(did[voter.Publish](r.run())) > 0 {
			t.Error("it signed before a quorum had answered")
		}
		if sent := did[voter.Publish](r.confirm()); (len(sent) > 0) != shows {
			t.Errorf("at height %d it sent %v", height, sent)
		}
	}
}

// turn takes it to its own round, with all reports in.
func (r *rig) turn() *rig {
	r.enter(self, 0, 1).Current().Expire(consensus.Reports)
	return r
}

func TestAProposerBuildsOnlyOnItsOwnOpenAndWithNothingToProposeAgain(t *testing.T) {
	decided := newRig(t).confirm().turn()
	decided.Current().Decide(must(net.Certify(*commitAt(1))))
	continued := newRig(t).confirm().turn().recoverAfter(sign(self, 1, self, chain.Part, chain.Hash{1})).turn()
	for name, r := range map[string]*rig{
		"a lock": newRig(t).confirm().lock().run().turn(), "a decision": decided,
		"the loss of its open":  newRig(t).recoverFrom(sign(self, 1, self, chain.Open, chain.Hash{})).run().turn(),
		"the loss of its parts": continued,
	} {
		if r.Builds(r) {
			t.Errorf("it builds after %s", name)
		}
	}
	r := newRig(t).confirm().turn()
	if r.effects = nil; !r.Builds(r) || r.AddParts(rival.Rows) != nil || len(did[voter.Publish](r.run())) != 1 {
		t.Fatal("it does not build")
	}
	if r.logError = errDisk; r.AddParts(rival.Rows) == nil || len(did[voter.Publish](r.run())) > 0 {
		t.Error("it named a blob although the write failed")
	}
}

// recoverAfter has a statement that it has forgotten turn up, and then recovers.
func (r *rig) recoverAfter(own chain.Statement) *rig {
	r.add(own).run().Handshake().Recover(r, nil)
	return r.answers(remembering(own), 0, 1, 2).run()
}

func TestABareLockIsLeftAloneOnceTheRecordIsLostAgain(t *testing.T) {
	r := bare(t).asking().answers(wire.RecoveryResponse{}, 0, 1, 2).add(ownAt(9)).run()
	if len(did[voter.Relocked](r)) > 0 || r.record.Lock(1) == nil {
		t.Error("it was released")
	}
}

// firstProposer is a world in which it is always this validator's turn.
type firstProposer struct{ *rig }

func (firstProposer) Proposer(int) int { return self }

func TestAnOpenThatTheRecordLacksIsNotBuiltOn(t *testing.T) {
	if r := newRig(t).confirm().add(sign(self, 1, 0, chain.Open, chain.Hash{})); r.Builds(firstProposer{r}) {
		t.Error("it builds")
	}
}

// All the others have kept their records and name no round, so only the statement itself can fence its round.
func TestAStatementThatTurnsUpAfterARecoveryIsFollowedByAPass(t *testing.T) {
	r := newRig(t).recoverFrom(ownAt(1)).run()
	r.add(sign(self, 1, 2, chain.Open, chain.Hash{})).run().enter(2, 0, 1)
	if last := r.record.Last(1); last.Round != 2 || last.Step != chain.Pass {
		t.Errorf("its last signature is at %s", last)
	}
}

func (r *rig) Floor() uint64 { return r.record.Floor() }
