package queue_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Of the 40 validators 13 may lie.
func TestAProposerThatGetsNoAnswerDoesNotAskEverybody(t *testing.T) {
	f := newFixture(t)
	for range net.MaxBlobs {
		signed := f.sign(0, f.newPost("a", 1))
		for ingress := range net.Validators {
			f.add(ingress, wire.Offered{Signed: signed})
		}
	}
	var asked chain.Set
	for range 4 {
		for _, ask := range f.plan(false).Asks {
			asked.Add(ask.Ingress)
		}
		f.Wait(transfer + ms)
	}
	if enough := 13 + 6; asked.Len() < enough || asked.Len() > enough+net.MaxBlobs {
		t.Errorf("it has asked %d validators", asked.Len())
	}
}
