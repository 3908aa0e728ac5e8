package audit_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	. "github.com/barge-chain/barge/internal/lab/audit"
)

// story is the record of a well-behaved network: four validators commit twenty
// blocks of two blobs, block h at second h, and keep them for ten seconds with the margin.
type story struct {
	*chaintest.Network
	headers []*chain.Header // by height
	record  []Observation
}

var names = []string{"v000", "v001", "v002", "v003"}

func newStory() *story {
	s := &story{headers: []*chain.Header{nil}}
	s.Network = chaintest.New(4, func(p *chain.Params) { p.Retention.Duration = 7 * time.Second })
	parent := s.Anchor()
	for height := 1; height <= 20; height++ {
		block := s.Block(parent, "ns", blob(height, 0), blob(height, 1))
		h, now := block.Header(), float64(height)
		s.headers, parent = append(s.headers, h), h.Anchor()
		for _, name := range names {
			s.add(s.commit(now+0.1, name, h))
		}
		s.add(Block{block.Proof()}, s.post(now+0.2, s.Receipt(h, 0), s.Receipt(h, 1)))
	}
	s.add(
		s.status(20.5, "v000", 9, 20),
		s.read(20.5, "v001", 15, OK),
		s.read(20.5, "v001", 8, Expired),
		s.lookup(OK, s.Receipt(s.headers[15], 0)),
		Listing{Node: "v000", Namespace: "ns", From: 15, Through: 15, Receipts: []chain.Receipt{s.Receipt(s.headers[15], 0), s.Receipt(s.headers[15], 1)}},
		s.refusal(blob(98, 0), true),
		s.payload(16, 14, 15), s.readPayload(17, 16, OK, "whole"),
		Healed{At: s.at(5), Deadline: s.at(10), Until: s.at(30), Nodes: names},
	)
	return s
}

func blob(height, index int) chain.Blob { return chaintest.Blob(fmt.Append(nil, height, index)) }

func (s *story) add(o ...Observation) { s.record = append(s.record, o...) }

func (s *story) at(second float64) time.Time {
	return s.Time.Std().Add(time.Duration(second * float64(time.Second)))
}

func (s *story) commit(second float64, node string, h *chain.Header) Commit {
	c := Commit{At: s.at(second), Node: node, Header: h}
	for _, ref := range h.Blobs {
		c.Held = append(c.Held, ref.Commitment)
	}
	return c
}

// next returns a block 21.
func (s *story) next(blobs ...chain.Blob) *chain.Header {
	return s.Header(s.headers[20].Anchor(), "ns", blobs...)
}

func (s *story) status(second float64, node string, earliest, height uint64) Range {
	return Range{Began: s.at(second - 0.01), Ended: s.at(second), Node: node, Earliest: earliest, Height: height, Hash: s.headers[height].Hash()}
}

func (s *story) post(second float64, receipts ...chain.Receipt) Post {
	p := Post{Began: s.at(second - 0.5), Ended: s.at(second), Node: "v000", Answer: OK, Receipts: receipts}
	for _, r := range receipts {
		p.Blobs = append(p.Blobs, r.BlobRef)
	}
	return p
}

func (s *story) refusal(b chain.Blob, once bool) Post {
	return Post{Began: s.at(12), Ended: s.at(12), Node: "v000", Blobs: []chain.BlobRef{b.Ref("ns")}, Answer: Refused, Once: once}
}

// read asks by hash for the first blob of a height.
func (s *story) read(second float64, node string, height int, answer Answer) Read {
	r := Read{Began: s.at(second - 0.01), Ended: s.at(second), Node: node, Commitment: blob(height, 0).Commitment(), Answer: answer}
	if answer == OK {
		r.Got = r.Commitment
	}
	return r
}

// lookup asks for the receipt of the first blob of block 15.
func (s *story) lookup(answer Answer, r chain.Receipt) Lookup {
	return Lookup{Began: s.at(16), Ended: s.at(16), Node: "v000", Commitment: blob(15, 0).Commitment(), Answer: answer, Receipt: r}
}

