package signer

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/restorenote"
	"github.com/barge-chain/barge/internal/storage/wal"
)

var nextKey, thirdKey = chaintest.Key("next"), chaintest.Key("third")

// booth is the signer of validator 0, and a link to it.
type booth struct {
	*testing.T
	*chaintest.Network
	disk, memory *vfs.MemFS
	server       *Server
	isAway       bool
	recovers     bool // The operator has run barge recover on its home.
}

func newBooth(t *testing.T) *booth {
	b := &booth{T: t, Network: chaintest.New(4), disk: vfs.NewCrashableMem(), memory: vfs.NewMem()}
	b.restart()
	return b
}

// restart keeps only what is durable.
func (b *booth) restart() {
	b.disk = b.disk.CrashClone(vfs.CrashCloneCfg{})
	name, g := b.Validators[0].Name, b.Genesis.Copy()
	if data, err := durable.ReadFile(b.disk, "history"); err == nil {
		history, err := chain.DecodeCheckpoint(data)
		if err = errors.Join(err, g.Recall(history)); err != nil {
			b.Fatal(err)
		}
	}
	log, frames, err := wal.OpenMirror(wal.MirrorConfig{FS: b.disk, Paths: [2]string{"a", "b"}, Choose: Newer(g, name), Mark: wal.Mark{FS: b.memory, Path: "mark"}, Serial: true})
	if err != nil {
		b.Fatal(err)
	}
	b.server = NewServer(ServerConfig{
		Genesis: g, Name: name, Keeper: Keep(log, frames, b.Keys[0], nextKey, thirdKey),
		TakeRecovery: func() (ordered bool) {
			ordered, b.recovers = b.recovers, false
			return ordered
		},
		KeepHistory: func() error {
			file, err := durable.Replace(b.disk, "history", g.Checkpoint().Append(nil))
			if err != nil {
				return err
			}
			return file.Close()
		},
	})
	b.ask(&Request{Open: &OpenRequest{ID: b.ID}})
}

func (b *booth) Call(r *Request) (*Reply, error) {
	if b.isAway {
		return nil, errors.New("it is away")
	}
	return b.server.Serve(r)
}

func (b *booth) Reset(error) { b.server.EndSession() }

func (b *booth) ask(r *Request) *Reply {
	reply, err := b.server.Serve(r)
	if err != nil {
		b.Fatal(err)
	}
	return reply
}

// node opens the record as an honest node does.
func (b *booth) node(tip *chain.Proof) (*Remote, *Signer) {
	remote := NewRemote(b, func() *chain.Proof { return tip })
	s, _, err := remote.Open(b.Charter, 0, chain.Order{})
	if err != nil || s.Mute() != nil {
		b.Fatal(err, s.Mute())
	}
	return remote, s
}

func unsigned(height uint64, round int, step chain.Step, digest byte) entry {
	return bare(chain.Statement{Position: chain.Position{Height: height, Round: round, Step: step}, Digest: chain.Hash{digest}})
}

func frameOf(entries ...entry) *Request { return &Request{Frame: encodeFrame(entries)} }

func headAt(height uint64) *Request {
	return &Request{Head: chain.Head{Height: height}, Digests: []chain.Hash{{1}}}
}

