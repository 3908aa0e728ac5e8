package signer_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/diskerr"
)

func TestNothingIsSignedThroughTheFloorOrWithADamagedLog(t *testing.T) {
	log := &memoryLog{damaged: true}
	s := open(log)
	if s.Allows(at(9, 0, chain.Open)) {
		t.Error("it signs with a damaged log")
	}
	if _ = s.Recovery().RaiseFloor(5); s.Allows(at(5, 9, chain.Open)) || !s.Allows(at(6, 0, chain.Open)) {
		t.Error("the floor is not at height 5")
	}
	if _, err := s.Vote(at(5, 0, chain.Prevote), chain.Hash{}); err == nil {
		t.Error("it voted at the floor")
	}
}

func TestWhichOfItsOwnStatementsARecordExplains(t *testing.T) {
	s, floored := open(&memoryLog{}), open(&memoryLog{})
	must(s.Vote(at(5, 1, chain.Prevote), chain.Hash{1}))
	_ = floored.Recovery().RaiseFloor(5)
	for statement, want := range map[chain.Statement]bool{
		signed(3, 9, chain.Prevote, 0): true, signed(4, 0, chain.Prevote, 0): false, signed(5, 0, chain.Precommit, 0): true,
		signed(5, 1, chain.Prevote, 1): true, signed(5, 1, chain.Prevote, 2): false, signed(6, 0, chain.Open, 0): false,
	} {
		if s.Explains(statement) != want || floored.Explains(statement) != (statement.Height <= 5) {
			t.Errorf("%s for %x is explained: %t, and by a floor: %t", statement.Position, statement.Digest[0], !want, floored.Explains(statement))
		}
	}
}

func TestTheRecordOfAnotherChainIsRefused(t *testing.T) {
	log, other := &memoryLog{}, chaintest.New(5)
	must(open(log).Vote(at(1, 0, chain.Open), chain.Hash{}))
	if _, err := signer.Open(other.Charter, other.Keys[0], log, log.frames); err == nil {
		t.Error("it was taken")
	}
}

func TestNothingAtOrBelowTheTipIsAdopted(t *testing.T) {
	s := open(&memoryLog{})
	if must(s.Recovery().Adopt(memoryOf(signed(3, 0, chain.Precommit, 1), signed(4, 0, chain.Precommit, 1)), chain.Polka{}, 4)) || s.Height() != 0 {
		t.Errorf("the record reaches height %d", s.Height())
	}
}

func TestARecoveryOnAnAbandonedBranchDoesNotPreventOneOnTheChosen(t *testing.T) {
	log := &memoryLog{}
	must(open(log).Recovery().Adopt(memoryOf(signed(24, 0, chain.Precommit, 1)), chain.Polka{}, 23))
	if err := open(log).Enter(41); err != nil {
		t.Fatal(err)
	}
	must(open(log).Recovery().Adopt(memoryOf(), chain.Polka{}, 12))
	if s := open(log); !s.Covers(13) || s.Loss().Recovered != 14 {
		t.Errorf("the floor is at %d, and the recovery covers heights through %d", s.Floor(), s.Loss().Recovered)
	}
}

func TestAMemoryWantsOnlyALaterStatementOrALaterLock(t *testing.T) {
	lock, latest := signed(4, 1, chain.Precommit, 1), signed(4, 3, chain.Prevote, 1)
	m := memoryOf(signed(3, 0, chain.Open, 0), lock, latest)
	for statement, want := range map[chain.Statement]bool{
		lock: false, latest: false, signed(4, 2, chain.Precommit, 1): true, signed(4, 2, chain.Precommit, 0): false,
		signed(4, 2, chain.Prevote, 1): false, signed(4, 3, chain.Precommit, 0): true,
	} {
		if m.Wants(statement) != want {
			t.Errorf("%s for %x is wanted: %t", statement.Position, statement.Digest[0], !want)
		}
	}
	if m.Latest() != latest || memoryOf(latest).Wants(signed(2, 9, chain.Precommit, 1)) {
		t.Error("an older height took the place of the latest")
	}
	if first := signed(4, 1, chain.Precommit, 0); memoryOf(first, lock).Latest() != first {
		t.Error("the second of two precommits took the place of the first")
	}
	later := signed(6, 0, chain.Open, 0)
	if got := memoryOf(lock, later).Statements(); !slices.Equal(got, []chain.Statement{later}) {
		t.Errorf("a lock outlived its height: %v", got)
	}
	if got := memoryOf(lock).Statements(); len(got) != 1 {
		t.Errorf("one lock is remembered as %v", got)
	}
}

