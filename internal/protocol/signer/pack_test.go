package signer

import (
	"crypto/rand"
	"reflect"
	"testing"

	"github.com/barge-chain/barge/chain"
)

func TestObservedVotesTakeLittleMoreThanTheirSignatures(t *testing.T) {
	var entries []entry
	for signer := range 120 {
		vote := &chain.Statement{Position: chain.Position{Height: 1000, Step: chain.Prevote}, Digest: chain.Sum(nil), Signer: signer}
		rand.Read(vote.Signature[:])
		entries = append(entries, entry{observed: vote})
	}
	frame := packFrame(entries)
	if each := len(frame) / len(entries); each > 75 {
		t.Errorf("a vote takes %d bytes", each)
	}
	if got, err := unpackFrame(frame); err != nil || !reflect.DeepEqual(got, entries) {
		t.Errorf("the votes have changed: %v", err)
	}
	if _, err := unpackFrame(frame[:len(frame)-1]); err == nil {
		t.Error("a frame that was cut short is accepted")
	}
}