func TestASignerRefusesWhatANodeThatWasTakenOverAsks(t *testing.T) {
	g := chaintest.New(4)
	theirs := g.SignStatement(g.Keys[1], chain.Position{Height: 2, Round: 9, Step: chain.Prevote}, chain.Hash{})
	otherEra := unsigned(2, 1, chain.Prevote, 2)
	statementIn(otherEra.message).Era = 1
	short := newBooth(t).CommitAt(100)
	short.Certificate.Signatures[0][0]++
	for name, c := range map[string]struct {
		request *Request
		says    string
	}{
		"another precommit":             {frameOf(unsigned(2, 1, chain.Precommit, 2)), "refusing to sign"},
		"an earlier round":              {frameOf(unsigned(2, 0, chain.Prevote, 2)), "refusing to sign"},
		"two votes in one frame":        {frameOf(unsigned(2, 2, chain.Prevote, 1), unsigned(2, 2, chain.Prevote, 2)), "refusing to sign"},
		"a recovery first":              {frameOf(entry{floor: new(uint64)}, entry{loss: &Loss{Recovered: 2}}, unsigned(2, 1, chain.Prevote, 2)), "refusing to sign"},
		"a jump":                        {frameOf(unsigned(4, 0, chain.Prevote, 1)), "no commit"},
		"a lock far ahead":              {frameOf(entry{lock: &Lock{At: chain.Position{Height: 1 << 60, Step: chain.Precommit}}}), "no commit"},
		"a false commit":                {&Request{Header: short.Header.Brief().Append(nil), Certificate: short.Certificate.Append(nil)}, "false"},
		"a head below its precommit":    {headAt(1), "no head"},
		"a vote of another era":         {frameOf(otherEra), "era"},
		"an era without an order":       {frameOf(entry{era: new(chain.Era(1))}), "only an order"},
		"an order without the operator": {&Request{Order: new(g.SignOrder(g.Keys[0], chain.Order{Era: 1, Hash: g.Hash()}))}, "operator"},
		"another's statement as its":    {frameOf(bare(theirs)), "not signed"},
		"another chain":                 {&Request{Open: &OpenRequest{ID: chain.Hash{1}}}, "genesis"},
	} {
		b := newBooth(t)
		if reply := b.ask(frameOf(unsigned(2, 1, chain.Precommit, 1))); len(reply.Signatures) != 1 {
			t.Fatal(reply.Refusal)
		}
		b.restart()
		if reply := b.ask(c.request); !strings.Contains(reply.Refusal, c.says) || reply.Signatures != nil {
			t.Errorf("%s gets %d signatures, and the refusal %q", name, len(reply.Signatures), reply.Refusal)
		}
	}
}

func TestARecordWalksOnlySoFarWithoutACommit(t *testing.T) {
	b, height := newBooth(t), uint64(1)
	for height < 100 && b.ask(frameOf(unsigned(height, 0, chain.Open, 0))).Refusal == "" {
		height++
	}
	if height != uncertifiedHeights+1 {
		t.Errorf("height %d is the first that it refuses", height)
	}
	_, s := b.node(b.CommitAt(5000))
	if _, err := s.Vote(chain.Position{Height: 5001, Step: chain.Prevote}, chain.Hash{}); err != nil {
		t.Errorf("with a commit: %v", err)
	}
}

// The node sends any mixture of entries, and shows the signer its own old statements. The signer crashes, and its record is opened anew.
func TestNoRequestsMakeASignerSignTwice(t *testing.T) {
	for seed := range uint64(40) {
		b, dice := newBooth(t), rand.New(rand.NewPCG(seed, 0))
		var signed []chain.Statement
		for i := range 300 {
			var entries []entry
			var asked []chain.Statement
			for range 1 + dice.IntN(3) {
				height, round := uint64(1+dice.IntN(2+i/60)), dice.IntN(4)
				switch kind := dice.IntN(6); {
				case kind == 0 && signed != nil:
					entries = append(entries, bare(signed[dice.IntN(len(signed))]))
				case kind == 1:
					entries = append(entries, entry{lock: &Lock{At: chain.Position{Height: height, Round: round, Step: chain.Precommit}}})
				case kind == 2:
					entries = append(entries, entry{floor: new(uint64)}, entry{loss: &Loss{Recovered: height}})
				default:
					entries = append(entries, unsigned(height, round, chain.Prevote+chain.Step(dice.IntN(2)), byte(dice.IntN(3))))
					asked = append(asked, *statementIn(entries[len(entries)-1].message))
				}
			}
			for j, signature := range b.ask(frameOf(entries...)).Signatures {
				s := asked[j]
				s.Signature = signature
				for _, earlier := range signed {
					if earlier.Position == s.Position {
						t.Fatalf("seed %d: %s is signed twice", seed, s.Position)
					}
				}
				signed = append(signed, s)
			}
			for _, s := range signed {
				if dice.IntN(10) == 0 && isLock(s) && b.ask(headAt(s.Height-1)).Refusal == "" {
					t.Fatalf("seed %d: a head is signed below %s", seed, s.Position)
				}
			}
			if again := dice.IntN(20); again == 0 {
				b.restart()
			} else if again < 4 {
				b.ask(&Request{Open: &OpenRequest{ID: b.ID}})
			}
		}
		if len(signed) < 5 {
			t.Errorf("seed %d has signed only %d statements", seed, len(signed))
		}
	}
}

