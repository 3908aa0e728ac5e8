package forks

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
)

// An order gives up two retry windows of blocks. A post was signed, and had ended, near the end of those.
func TestASignatureThatHasEndedStaysEndedAfterARollback(t *testing.T) {
	const window = 2 * time.Minute
	bug := known.Open(t, 12001, "is valid again")
	n := chaintest.New(1, chaintest.Current, func(p *chain.Params) { p.Retention.Duration = window })
	kept := n.Header(n.Anchor(), "").Anchor()
	givenUp := kept
	for givenUp.Elapsed < kept.Elapsed+2*window {
		givenUp = n.Header(givenUp, "").Anchor()
	}
	signed := n.SignPost(n.Keys[0], nil, []chain.BlobRef{chaintest.Blob([]byte("one")).Ref("a")}, givenUp.Elapsed-n.PostLifetime()-time.Second)
	if post, err := n.VerifyPost(signed); err != nil || post.End() >= givenUp.Elapsed {
		t.Fatalf("the post has not ended before the order: %v", err)
	}
	commitsBy := n.CommitsBy(givenUp, signed.Time)

	n.Era = 1
	n.Obey(chain.Order{Era: n.Era, Height: kept.Height, Hash: kept.Hash})
	for h := n.Extend(kept, chain.Header{Time: givenUp.Time.Add(time.Minute)}); h.Elapsed < givenUp.Elapsed; h = n.Header(h.Anchor(), "") {
		if post, err := n.VerifyPost(signed); err == nil && post.ValidAt(h.Elapsed) {
			bug.Errorf("the signature is valid again in block %d, %v after its commits_by", h.Height, h.Time.Sub(commitsBy))
			return
		}
	}
}
