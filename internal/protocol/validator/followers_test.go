package validator

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/followerfile"
)

func TestARemovedValidatorThatWasOnceAFollowerIsForgotten(t *testing.T) {
	n := chaintest.New(4)
	removed, other := followerfile.Follower{Key: n.Validators[0].Key}, followerfile.Follower{Key: chaintest.Key("follower").Public()}
	_, next := n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators = m.Validators[1:] })
	f := &followers{charter: next.Charter, heights: newRig(t, bystander()).heights, record: &FollowerRecord{List: []followerfile.Follower{removed, other}}}
	if f.forget(); !slices.Equal(f.record.List, []followerfile.Follower{other}) {
		t.Errorf("it remembers %v", f.record.List)
	}
}