func TestWhatIsObservedIsSavedOnceAndAConflictIsEvidence(t *testing.T) {
	log := &memoryLog{}
	s := must(signer.Open(net.Charter, net.Keys[1], log, nil))
	must(s.Vote(at(9, 0, chain.Open), chain.Hash{}))
	first, second := signed(1, 0, chain.Prevote, 1), signed(1, 0, chain.Prevote, 2)
	if s.Observations.Unsaved() || s.Observations.Add(must(net.Authenticate(first))) != nil || !s.Observations.Unsaved() || s.SaveObserved() != nil || s.Observations.Unsaved() {
		t.Fatal("it does not know when there is something to save")
	}
	s = must(signer.Open(net.Charter, net.Keys[1], log, log.frames))
	if conflict := s.Observations.Add(must(net.Authenticate(second))); conflict == nil || *conflict != first {
		t.Errorf("the conflict is with %v", conflict)
	}
	// Saving would rewrite the log, and so hide its damage before a floor is set.
	log.damaged = true
	if s.Observations.Add(must(net.Authenticate(signed(2, 0, chain.Open, 0)))); s.SaveObserved() != nil || !log.damaged {
		t.Error("it has saved to a damaged log")
	}
}

func TestAFrameThatIsCutOrHoldsNoStatementIsRefused(t *testing.T) {
	log := &memoryLog{}
	must(open(log).Vote(at(1, 0, chain.Open), chain.Hash{}))
	whole := log.frames[0]
	frames := [][]byte{{whole[0], 0, 0, 0, 0}}
	for size := 1; size < len(whole); size++ {
		frames = append(frames, whole[:size:size])
	}
	for _, frame := range frames {
		if _, err := signer.Open(net.Charter, net.Keys[0], &memoryLog{}, [][]byte{frame}); !errors.Is(err, diskerr.ErrFormat) {
			t.Errorf("%x: %v", frame, err)
		}
	}
}

func TestAStatementOfAValidatorThatTheGenesisLacksIsSkipped(t *testing.T) {
	log, larger := &memoryLog{}, chaintest.New(5)
	s := must(signer.Open(larger.Charter, larger.Keys[0], log, nil))
	s.Observations.Add(must(larger.Authenticate(larger.SignStatement(larger.Keys[4], at(1, 0, chain.Open), chain.Hash{}))))
	if _ = s.SaveObserved(); len(open(log).Observations.Of(3).Statements()) > 0 {
		t.Error("it was given to another")
	}
}

