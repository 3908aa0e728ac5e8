package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/host"
)

// Whatever else comes with a fresh header, each of its blobs in a registered namespace needs its writer's signature.
func TestABlobWithoutItsWritersSignatureIsRefusedInEveryKindOfFreshHeader(t *testing.T) {
	blobs := []chain.Blob{chaintest.Blob([]byte("a batch"))}
	refs := []chain.BlobRef{blobs[0].Ref("rollup")}
	for name, signed := range map[string][]chain.SignedPost{
		"its writer":  {network.SignPost(writer, nil, refs, 0)},
		"a validator": {network.SignPost(network.Keys[0], nil, refs, 0)},
		"nobody":      nil,
	} {
		for _, c := range []struct{ round, parentRound int }{{0, chain.NoRound}, {0, 0}, {0, 1}, {1, chain.NoRound}, {1, 1}} {
			r := newRig(t, bystander())
			parent := r.header()
			r.commit(parent)
			r.vote(c.round, chain.Open, chain.Hash{}, r.others[:3]...)
			row := chain.NewRow(refs, blobs, signed)
			h := r.headerOf(nil, row)
			var parentCommit *chain.Certificate
			if c.parentRound != chain.NoRound {
				parentCommit = r.proof(parent, c.parentRound, chain.Precommit).Certificate
			}
			if c.parentRound > 0 {
				h.Missed.Add(parent.Proposer)
			}
			want := consensus.Invalid
			if name == "its writer" {
				want = consensus.Valid
			}
			r.seal(h, parentCommit)
			if r.hear(h.Proposer, &wire.Row{Row: row}); r.judge.verdict != want {
				t.Errorf("signed by %s, with %+v: the verdict is %d", name, c, r.judge.verdict)
			}
		}
	}
}

func TestAPostWhoseKeysRevocationWasGivenUpGetsNoPrevoteWithoutAPolka(t *testing.T) {
	useNetwork(t, func(p *chain.Params) {
		p.FirstRegistry = p.FirstRegistry.With(chain.Registration{Name: "rollup", Writers: []chain.PublicKey{writer.Public()}})
	})
	r, blobs := newRig(t, bystander()), []chain.Blob{chaintest.Blob([]byte("a batch"))}
	r.env.Charter.NoteRevocations(&chain.Registry{Revoked: []chain.PublicKey{writer.Public()}})
	refs := []chain.BlobRef{blobs[0].Ref("rollup")}
	row := chain.NewRow(refs, blobs, []chain.SignedPost{network.SignPost(writer, nil, refs, 0)})
	h := r.headerOf(nil, row)
	r.seal(h, nil)
	if r.hear(h.Proposer, &wire.Row{Row: row}); r.judge.verdict != consensus.Invalid {
		t.Errorf("without a polka the verdict is %d", r.judge.verdict)
	}
	r.vote(1, chain.Open, chain.Hash{}, r.others[:3]...)
	proposer, polka := r.heights.Current().Proposer(), r.proof(h, 0, chain.Prevote).Certificate
	r.hear(proposer, &wire.Seal{Statement: sign(proposer, h.Height, 1, chain.Seal, chain.SealDigest(h, polka)), Header: h, Polka: polka})
	if r.judge.verdict != consensus.Valid {
		t.Errorf("with its polka the verdict is %d", r.judge.verdict)
	}
}

// Such a header is checked by its links alone, so a fresh one could claim any time and uptime.
func TestAHeaderOfAnEarlierVersionIsPrevotedOnlyWithItsPolka(t *testing.T) {
	r := newRig(t, bystander())
	h := chaintest.InVersion(0, r.header())
	if r.seal(h, nil); r.judge.verdict != consensus.Invalid {
		t.Errorf("without a polka the verdict is %d", r.judge.verdict)
	}
	r.vote(1, chain.Open, chain.Hash{}, r.others[:3]...)
	proposer, polka := r.heights.Current().Proposer(), r.proof(h, 0, chain.Prevote).Certificate
	r.hear(proposer, &wire.Seal{Statement: sign(proposer, h.Height, 1, chain.Seal, chain.SealDigest(h, polka)), Header: h, Polka: polka})
	if r.judge.verdict != consensus.Valid {
		t.Errorf("with its polka the verdict is %d", r.judge.verdict)
	}
}

