package signer_test

import (
	"bytes"
	"errors"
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
	return must(signer.Open(net.Genesis, net.Keys[0], log, log.frames))
}

func at(height uint64, round int, step chain.Step) chain.Position {
	return chain.Position{Height: height, Round: round, Step: step}
}

func polka(round int) chain.Proof {
	h := net.Header(net.Anchor(), "a", chaintest.Blob([]byte("x")))
	return chain.Proof{Header: h, Certificate: net.Certificate(h, round, chain.Prevote)}
}

func TestARestartAfterEachSignatureResendsTheSameAndSignsNothingElse(t *testing.T) {
	log, h := &memoryLog{}, polka(0).Header
	var sent []wire.Message
	for _, sign := range []func(*signer.Signer) (wire.Message, error){
		func(s *signer.Signer) (wire.Message, error) { return s.OpenStream(1, 0) },
		func(s *signer.Signer) (wire.Message, error) {
			parts, err := s.Parts(at(1, 0, chain.Part), h.Blobs)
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
		if !slices.EqualFunc(open(log).Signed(1, 0), sent, same) {
			t.Fatal("would resend something else")
		}
	}
}

func TestTheRecordStaysSmallAndWholeThroughManyRounds(t *testing.T) {
	log := &memoryLog{}
	s := open(log)
	theirs := net.SignStatement(net.Keys[2], at(1, 0, chain.Prevote), chain.Hash{})
	s.Witness(theirs)
	must(s.Precommit(polka(0)))
	const rounds = 10_000
	for round := 1; round <= rounds; round++ {
		must(s.Vote(at(1, round, chain.Prevote), chain.Hash{}))
	}
	s = open(log)
	if len(log.frames) > rounds/2 || s.Last().Round != rounds || s.Lock(1).Polka == nil || s.Witnessed(2) != theirs {
		t.Fatalf("%d frames, last %s, lock %+v", len(log.frames), s.Last(), s.Lock(1))
	}
	if _, err := signer.Open(net.Genesis, net.Keys[1], log, log.frames); err == nil {
		t.Fatal("another validator took the record for its own")
	}
}

func TestAnEntryOfAnUnknownKindIsAnotherFormat(t *testing.T) {
	if _, err := signer.Open(net.Genesis, net.Keys[0], &memoryLog{}, [][]byte{{0xff, 0, 0, 0, 0}}); !errors.Is(err, diskerr.ErrFormat) {
		t.Error(err)
	}
}

func TestRecall(t *testing.T) {
	log := &memoryLog{}
	own := must(open(log).Vote(at(2, 0, chain.Prevote), chain.Hash{})).Votes[0]
	tip := net.Block(net.Anchor(), "a").Proof()
	for name, c := range map[string]struct {
		log  *memoryLog
		last *chain.Statement
		lost bool
	}{
		"new":     {&memoryLog{}, nil, false},
		"intact":  {log, &own, false},
		"wiped":   {&memoryLog{}, &own, true},
		"damaged": {&memoryLog{damaged: true}, nil, true},
	} {
		s := open(c.log)
		r := s.Recall(7)
		_ = r.Add(1, &wire.Recollection{Nonce: 7})
		if _ = r.Add(2, &wire.Recollection{Nonce: 6}); r.Complete() {
			t.Fatalf("%s: an old answer made a quorum", name)
		}
		if err := r.Add(2, &wire.Recollection{Nonce: 7, Last: c.last, Tip: &tip}); err != nil || !r.Complete() || r.Lost() != c.lost {
			t.Fatalf("%s: complete %t, lost %t, %v", name, r.Complete(), r.Lost(), err)
		}
		if !c.lost {
			continue
		}
		_ = s.RaiseFloor(r.Floor(0))
		if s = open(c.log); r.Lost() || s.Allows(at(3, 9, chain.Precommit)) || !s.Allows(at(4, 0, chain.Open)) {
			t.Fatalf("%s: the floor is %d", name, s.Floor())
		}
	}
	forged := own
	forged.Height = 1 << 40
	if open(log).Recall(7).Add(1, &wire.Recollection{Nonce: 7, Last: &forged}) == nil {
		t.Fatal("a peer can silence us with a forged statement")
	}
}

// A recovery locks on the latest polka in the answers, so a liar must not get to choose it.
func TestARecallTakesOnlyAPolkaThatFollowsATip(t *testing.T) {
	first := net.Block(net.Anchor(), "a").Proof()
	second := net.Header(first.Header.Anchor(), "a")
	ahead := &chain.Proof{Header: second, Certificate: net.Certificate(second, 0, chain.Prevote)}
	for name, c := range map[string]struct {
		answer wire.Recollection
		ok     bool
	}{
		"a polka with the commit before it": {wire.Recollection{Tip: &first, Polka: ahead}, true},
		"a polka without":                   {wire.Recollection{Polka: ahead}, false},
		"a commit for a polka":              {wire.Recollection{Polka: &first}, false},
	} {
		r := open(&memoryLog{}).Recall(0)
		if err := r.Add(1, &c.answer); (err == nil) != c.ok || (r.Polka != nil) != c.ok {
			t.Errorf("%s: taken is %t, with error %v", name, r.Polka != nil, err)
		}
	}
}

func TestAdoptingTakesTheLatestLock(t *testing.T) {
	own := net.SignStatement(net.Keys[0], at(1, 2, chain.Precommit), chain.Hash{1})
	for polkaRound, want := range map[int]chain.Hash{1: own.Digest, 3: polka(3).Header.Hash()} {
		log := &memoryLog{}
		_ = open(log).RaiseFloor(9)
		_ = open(log).Adopt(&own, new(polka(polkaRound)))
		if s := open(log); s.Floor() != 0 || s.Allows(own.Position) || s.Lock(1).Digest != want {
			t.Errorf("with a polka of round %d: floor %d, lock %+v", polkaRound, s.Floor(), s.Lock(1))
		}
	}
}

func FuzzRecord(f *testing.F) {
	log := &memoryLog{}
	must(open(log).Precommit(polka(0)))
	f.Add(log.frames[0])
	f.Fuzz(func(t *testing.T, frame []byte) {
		chaintest.CapAllocation(t, 64<<10+64*len(frame), func() { signer.Open(net.Genesis, net.Keys[0], &memoryLog{}, [][]byte{frame}) })
		damaged := &memoryLog{damaged: true} // So that the next write is a summary.
		if s, err := signer.Open(net.Genesis, net.Keys[0], damaged, [][]byte{frame}); err == nil {
			if _ = s.RaiseFloor(1); open(damaged).Last() != s.Last() {
				t.Fatal("the summary lost the last position")
			}
		}
	})
}
