package audit_test

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	. "github.com/barge-chain/barge/internal/lab/audit"
)

// payload takes the first blobs of some heights for the pieces, and the second blob of a height for the manifest.
func (s *story) payload(manifest int, heights ...int) PayloadPost {
	p := PayloadPost{Began: s.at(1), Ended: s.at(float64(manifest) + 0.2), Node: "v000", Sum: chain.Sum([]byte("whole")), Answer: OK}
	var pieces []chain.Receipt
	for _, height := range heights {
		r := s.Receipt(s.headers[height], 0)
		pieces, p.Pieces = append(pieces, r), append(p.Pieces, r.BlobRef)
	}
	m := chain.NewManifest(pieces)
	p.Size, p.Receipt = m.Size, m.Receipt(s.Receipt(s.headers[manifest], 1), pieces)
	return p
}

func (s *story) readPayload(second float64, manifest int, answer Answer, got string) PayloadRead {
	return PayloadRead{Began: s.at(second), Ended: s.at(second), Node: "v001", Commitment: blob(manifest, 1).Commitment(), Answer: answer, Got: chain.Sum([]byte(got))}
}

// The story's own payload has its pieces in blocks 14 and 15, and its manifest in 16.
func TestEachFalseAnswerAboutAPayloadIsCaught(t *testing.T) {
	altered := func(change func(*PayloadPost)) func(*story) {
		return func(s *story) {
			p := s.payload(13, 11, 12)
			change(&p)
			s.add(p)
		}
	}
	for name, twist := range map[string]func(*story){
		"a part of the bytes":                func(s *story) { s.add(s.readPayload(17, 16, OK, "who")) },
		"404 after the receipt":              func(s *story) { s.add(s.readPayload(17, 16, NotFound, "")) },
		"an unclear answer":                  func(s *story) { s.add(s.readPayload(17, 16, Unclear, "")) },
		"expired too soon":                   func(s *story) { s.add(s.readPayload(20.5, 16, Expired, "")) },
		"served after its oldest piece":      func(s *story) { s.add(s.payload(12, 11, 5), s.readPayload(20.5, 12, OK, "whole")) },
		"another commitment for a retry":     func(s *story) { s.add(s.payload(17, 14, 15)) },
		"a piece after the manifest":         func(s *story) { s.add(s.payload(13, 12, 14)) },
		"a piece that was never committed":   altered(func(p *PayloadPost) { p.Pieces[1].Commitment[0]++ }),
		"a manifest in another block":        altered(func(p *PayloadPost) { p.Receipt.Height-- }),
		"a receipt for another namespace":    altered(func(p *PayloadPost) { p.Receipt.Namespace = "other" }),
		"a receipt for another size":         altered(func(p *PayloadPost) { p.Receipt.Size++ }),
		"the window of the newest piece":     altered(func(p *PayloadPost) { p.Receipt.ExpiresAt += 1000 }),
		"a receipt before the commit":        altered(func(p *PayloadPost) { p.Ended = p.Began }),
		"an unclear answer to a proper post": altered(func(p *PayloadPost) { p.Answer = Unclear }),
		"a false manifest is served": func(s *story) {
			r := s.readPayload(19, 18, OK, "whole")
			r.Forged = true
			s.add(r)
		},
	} {
		s := newStory()
		twist(s)
		wantOnlyBroken(t, name, s.report(), Payloads)
	}

	s := newStory()
	altered(func(p *PayloadPost) { p.Answer, p.Once = Refused, true })(s)
	wantOnlyBroken(t, "refused after a piece had left", s.report(), FinalRefusals)
	s = newStory()
	s.add(s.readPayload(17, 18, Silent, ""))
	wantOnlyBroken(t, "never served to its end", s.report(), Progress)
}

func wantOnlyBroken(t *testing.T, name string, r Report, broken Promise) {
	t.Helper()
	others := slices.Delete(slices.Clone(r.Verdicts[:]), int(broken), int(broken)+1)
	if r.Verdicts[broken].Breaches == 0 || slices.ContainsFunc(others, func(v Verdict) bool { return v.Breaches > 0 }) {
		t.Errorf("%s: want only %q broken:\n%s", name, broken, r)
	}
}

func TestPayloadsAreCheckedInARecordThatBeginsOnARunningChain(t *testing.T) {
	s := newStory()
	s.record = nil
	for _, h := range s.headers[10:] {
		s.add(s.commit(float64(h.Height)+0.1, "v000", h))
	}
	before, after := s.payload(12, 5, 11), s.payload(16, 14, 15)
	after.Began = s.at(13.5)
	s.add(before, after, s.readPayload(17, 16, OK, "who"))
	if v := s.report().Verdicts[Payloads]; v.Breaches != 1 {
		t.Errorf("want the wrong bytes caught, and no verdict on a piece from before the record: %+v", v)
	}
}

func TestWhatIsAllowedOfAPayloadPasses(t *testing.T) {
	s := newStory()
	s.add(s.payload(16, 14, 15), s.readPayload(13, 16, NotFound, ""))
	s.add(s.payload(12, 11, 5), s.readPayload(13, 12, OK, "whole"), s.readPayload(20.5, 12, Expired, ""))
	if r := s.report(); !passed(r) {
		t.Error(r)
	}
}

// The payload is committed in block 21 and again in 35, and in some cases its piece in between.
func TestAPayloadThatIsCommittedAgainHasAWindowOfItsOwn(t *testing.T) {
	piece := blob(99, 0)
	m := chain.Manifest{Namespace: "ns", Size: piece.Size(), Pieces: []chain.Piece{{Commitment: piece.Commitment()}}, Marked: true}
	for _, c := range []struct {
		pieceAgain, readAt int
		want, wrong        Answer
	}{{32, 33, Expired, OK}, {32, 36, OK, Expired}, {32, 47, Expired, OK}, {0, 36, Expired, OK}} {
		for _, answer := range []Answer{c.want, c.wrong} {
			s := newStory()
			for height := 21; height <= 50; height++ {
				blobs := map[int][]chain.Blob{21: {piece, m.Blob()}, c.pieceAgain: {piece}, 35: {m.Blob()}}[height]
				s.headers = append(s.headers, s.Header(s.headers[height-1].Anchor(), "ns", blobs...))
				s.add(s.commit(float64(height)+0.1, "v001", s.headers[height]))
			}
			first, read := s.Receipt(s.headers[21], 0), s.readPayload(float64(c.readAt)+0.5, 0, answer, "whole")
			read.Commitment = m.Blob().Commitment()
			s.add(read, PayloadPost{
				Began: s.at(20.5), Ended: s.at(21.2), Node: "v001", Sum: read.Got, Size: m.Size, Pieces: []chain.BlobRef{first.BlobRef},
				Answer: OK, Receipt: m.Receipt(s.Receipt(s.headers[21], 1), []chain.Receipt{first}),
			})
			if v := s.report().Verdicts[Payloads]; (v.Breaches > 0) != (answer == c.wrong) {
				t.Errorf("%+v, with the answer %q: %+v", c, answer, v)
			}
		}
	}
}