func TestTheVerdictOnRowsAndSkipBits(t *testing.T) {
	useNetwork(t, func(p *chain.Params) { p.MaxBlobs = 40 })
	one, two := chaintest.Blob([]byte("one")), chaintest.Blob([]byte("two"))
	signed := func(at time.Duration, change func(*chain.SignedPost), copies int) *chain.Row {
		row := chaintest.Row("a", slices.Repeat([]chain.Blob{one}, copies)...)
		post := network.Post(at, one.Ref("a")).Signed()
		change(&post)
		return chain.NewRow(row.Refs(), row.Blobs(), slices.Repeat([]chain.SignedPost{post}, copies))
	}
	usual, forge := func(*chain.SignedPost) {}, func(p *chain.SignedPost) { p.Signature[0]++ }
	pad := func(p *chain.SignedPost) {
		for i := range network.MaxBlobs - 1 {
			p.Refs = append(p.Refs, chain.BlobRef{Namespace: "a", Commitment: chain.Hash{byte(i)}, Size: 1})
		}
		*p = network.Post(0, p.Refs...).Signed()
	}
	type rows = []*chain.Row
	for name, c := range map[string]struct {
		rows  rows
		skips chain.Set
		valid bool
	}{
		"nothing to skip":                   {rows{signed(0, usual, 1), chaintest.Row("a", two)}, nil, true},
		"a skip without a reason":           {rows{signed(0, usual, 1), chaintest.Row("a", two)}, chain.Set{0b10}, false},
		"a duplicate that is skipped":       {rows{signed(0, usual, 1), chaintest.Row("a", two, one)}, chain.Set{0b100}, true},
		"one that is not":                   {rows{signed(0, usual, 1), chaintest.Row("a", two, one)}, nil, false},
		"both copies are":                   {rows{signed(0, usual, 1), chaintest.Row("a", two, one)}, chain.Set{0b101}, false},
		"a post from the future, skipped":   {rows{signed(time.Hour, usual, 1)}, chain.Set{1}, true},
		"one that is not skipped":           {rows{signed(time.Hour, usual, 1)}, nil, false},
		"a forged post, even if skipped":    {rows{signed(0, forge, 1)}, chain.Set{1}, false},
		"posts for a worker":                {rows{signed(0, usual, 16)}, chain.Set{0xfe, 0xff}, true},
		"forged posts for a worker":         {rows{signed(0, forge, 16)}, chain.Set{0xfe, 0xff}, false},
		"posts that sign many blobs":        {rows{signed(0, pad, 3)}, chain.Set{0b111}, true},
		"posts that cost too many a lookup": {rows{signed(0, pad, 4)}, chain.Set{0b1111}, false},
	} {
		r := newRig(t, bystander())
		r.seal(r.headerOf(c.skips, c.rows...), nil)
		for _, row := range c.rows {
			r.hear(r.others[0], &wire.Row{Row: row})
		}
		if r.judge.verdict == consensus.Early || (r.judge.verdict == consensus.Valid) != c.valid {
			t.Errorf("%s: the verdict is %d", name, r.judge.verdict)
		}
	}
}

func TestAPrevoteWaitsForTheDiskHoweverLongThatTakes(t *testing.T) {
	r, blob := newRig(t, bystander()), chaintest.Blob([]byte("slow"))
	r.diskHangs = true
	r.seal(r.header(blob.Ref("a")), nil)
	r.hear(r.others[0], rowOf(blob))
	r.openQuorum(0)
	if r.wait(time.Minute); len(r.events(host.Prevoted)) > 0 || r.env.Store.StagedRows() != nil {
		t.Fatal("it has prevoted, or written in place")
	}
	r.diskHangs = false
	if r.wait(0); len(r.events(host.Prevoted)) != 1 || r.events(host.Prevoted)[0].Hash.IsZero() || len(r.env.Store.StagedRows()) != 1 {
		t.Error("it has not prevoted once the row was durable")
	}
}

func TestOnlyAnErasFirstHeaderMayAddMoreThanARetryWindow(t *testing.T) {
	const stall = 5 * time.Hour
	for _, beginsEra := range []bool{false, true} {
		for _, step := range []time.Duration{time.Hour, stall} {
			useNetwork(t, chaintest.Current)
			r := newRig(t, bystander())
			if r.host.Time = r.host.Time.Add(stall); beginsEra {
				r.env.Charter.Obey(chain.Order{Era: 1, Hash: network.Hash()})
			}
			draft := *r.header()
			draft.Time = network.Time.Add(stall)
			h := network.Extend(r.heights.Tip(), draft)
			h.Elapsed = step
			if r.seal(h, nil); (r.judge.verdict == consensus.Invalid) != (beginsEra != (step == stall)) {
				t.Errorf("as an era's first: %v, with a step of %s, the verdict is %d", beginsEra, step, r.judge.verdict)
			}
		}
	}
}
