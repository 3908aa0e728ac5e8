package forks

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// An order gives up two retry windows of blocks. A post was signed, and had ended, near the end of those.
func TestASignatureThatHasEndedStaysEndedAfterARollback(t *testing.T) {
	const window = 2 * time.Minute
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
			t.Errorf("the signature is valid again in block %d, %v after its commits_by", h.Height, h.Time.Sub(commitsBy))
			return
		}
	}
}

func TestOnlyAnErasFirstBlockAtVersion4AddsAWholeStall(t *testing.T) {
	const stall = 5 * time.Hour
	for version, want := range map[chain.Version]time.Duration{chain.Version3: time.Hour, chain.Version4: stall} {
		n := chaintest.New(1, func(p *chain.Params) { p.FirstVersion = version })
		kept, unaware := n.Header(n.Anchor(), "").Anchor(), n.Copy()
		after := func(parent chain.Anchor) *chain.Header {
			draft := *n.Header(parent, "")
			draft.Time = parent.Time.Add(stall)
			return n.Extend(parent, draft)
		}
		givenUp := after(kept)
		n.Obey(chain.Order{Era: 1, Height: kept.Height, Hash: kept.Hash})
		first := after(kept)
		if second := after(first.Anchor()); first.Elapsed-kept.Elapsed != want || givenUp.Elapsed-kept.Elapsed != time.Hour || second.Elapsed-first.Elapsed != time.Hour {
			t.Errorf("at version %d the steps end at %s, %s and %s", version, givenUp.Elapsed, first.Elapsed, second.Elapsed)
		}
		for step, isValid := range map[time.Duration]bool{time.Hour: true, 2 * time.Hour: false, stall: want == stall} {
			h := *first
			h.Elapsed = kept.Elapsed + step
			for _, g := range []*chain.Genesis{n.Genesis, unaware} {
				if err := g.ValidateHeader(kept, &h); (err == nil) != isValid {
					t.Errorf("at version %d, with a step of %s: %v", version, step, err)
				}
			}
		}
	}
}

func TestTheBlockAfterACarriedOneAddsTheWholeStall(t *testing.T) {
	const stall = 5 * time.Hour
	n := chaintest.New(1, chaintest.Current)
	kept := n.Header(n.Anchor(), "").Anchor()
	carried := n.Header(kept, "").Anchor()
	ordered := carried.Time.Add(stall - time.Minute)
	n.Obey(chain.Order{Era: chain.Era(ordered.Std().Unix()), Height: kept.Height, Hash: kept.Hash})
	if step := n.ElapsedAt(carried, carried.Time.Add(stall)) - carried.Elapsed; step != stall {
		t.Errorf("it adds %s", step)
	}
}