func TestAnOrderDropsWhatCameBeforeItAndNothingSince(t *testing.T) {
	log := &memoryLog{}
	s := open(log)
	s.Observations.Add(must(net.Authenticate(net.SignStatement(net.Keys[1], at(41, 0, chain.Open), chain.Hash{}))))
	s.Observations.Add(must(net.Authenticate(net.SignStatement(net.Keys[2], at(42, 0, chain.Open), chain.Hash{}))))
	must(s.Vote(at(41, 0, chain.Prevote), chain.Hash{1}))
	if err := open(log).Enter(40); err != nil {
		t.Fatal(err)
	}
	if s = open(log); s.Height() != 0 || s.Observations.Of(1).Latest().Step != 0 || s.Observations.Of(2).Latest().Step != 0 {
		t.Fatalf("it has signed at height %d, and remembers %v and %v", s.Height(), s.Observations.Of(1).Latest(), s.Observations.Of(2).Latest())
	}
	if vote := must(s.Vote(at(9, 0, chain.Prevote), chain.Hash{1})).Votes[0]; vote.Era != 40 {
		t.Errorf("it signs in era %d", vote.Era)
	}
	log.damaged = true // The next write is a summary.
	if err := errors.Join(open(log).Recovery().RaiseFloor(3), open(log).Enter(40)); err != nil || open(log).Height() != 9 {
		t.Errorf("the order counts again: %v", err)
	}
}

func TestAnOrderCannotBeRemoved(t *testing.T) {
	log := &memoryLog{}
	if err := open(log).Enter(40); err != nil || open(log).Enter(0) == nil || open(log).Enter(39) == nil {
		t.Errorf("it goes back to an earlier era: %v", err)
	}
	if vote := must(open(log).Vote(at(42, 0, chain.Prevote), chain.Hash{})).Votes[0]; vote.Era != 40 {
		t.Errorf("above the order's number it signs in era %d", vote.Era)
	}
}

func TestAnOrderHidesNoDamageOfTheLog(t *testing.T) {
	log := &memoryLog{}
	must(open(log).Vote(at(5, 0, chain.Prevote), chain.Hash{1}))
	log.damaged = true
	for _, era := range []chain.Era{40, 50} {
		if err := open(log).Enter(era); err != nil || !open(log).Loss().Unbounded {
			t.Errorf("in era %d the loss is %+v: %v", era, open(log).Loss(), err)
		}
	}
}

func TestTheBlobsThatAreVouchedForAreWrittenOnceWithTheirVoteAndOutlastASummary(t *testing.T) {
	log, list := &memoryLog{}, []chain.Hash{{1}, {2}}
	s := open(log)
	for _, step := range []chain.Step{chain.Prevote, chain.Precommit} {
		s.Vouched.Keep(5, list)
		must(s.Vote(at(5, 0, step), chain.Hash{1}))
	}
	if len(log.frames) != 2 || len(log.frames[1]) >= len(log.frames[0]) {
		t.Fatalf("two votes took the frames %x", log.frames)
	}
	if got := open(&memoryLog{frames: log.frames[:1]}).Vouched.At(5); !slices.Equal(got, list) {
		t.Errorf("after the first vote it has %v", got)
	}
	log.damaged = true // The next write is a summary.
	if err := open(log).Recovery().RaiseFloor(3); err != nil || !slices.Equal(open(log).Vouched.At(5), list) || open(log).Vouched.At(6) != nil {
		t.Errorf("after a summary it has %v, and %v at the next height: %v", open(log).Vouched.At(5), open(log).Vouched.At(6), err)
	}
}

func TestALockThatIsLargerThanALogIsNotWrittenWithEachSignature(t *testing.T) {
	wide := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs = chain.MaxBlobsPerBlock })
	var blobs []chain.Blob
	for i := range wide.MaxBlobs {
		blobs = append(blobs, chaintest.Blob([]byte{byte(i), byte(i >> 8)}))
	}
	h, log := wide.Header(wide.Anchor(), "a-namespace-with-the-longest-nam", blobs...), &memoryLog{}
	s := must(signer.Open(wide.Charter, wide.Keys[0], log, nil))
	must(s.Precommit(must(wide.CertifyPolka(chain.Proof{Header: h, Certificate: wide.Certificate(h, 0, chain.Prevote)}))))
	for round := 1; round <= 5; round++ {
		must(s.Vote(at(1, round, chain.Prevote), chain.Hash{}))
	}
	if len(log.frames) < 5 {
		t.Errorf("the log of %d bytes has %d frames", log.Size(), len(log.frames))
	}
}
