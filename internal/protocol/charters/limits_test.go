package charters_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// Signers see only a header, so a quorum's nodes can have any announcement certified without a voting key.
func TestACharterThatNobodyHasApprovedIsNotLearned(t *testing.T) {
	n := chaintest.New(4)
	draft := n.Propose(0)
	chaintest.ReplaceAll("stranger")(&draft)
	change := n.Approved(draft, n.Anchor())
	change.Proposal, change.Approvals = n.SignMotion(chaintest.Key("stranger"), draft), nil
	blob, err := change.Blob()
	if err != nil {
		t.Fatal(err)
	}
	link, _ := n.Commit(n.Header(n.Anchor(), chain.CharterNamespace, blob).Announcing(blob.Commitment()), blob).Link()
	if _, err := n.Learn(link); err == nil {
		t.Error("a charter is learned without any approval, and without the operator's signature")
	}
}

func TestAShorterRetentionHoldsNoBlockOnceAllEarlierOnesHaveExpired(t *testing.T) {
	n := chaintest.New(4, func(p *chain.Params) { p.Pace, p.Retention.Duration = chain.Eager, 2*time.Hour })
	draft := n.Propose(0)
	draft.Retention.Duration = time.Hour
	_, next := n.Announce(n.Anchor(), n.Approved(draft, n.Anchor()))
	at := func(height uint64, since time.Duration) chain.Anchor {
		return chain.Anchor{Height: height, Time: n.Time.Add(since), Elapsed: since, Uptime: since}
	}
	// Eager blocks reach the boundary in seconds.
	first, second, tip := at(next.From, 3*time.Second), at(next.From+1, 4*time.Second), at(next.From+7320, 7320*time.Second)
	if !n.Expired(first, tip) {
		t.Fatal("the old charter's last block has not expired")
	}
	find := func(height uint64) (chain.Anchor, bool) { return first, height == first.Height }
	if !n.Expired(second, tip) && !n.IsPastDateAmong(second, tip, find) {
		t.Error("the new charter's first block is still served, an hour after its window")
	}
	if early := at(next.From+7200, 7200*time.Second); n.IsPastDateAmong(second, early, find) {
		t.Error("it is refused before the old charter's last block has had its window")
	}
}