// vote is a prevote of v003 at height 21.
func (s *story) vote(second float64, digest, to string) Signed {
	at := chain.Position{Height: 21, Step: chain.Prevote}
	return Signed{At: s.at(second), Statement: s.SignStatement(s.Keys[3], at, chain.Sum([]byte(digest))), To: to}
}

// forget has v003 vote to v000 alone, restart, hear from some peers, and vote otherwise.
func (s *story) forget(disk Disk, answering ...string) {
	s.add(s.vote(21, "a", "v000"), Started{At: s.at(23), Node: "v003", Disk: disk}, s.vote(25, "b", ""))
	for _, peer := range answering {
		s.add(Recalled{At: s.at(24), Node: "v003", Peer: peer})
	}
}

func (s *story) report() Report {
	c := New(s.Genesis)
	for _, o := range s.record {
		c.Observe(o)
	}
	return c.Report()
}

func TestEachCheckCanFail(t *testing.T) {
	for name, c := range map[string]struct {
		broken Promise
		twist  func(s *story)
	}{
		"fork": {Agreement, func(s *story) {
			s.add(s.commit(21, "v000", s.next()), s.commit(21, "v001", s.next(blob(21, 0))))
		}},
		"a window that is over by its dates, but not in real time": {Expiry, func(s *story) {
			s.add(Sealed{At: s.at(17), Hash: s.headers[8].Hash()})
		}},
		"no blocks after the clocks were corrected": {Progress, func(s *story) { s.add(ClocksCorrected{At: s.at(19.5)}) }},
		"wrong parent": {Agreement, func(s *story) {
			h := s.next()
			h.Parent[0]++
			s.add(s.commit(21, "v000", h))
		}},
		"certificate of prevotes": {Agreement, func(s *story) {
			s.add(Block{chain.Proof{Header: s.next(), Certificate: s.Certificate(s.next(), 0, chain.Prevote)}})
		}},
		"commit without a blob": {WholeBlocks, func(s *story) {
			s.add(Commit{At: s.at(21), Node: "v000", Header: s.next(blob(21, 0))})
		}},
		"committed blob withheld": {WholeBlocks, func(s *story) { s.add(s.read(9, "v002", 5, Unavailable)) }},
		"height twice":            {Contiguity, func(s *story) { s.add(s.commit(21, "v000", s.headers[20])) }},
		"height skipped": {Contiguity, func(s *story) {
			s.add(s.commit(3, "f000", s.headers[1]), s.commit(4, "f000", s.headers[3]))
		}},
		"base taken by a node with unexpired blocks": {Contiguity, func(s *story) {
			s.add(Started{At: s.at(2), Node: "f000", Disk: OwnDisk}, s.status(3, "f000", 1, 1), s.commit(4, "f000", s.headers[3]))
		}},
		"hole in what a filling node calls whole": {Contiguity, func(s *story) {
			filling := s.status(8, "f000", 1, 7)
			filling.WholeFrom = 5
			s.add(filling, BlockRead{Began: s.at(9), Ended: s.at(9), Node: "f000", Height: 5, Answer: Unavailable})
		}},
		"height lost in a crash": {Contiguity, func(s *story) {
			s.add(Started{At: s.at(21), Node: "v001", Disk: OwnDisk}, s.status(22, "v001", 9, 19))
		}},
		"earliest goes back": {Contiguity, func(s *story) { s.add(s.status(22, "v000", 8, 20)) }},
		"pruned early":       {Contiguity, func(s *story) { s.add(s.status(60, "v000", 10, 20)) }},
		"hole": {Contiguity, func(s *story) {
			s.add(BlockRead{Began: s.at(9), Ended: s.at(9), Node: "v000", Height: 5, Answer: Unavailable})
		}},
		"signed twice with its own disk":   {SingleSignature, func(s *story) { s.forget(OwnDisk, "v001", "v002") }},
		"signed twice without a handshake": {SingleSignature, func(s *story) { s.forget(EmptyDisk, "v001") }},
		"signed twice despite a witness":   {SingleSignature, func(s *story) { s.forget(OldDisk, "v000", "v001") }},
		"receipt for another slot": {TrueReceipts, func(s *story) {
			r := s.Receipt(s.headers[20], 0)
			r.Index = 1
			s.add(s.post(21, r))
		}},
		"receipt from before the retry window": {TrueReceipts, func(s *story) { s.add(s.post(21, s.Receipt(s.headers[2], 0))) }},
		"the same from a node that lags":       {TrueReceipts, func(s *story) { s.add(s.post(40, s.Receipt(s.headers[20], 0))) }},
		"receipt looked up wrongly":            {TrueReceipts, func(s *story) { s.add(s.lookup(OK, s.Receipt(s.headers[15], 1))) }},
		"list with a gap": {TrueReceipts, func(s *story) {
			s.add(Listing{Node: "v000", Namespace: "ns", From: 15, Through: 15, Receipts: []chain.Receipt{s.Receipt(s.headers[15], 1)}})
		}},
		"404 for a receipt": {NeverDenied, func(s *story) { s.add(s.lookup(NotFound, chain.Receipt{})) }},
		"block that does not verify": {ExactBytes, func(s *story) {
			s.add(BlockRead{Began: s.at(9), Ended: s.at(9), Node: "v000", Height: 5, Answer: Unclear})
		}},
		"wrong bytes": {ExactBytes, func(s *story) {
			s.add(Read{Began: s.at(9), Ended: s.at(9), Node: "v000", Height: 5, Index: 1, Answer: OK, Got: blob(5, 0).Commitment()})
		}},
		"uncommitted bytes":       {ExactBytes, func(s *story) { s.add(s.read(21, "v000", 99, OK)) }},
		"unclear refusal":         {ExactBytes, func(s *story) { s.add(s.read(21, "v000", 2, Unclear)) }},
		"served after the window": {Expiry, func(s *story) { s.add(s.read(21, "v000", 8, OK)) }},
		"expired during a stall":  {Expiry, func(s *story) { s.add(s.read(60, "v000", 9, Expired)) }},
		"404 for a saved blob":    {NeverDenied, func(s *story) { s.add(s.read(20.3, "f000", 20, NotFound)) }},
		"second slot":             {SingleSlot, func(s *story) { s.add(s.commit(21, "v000", s.next(blob(15, 0)))) }},
		"batch out of order": {Batches, func(s *story) {
			h := s.next(blob(21, 0), blob(21, 1))
			s.add(s.commit(21, "v000", h), s.post(21.1, s.Receipt(h, 1), s.Receipt(h, 0)))
		}},
		"refused and committed": {FinalRefusals, func(s *story) { s.add(s.commit(21, "v000", s.next(blob(98, 0)))) }},
		"refused for ever":      {Progress, func(s *story) { s.add(s.refusal(blob(99, 0), false)) }},
		"no new blocks":         {Progress, func(s *story) { s.add(Healed{At: s.at(19.5), Deadline: s.at(40), Nodes: names}) }},
		"only stale answers with no faults": {Progress, func(s *story) {
			refused, stale := s.read(20.6, "v001", 15, Unavailable), s.read(20.7, "v001", 15, OK)
			refused.Height, refused.Index, refused.LacksWord = 15, 1, true
			stale.Height, stale.Index, stale.Stale, stale.Got = 15, 1, true, blob(15, 1).Commitment()
			s.add(refused, stale)
		}},
		"a stale read lacks a quorum's word": {WholeBlocks, func(s *story) {
			refused := s.read(6, "v001", 5, Unavailable)
			refused.Height, refused.Stale, refused.LacksWord = 5, true, true
			s.add(refused)
		}},
		"post never saved": {Progress, func(s *story) {
			s.add(Post{Began: s.at(12), Ended: s.at(20), Node: "v000", Blobs: []chain.BlobRef{blob(99, 0).Ref("ns")}, Answer: Unavailable})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			c.twist(s)
			report := s.report()
			for p, v := range report.Verdicts {
				if (v.Breaches > 0) != (Promise(p) == c.broken) {
					t.Fatalf("want only %q broken:\n%s", c.broken, report)
				}
			}
		})
	}
}