func TestTheNextNodeIsHandedTheLockAndTheLastIsMute(t *testing.T) {
	b := newBooth(t)
	h := b.CommitAt(1).Header
	polka, err := b.CertifyPolka(chain.Proof{Header: h, Certificate: b.Certificate(h, 0, chain.Prevote)})
	if err != nil {
		t.Fatal(err)
	}
	_, first := b.node(nil)
	if votes, err := first.Precommit(polka); err != nil || b.VerifyStatement(votes.Votes[0]) != nil {
		t.Fatalf("no precommit: %v", err)
	}
	b.server.EndSession()
	if _, err := first.Vote(chain.Position{Height: 1, Round: 1, Step: chain.Prevote}, chain.Hash{}); !errors.Is(err, ErrMute) {
		t.Errorf("a node whose session has ended gets %v", err)
	}

	_, second := b.node(nil)
	if lock := second.Lock(1); lock == nil || lock.Digest != h.Hash() || lock.Polka == nil || len(second.Signed(1)) != 1 {
		t.Errorf("the second node has the lock %+v", lock)
	}
	if lossNotice := second.SignLossNotice(1, 1); VerifyLossNotice(b.Charter, lossNotice) != nil {
		t.Error("its loss notice is not signed")
	}
	if heads := second.SignHeads(wire.Head{Height: 1}, chain.Hash{7}); len(heads) != 1 || b.VerifyHeads(chain.Hash{7}, chain.Testimony{Heads: heads}) != nil {
		t.Errorf("its heads are %v", heads)
	}
	b.isAway = true
	if second.SignHeads(wire.Head{Height: 1}, chain.Hash{7}) != nil || second.Covers(2) || !strings.Contains(second.Mute().Error(), "away") {
		t.Errorf("without its signer it is mute for %v", second.Mute())
	}
}

func TestASignerWhoseHomeWasPutBackKeepsToItsMark(t *testing.T) {
	b := newBooth(t)
	b.ask(&Request{Prove: 1})
	backup := b.disk.CrashClone(vfs.CrashCloneCfg{})
	b.ask(frameOf(unsigned(1, 0, chain.Prevote, 1)))
	b.disk = backup
	b.restart()
	if reply := b.ask(frameOf(unsigned(1, 0, chain.Prevote, 2))); !strings.Contains(reply.Refusal, "put back") {
		t.Errorf("the refusal is %q", reply.Refusal)
	}
}

func TestASignerEntersTheEraOfASignedOrder(t *testing.T) {
	b := newBooth(t)
	remote, s := b.node(nil)
	at := chain.Position{Height: 1, Step: chain.Prevote}
	if _, err := s.Vote(at, chain.Hash{1}); err != nil {
		t.Fatal(err)
	}
	s, _, _ = remote.Open(b.Charter, 0, b.SignOrder(b.OperatorKey, chain.Order{Era: 3, Hash: b.Hash()}))
	if votes, err := s.Vote(at, chain.Hash{2}); err != nil || votes.Votes[0].Era != 3 {
		t.Fatalf("under the order: %v", err)
	}
	b.restart()
	if s, _, _ = remote.Open(b.Charter, 0, chain.Order{}); s.Mute() == nil || !strings.Contains(s.Mute().Error(), "order 3") {
		t.Errorf("a node without the order is mute for %v", s.Mute())
	}
}

// The validator's voting key is replaced, and it gets another index.
func TestARetiredKeySignsNothingBeyondItsLastHeight(t *testing.T) {
	b := newBooth(t)
	motion := b.Propose(0)
	motion.Validators[0].Key, motion.Validators[0].VotingKey = b.Keys[0].Public(), nextKey.Public()
	motion.Validators[0], motion.Validators[1] = motion.Validators[1], motion.Validators[0]
	_, next := b.Announce(b.Anchor(), b.Approved(motion, b.Anchor()), nextKey)
	last := b.CommitAt(next.From - 1)
	hidden := frameOf(unsigned(next.From, 0, chain.Prevote, 1))
	hidden.Header, hidden.Certificate = last.Header.Brief().Append(nil), last.Certificate.Append(nil)
	if reply := b.ask(hidden); !strings.Contains(reply.Refusal, "not known") {
		t.Errorf("a node that hides the charter gets the refusal %q", reply.Refusal)
	}
	remote, old := b.node(last)
	if _, err := old.Vote(chain.Position{Height: next.From - 1, Step: chain.Prevote}, chain.Hash{}); err != nil {
		t.Fatal(err)
	}
	if reply := b.ask(hidden); !strings.Contains(reply.Refusal, "refusing to sign") {
		t.Errorf("the old key is refused with %q", reply.Refusal)
	}

	s, _, _ := remote.Open(next.Charter, 1, chain.Order{})
	if votes, err := s.Vote(chain.Position{Height: next.From, Step: chain.Prevote}, chain.Hash{}); err != nil || next.VerifyStatement(votes.Votes[0]) != nil {
		t.Fatalf("the new key does not sign: %v", err)
	}
	b.restart()
	if s, _, _ = remote.Open(b.Charter, 0, chain.Order{}); s.Mute() == nil || !strings.Contains(s.Mute().Error(), "until it has caught up") {
		t.Errorf("a node that is back under the old charter is mute for %v", s.Mute())
	}
	if s, _, _ = remote.Open(next.Charter, 1, chain.Order{}); s.Last(next.From).Step != chain.Prevote {
		t.Errorf("the record has been lost: %v", s.Mute())
	}
}

