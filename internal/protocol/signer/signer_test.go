package signer_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/diskerr"
)

var net = chaintest.New(4)

// memoryLog is a signer.Log whose frames are durable at once.
type memoryLog struct {
	frames  [][]byte
	damaged bool
}

func (l *memoryLog) Append(frame []byte) error  { l.frames = append(l.frames, frame); return nil }
func (l *memoryLog) Rewrite(frame []byte) error { *l = memoryLog{frames: [][]byte{frame}}; return nil }
func (l *memoryLog) Damaged() bool              { return l.damaged }
func (l *memoryLog) Size() (size int64) {
	for _, frame := range l.frames {
		size += int64(len(frame))
	}
	return size
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func open(log *memoryLog) *signer.Signer {
	return must(signer.Open(net.Charter, net.Keys[0], log, log.frames))
}

func at(height uint64, round int, step chain.Step) chain.Position {
	return chain.Position{Height: height, Round: round, Step: step}
}

func polka(round int) chain.Polka {
	h := net.Header(net.Anchor(), "a", chaintest.Blob([]byte("x")))
	return must(net.CertifyPolka(chain.Proof{Header: h, Certificate: net.Certificate(h, round, chain.Prevote)}))
}

func TestARestartAfterEachSignatureResendsTheSameAndSignsNothingElse(t *testing.T) {
	log, h := &memoryLog{}, polka(0).Header()
	var sent []wire.Message
	for _, sign := range []func(*signer.Signer) (wire.Message, error){
		func(s *signer.Signer) (wire.Message, error) { return s.OpenStream(1, 0) },
		func(s *signer.Signer) (wire.Message, error) {
			parts, err := s.Parts(at(1, 0, chain.Part), slices.Repeat(h.Rows, len(h.Blobs)))
			return append(parts, nil)[0], err
		},
		func(s *signer.Signer) (wire.Message, error) { return s.Seal(0, h, nil) },
		func(s *signer.Signer) (wire.Message, error) { return s.Vote(at(1, 0, chain.Prevote), h.Hash()) },
		func(s *signer.Signer) (wire.Message, error) { return s.Precommit(polka(0)) },
	} {
		sent = append(sent, must(sign(open(log))))
		if _, err := sign(open(log)); err == nil {
			t.Fatalf("signed a %T twice", sent[len(sent)-1])
		}
		same := func(a, b wire.Message) bool { return bytes.Equal(wire.Encode(a), wire.Encode(b)) }
		if !slices.EqualFunc(open(log).Signed(1), sent, same) {
			t.Fatal("would resend something else")
		}
	}
}

func TestTheRecordStaysSmallAndWholeThroughManyRounds(t *testing.T) {
	log := &memoryLog{}
	s := open(log)
	theirs := net.SignStatement(net.Keys[2], at(1, 0, chain.Prevote), chain.Hash{})
	s.Observations.Add(must(net.Authenticate(theirs)))
	must(s.Precommit(polka(0)))
	const rounds = 10_000
	for round := 1; round <= rounds; round++ {
		must(s.Vote(at(1, round, chain.Prevote), chain.Hash{}))
	}
	s = open(log)
	if len(log.frames) > rounds/2 || s.Last(1).Round != rounds || s.Lock(1).Polka == nil || s.Observations.Of(2).Latest() != theirs {
		t.Fatalf("%d frames, last %s, lock %+v", len(log.frames), s.Last(1), s.Lock(1))
	}
	if _, err := signer.Open(net.Charter, net.Keys[1], log, log.frames); err == nil {
		t.Fatal("another validator took the record for its own")
	}
}

func TestAnEntryOfAnUnknownKindIsAnotherFormat(t *testing.T) {
	if _, err := signer.Open(net.Charter, net.Keys[0], &memoryLog{}, [][]byte{{0xff, 0, 0, 0, 0}}); !errors.Is(err, diskerr.ErrFormat) {
		t.Error(err)
	}
}

func memoryOf(statements ...chain.Statement) *signer.Memory {
	var m signer.Memory
	for _, s := range statements {
		m.Add(must(net.Authenticate(s)))
	}
	return &m
}

func signed(height uint64, round int, step chain.Step, digest byte) chain.Statement {
	return net.SignStatement(net.Keys[0], at(height, round, step), chain.Hash{digest})
}

func TestAMemoryKeepsTheLastStatementAndLockOfTwoHeightsInAnyOrder(t *testing.T) {
	want := []chain.Statement{
		signed(2, 1, chain.Precommit, 1), signed(2, 2, chain.Precommit, 0), signed(3, 0, chain.Precommit, 1), signed(3, 1, chain.Open, 0),
	}
	all := append([]chain.Statement{signed(1, 9, chain.Precommit, 1), signed(2, 0, chain.Precommit, 1), signed(3, 0, chain.Prevote, 1)}, want...)
	for seed := range uint64(200) {
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		if m := memoryOf(all...); !slices.Equal(m.Statements(), want) || m.Latest() != want[3] {
			t.Fatalf("of %v it keeps %v", all, m.Statements())
		}
	}
}

func TestAnotherValidatorsLockIsRememberedAcrossARestart(t *testing.T) {
	log := &memoryLog{}
	s := must(signer.Open(net.Charter, net.Keys[1], log, nil))
	theirs := []chain.Statement{signed(1, 0, chain.Precommit, 1), signed(1, 1, chain.Open, 0)}
	for _, statement := range theirs {
		s.Observations.Add(must(net.Authenticate(statement)))
	}
	must(s.Vote(at(1, 1, chain.Open), chain.Hash{}))
	if got := must(signer.Open(net.Charter, net.Keys[1], log, log.frames)).Observations.Of(0).Statements(); !slices.Equal(got, theirs) {
		t.Fatalf("it remembers %v", got)
	}
}

func TestSigningGoesOnAtTheHeightBeforeTheLastAndNoFurtherBack(t *testing.T) {
	log := &memoryLog{}
	must(open(log).Precommit(polka(1)))
	must(open(log).Vote(at(2, 0, chain.Prevote), chain.Hash{}))
	if s := open(log); s.Allows(at(1, 1, chain.Precommit)) || !s.Allows(at(1, 2, chain.Open)) || s.Lock(1) == nil {
		t.Fatal("the older height lost its position or its lock")
	}
	must(open(log).Vote(at(3, 0, chain.Prevote), chain.Hash{}))
	if s := open(log); s.Allows(at(1, 2, chain.Open)) || !s.Explains(signed(1, 5, chain.Prevote, 0)) {
		t.Fatal("a height that the record has dropped is still open")
	}
}

func TestAdoptingTakesABareLockFromOurOwnPrecommit(t *testing.T) {
	log := &memoryLog{}
	lock, last, ahead := signed(2, 1, chain.Precommit, 7), signed(2, 3, chain.Prevote, 0), signed(3, 0, chain.Open, 0)
	_ = open(log).Recovery().RaiseFloor(9)
	own := memoryOf(lock, last, ahead)
	if !must(open(log).Recovery().Adopt(own, chain.Polka{}, 1)) || must(open(log).Recovery().Adopt(own, chain.Polka{}, 1)) {
		t.Fatal("only the first adoption changes the record")
	}
	s := open(log)
	if s.Floor() != 1 || s.Allows(last.Position) || s.Allows(ahead.Position) || !s.Allows(at(2, 3, chain.Precommit)) {
		t.Errorf("floor %d, last %s and %s", s.Floor(), s.Last(2), s.Last(3))
	}
	if got := s.Lock(2); got == nil || *got != (signer.Lock{At: lock.Position, Digest: lock.Digest}) {
		t.Errorf("the lock is %+v", got)
	}
	if _ = s.Recovery().Relock(2, chain.Polka{}); open(log).Lock(2) != nil {
		t.Error("a lock that was released came back")
	}
}

func FuzzRecord(f *testing.F) {
	log := &memoryLog{}
	must(open(log).Precommit(polka(0)))
	f.Add(log.frames[0])
	f.Fuzz(func(t *testing.T, frame []byte) {
		chaintest.CapAllocation(t, 64<<10+64*len(frame), func() { signer.Open(net.Charter, net.Keys[0], &memoryLog{}, [][]byte{frame}) })
		damaged := &memoryLog{damaged: true} // So that the next write is a summary.
		if s, err := signer.Open(net.Charter, net.Keys[0], damaged, [][]byte{frame}); err == nil {
			if _ = s.Recovery().RaiseFloor(1); open(damaged).Last(s.Height()) != s.Last(s.Height()) {
				t.Fatal("the summary lost the last position")
			}
		}
	})
}