func TestWhatIsAllowedPasses(t *testing.T) {
	for name, twist := range map[string]func(s *story){
		"nothing": func(*story) {},
		"a restored disk is behind": func(s *story) {
			s.add(Started{At: s.at(21), Node: "v001", Disk: OldDisk}, s.status(22, "v001", 1, 5), s.commit(23, "v001", s.headers[6]))
		},
		"a fast-forward skips expired blocks": func(s *story) { s.add(s.commit(21, "f000", s.headers[9])) },
		"a slow answer is overtaken": func(s *story) {
			slow := s.status(9, "v000", 1, 5)
			slow.Began = s.at(5.5)
			s.add(slow)
		},
		"a damaged blob is being repaired": func(s *story) {
			s.add(Started{At: s.at(1), Node: "v002", Disk: DamagedDisk}, s.read(9, "v002", 5, Unavailable))
		},
		"an archive serves old blobs": func(s *story) {
			s.add(Started{At: s.at(0), Node: "v000", Disk: EmptyDisk, Archive: true}, s.read(21, "v000", 2, OK))
		},
		"a refused post is saved on a retry": func(s *story) { s.add(s.refusal(blob(15, 0), false)) },
		"404 before the commit":              func(s *story) { s.add(s.read(5, "v000", 15, NotFound)) },
		"a blob returns later":               func(s *story) { s.add(s.commit(21, "v000", s.next(blob(2, 0))), s.read(22, "v000", 2, OK)) },
		"a liar lies":                        func(s *story) { s.forget(OwnDisk); s.add(Byzantine{"v003"}, s.read(21, "v003", 20, NotFound)) },
		"a forgery frames nobody": func(s *story) {
			forged := s.vote(21, "a", "")
			forged.Statement.Digest[0]++
			s.add(forged, s.vote(22, "a", ""))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			twist(s)
			if report := s.report(); !passed(report) || report.UndetectableLosses > 0 {
				t.Fatal(report)
			}
		})
	}
}