func TestARestoredSignerTellsItsNodeUntilItIsProved(t *testing.T) {
	b := newBooth(t)
	copies := restorenote.Copies{FS: b.disk, Folders: []string{"notes"}}
	b.server.config.Note = &restorenote.Kept{Copies: copies}
	if err := b.server.config.Note.Adopt(7); err != nil {
		t.Fatal(err)
	}
	for _, want := range []chain.Era{7, 0} {
		remote := NewRemote(b, func() *chain.Proof { return nil })
		_, start, errOpen := remote.Open(b.Charter, 0, chain.Order{})
		kept, errRead := copies.Read(0)
		if err := errors.Join(errOpen, errRead, remote.Prove(1)); err != nil || start.RestoredSince != want || kept.Since != want {
			t.Fatalf("it names a note of %d and keeps one of %d, not of %d: %v", start.RestoredSince, kept.Since, want, err)
		}
	}
}

func TestASignerWhoseRecordHasSurvivedARestoreNamesNoNote(t *testing.T) {
	b := newBooth(t)
	b.server.config.Note = &restorenote.Kept{Note: restorenote.Note{Since: 7, StoreOnly: true}}
	for _, want := range []chain.Era{7, 0} { // At first the record is blank.
		b.server.EndSession()
		s, start, err := NewRemote(b, func() *chain.Proof { return nil }).Open(b.Charter, 0, chain.Order{})
		if err != nil || start.RestoredSince != want {
			t.Fatalf("it names a note of %d, not of %d: %v", start.RestoredSince, want, err)
		}
		if _, err := s.Vote(chain.Position{Height: 1, Round: int(7 - want), Step: chain.Prevote}, chain.Hash{}); err != nil {
			t.Fatal(err)
		}
	}
}

// The order keeps the announcement of a charter. The node still has that charter's blocks when it gets it, and then loses them.
func TestARecordThatHasOnlyEnteredItsEraUnderALaterCharterSignsUnderAnEarlierOne(t *testing.T) {
	for _, hasSigned := range []bool{false, true} {
		b := newBooth(t)
		first, order := b.Charter, chain.Order{Era: 1}
		_, next := b.Amend(b.Anchor(), func(m *chain.Motion) { m.MaxBlobs++ })
		log, frames, err := wal.OpenMirror(wal.MirrorConfig{FS: b.disk, Paths: [2]string{"c", "d"}, Choose: Newer(b.Genesis, "v000"), Serial: true})
		if err != nil {
			t.Fatal(err)
		}
		keeper := Keep(log, frames, b.Keys[0])
		s, _, err := keeper.Open(next.Charter, 0, order)
		if err == nil && hasSigned {
			_, err = s.Vote(chain.Position{Height: next.From, Step: chain.Prevote}, chain.Hash{})
		}
		if err == nil {
			s, _, err = keeper.Open(first, 0, order)
		}
		if err != nil || (s.Mute() != nil) != hasSigned {
			t.Fatalf("if it has signed (%v), it ends with %v, or is mute: %v", hasSigned, err, s.Mute())
		}
	}
}

func TestANodeThatLacksItsSignersOrderLearnsThatTheRecordWasUnused(t *testing.T) {
	b := newBooth(t)
	remote, _ := b.node(nil)
	b.ask(&Request{Order: new(b.SignOrder(b.OperatorKey, chain.Order{Era: 3, Hash: b.Hash()}))})
	if s, start, _ := remote.Open(b.Charter, 0, chain.Order{}); s.Mute() == nil || start.UnusedUntil != 3 {
		t.Errorf("it is mute for %v, and told of era %d", s.Mute(), start.UnusedUntil)
	}
}
