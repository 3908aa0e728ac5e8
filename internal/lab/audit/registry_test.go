package audit_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	. "github.com/barge-chain/barge/internal/lab/audit"
)

// enact commits a registry in the story's next block, and three more blocks.
func (s *story) enact(r *chain.Registry, tamper func(*chain.Header)) {
	s.add(Registry{*r})
	for blobs, end := []chain.Blob{chaintest.Blob(r.Append(nil))}, len(s.headers)+4; len(s.headers) < end; blobs = nil {
		h := s.Header(s.headers[len(s.headers)-1].Anchor(), chain.RegistryNamespace, blobs...)
		tamper(h)
		s.headers = append(s.headers, h)
		s.add(Block{s.Commit(h, blobs...).Proof()})
	}
}

func TestRegistriesAreJudged(t *testing.T) {
	asIs := func(*chain.Header) {}
	for name, c := range map[string]struct {
		twist  func(s *story, next *chain.Registry)
		broken bool
	}{
		"a change acts three heights later": {func(s *story, next *chain.Registry) {
			s.enact(next, asIs)
			s.add(Governed{"v000", 23, s.FirstRegistry.Hash()}, Governed{"v000", 24, next.Hash()})
		}, false},
		"a node acts early": {func(s *story, next *chain.Registry) { s.enact(next, asIs); s.add(Governed{"v000", 23, next.Hash()}) }, true},
		"a node acts late": {func(s *story, next *chain.Registry) {
			s.enact(next, asIs)
			s.add(Governed{"v000", 24, s.FirstRegistry.Hash()})
		}, true},
		"a header acts late": {func(s *story, next *chain.Registry) {
			s.enact(next, func(h *chain.Header) { h.Registry.InForce = s.FirstRegistry.Hash() })
		}, true},
		"a replay":  {func(s *story, next *chain.Registry) { s.enact(next, asIs); s.enact(next, asIs) }, true},
		"a gap":     {func(s *story, next *chain.Registry) { s.enact(s.SignRegistry(s.OperatorKey, *next), asIs) }, true},
		"a forgery": {func(s *story, _ *chain.Registry) { s.enact(s.SignRegistry(s.Keys[0], s.FirstRegistry), asIs) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			c.twist(s, s.SignRegistry(s.OperatorKey, s.FirstRegistry.Revoking(chaintest.Key("f000").Public())))
			if report := s.report(); (report.Verdicts[OneRegistry].Breaches > 0) != c.broken {
				t.Fatal(report)
			}
		})
	}
}