func TestUndetectableLossIsChargedToF(t *testing.T) {
	s := newStory()
	s.forget(EmptyDisk, "v001", "v002")
	if r := s.report(); !passed(r) || r.UndetectableLosses != 1 || !slices.Equal(r.Charged, []string{"v003"}) || r.TooManyFaulty {
		t.Fatal(r)
	}
	s.add(Byzantine{"v002"})
	if r := s.report(); !r.TooManyFaulty {
		t.Fatal(r)
	}
}

// passed reports whether a story broke no promise, and tested all that it can without a registered namespace.
func passed(r Report) bool { return !r.Broken() && len(r.Unchecked(Shares)) == 0 }

func TestNothingCheckedIsNoPass(t *testing.T) {
	if r := New(chaintest.New(4).Genesis).Report(); len(r.Unchecked()) != len(r.Verdicts) || r.Broken() {
		t.Fatal(r)
	}
}

func TestReportSurvivesJSONAndMerging(t *testing.T) {
	s := newStory()
	s.forget(EmptyDisk, "v001", "v002")
	want := s.report().String()
	rand.Shuffle(len(s.record), func(i, j int) { s.record[i], s.record[j] = s.record[j], s.record[i] })
	for i, o := range s.record {
		var line Line
		text, err := json.Marshal(Line{o})
		if err == nil {
			err = json.Unmarshal(text, &line)
		}
		if err != nil {
			t.Fatal(err)
		}
		s.record[i] = line.Observation
	}
	if got := s.report().String(); got != want {
		t.Fatalf("got\n%swant\n%s", got, want)
	}
}

func TestALostRecordDoesNotPassForACleanOne(t *testing.T) {
	s := newStory()
	c := New(s.Genesis)
	c.Expected = append([]string{"f000"}, names...)
	for _, o := range s.record {
		c.Observe(o)
	}
	if report := c.Report(); report.Verdicts[Progress].Breaches != 1 {
		t.Fatalf("nothing follows f000, but:\n%s", report)
	}
}

func TestSkewExcusesNoSilenceInACalm(t *testing.T) {
	s := newStory()
	s.add(s.read(10.1, "v002", 7, Unavailable))
	c := New(s.Genesis)
	c.Skew = time.Second
	for _, o := range s.record {
		c.Observe(o)
	}
	if report := c.Report(); report.Verdicts[Progress].Breaches != 1 {
		t.Fatalf("v002 never answered, but:\n%s", report)
	}
}
