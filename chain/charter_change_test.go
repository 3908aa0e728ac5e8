package chain_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// occasion is one at which everybody has been heard, on a chain whose blocks all have the hash of its genesis.
func occasion(n *chaintest.Network, height uint64) (chain.Occasion, chain.Anchor) {
	at := chain.Occasion{Height: height, Registries: []*chain.Registry{&n.FirstRegistry}, HashAt: func(uint64) chain.Hash { return n.Genesis.Hash() }}
	for i := range n.Validators {
		at.Heard.Add(i)
	}
	return at, chain.Anchor{Height: height - 1, Hash: n.Genesis.Hash()}
}

func last(blocks []chain.Block) chain.Anchor { return blocks[len(blocks)-1].Header().Anchor() }

func TestWhatACharterMayBe(t *testing.T) {
	n := chaintest.New(7, func(p *chain.Params) {
		p.FirstRegistry = p.FirstRegistry.Revoking(chaintest.Key("revoked").Public()).
			With(chain.Registration{Name: "rollup", Writers: []chain.PublicKey{chaintest.Key("writer").Public()}, Share: 3 * chain.BlobPerSecond})
	})
	add := func(v chain.Member) func(*chain.Motion) {
		return func(m *chain.Motion) { m.Validators = append(m.Validators, v) }
	}
	heir := chaintest.Key("heir")
	appoint := func(m *chain.Motion) { m.Appoint(n.SignConsent(heir, n.Anchor())) }
	for name, c := range map[string]struct {
		edit    func(*chain.Motion)
		spoil   func(*chain.Change, *chain.Occasion)
		refusal string
	}{
		"unchanged":        {},
		"one added":        {edit: add(chaintest.Newcomer("new"))},
		"a wholly new set": {edit: chaintest.ReplaceAll("a", "b", "c", "d"), spoil: func(_ *chain.Change, at *chain.Occasion) { at.Heard = nil }},
		"Harbor":           {edit: func(m *chain.Motion) { m.MaxBlobs, m.BlockBytes = 4096, 64<<20 }},
		"a new operator":   {edit: appoint},
		"just a quorum":    {spoil: func(c *chain.Change, _ *chain.Occasion) { c.Approvals = c.Approvals[:5] }},
		"a new version":    {edit: func(m *chain.Motion) { m.Version, m.Release = 2, "v2" }, spoil: func(c *chain.Change, _ *chain.Occasion) { c.Approvals = c.Approvals[:6] }},

		"nobody":                {edit: chaintest.ReplaceAll(), refusal: "1 to 200 validators"},
		"a name twice":          {edit: add(chain.Member{Name: "v000", Power: 1}), refusal: "listed twice"},
		"a key twice":           {edit: add(chain.Member{Name: "new", Key: n.Keys[0].Public(), VotingKey: chaintest.Key("new").Public(), Power: 1}), refusal: "listed twice"},
		"a newcomer, no keys":   {edit: add(chain.Member{Name: "new", Power: 1}), refusal: "needs keys"},
		"a key of small order":  {edit: add(chain.Member{Name: "new", Key: chain.PublicKey{1}, VotingKey: chain.PublicKey{1}, Power: 1}), refusal: "small order"},
		"a revoked newcomer":    {edit: add(chaintest.Newcomer("revoked")), refusal: "does not fit"},
		"no power":              {edit: func(m *chain.Motion) { m.Validators[0].Power = 0 }, refusal: "power"},
		"no blobs":              {edit: func(m *chain.Motion) { m.MaxBlobs = 0 }, refusal: "max_blobs"},
		"no bytes":              {edit: func(m *chain.Motion) { m.BlockBytes = 0 }, refusal: "block_bytes"},
		"less than the shares":  {edit: func(m *chain.Motion) { m.MaxBlobs, m.BlockBytes = 2, 2*chain.MaxBlobSize }, refusal: "does not fit"},
		"a short retention":     {edit: func(m *chain.Motion) { m.Retention.Duration = time.Minute }, refusal: "cannot fall"},
		"an earlier version":    {edit: func(m *chain.Motion) { m.Version = 0 }, refusal: "cannot fall"},
		"a version, no release": {edit: func(m *chain.Motion) { m.Version = 2 }, refusal: "name the release"},
		"another predecessor":   {edit: func(m *chain.Motion) { m.Follows[0]++ }, refusal: "stale"},
		"another era":           {spoil: func(_ *chain.Change, at *chain.Occasion) { at.Era = 1 }, refusal: "stale"},
		"an era's leftover":     {spoil: func(c *chain.Change, at *chain.Occasion) { at.Era, c.Era = 1, 1 }, refusal: "stale"},
		"too few approvals":     {spoil: func(c *chain.Change, _ *chain.Occasion) { c.Approvals = c.Approvals[:4] }, refusal: "lacks approvals"},
		"a version by a quorum": {edit: func(m *chain.Motion) { m.Version, m.Release = 2, "v2" }, spoil: func(c *chain.Change, _ *chain.Occasion) { c.Approvals = c.Approvals[:5] }, refusal: "lacks approvals"},
		"an approval twice":     {spoil: func(c *chain.Change, _ *chain.Occasion) { c.Approvals[1] = c.Approvals[0] }, refusal: "each once"},
		"a forged approval":     {spoil: func(c *chain.Change, _ *chain.Occasion) { c.Approvals[6].Signature[0]++ }, refusal: "approval of v006"},
		"a forged proposal":     {spoil: func(c *chain.Change, _ *chain.Occasion) { c.Proposal.Signature[0]++ }, refusal: "not signed by this chain's operator"},
		"no operator":           {spoil: func(c *chain.Change, _ *chain.Occasion) { c.Proposal.Signature = chain.Signature{} }, refusal: "only the operator's key"},
		"an absent operator":    {edit: func(m *chain.Motion) { m.Operator = heir.Public() }, refusal: "not given its consent"},
		"a borrowed consent":    {edit: func(m *chain.Motion) { appoint(m); m.Operator = n.Keys[0].Public() }, refusal: "not given its consent"},
		"a forged consent":      {edit: func(m *chain.Motion) { appoint(m); m.Consent.Height++ }, refusal: "not given its consent"},
		"an old consent":        {edit: appoint, spoil: func(_ *chain.Change, at *chain.Occasion) { at.Height += 432 * 3600 }, refusal: "not one of the last"},
		"a note":                {spoil: func(c *chain.Change, _ *chain.Occasion) { c.Announces = false }, refusal: "an announcement has"},
		"a silent newcomer":     {edit: add(chaintest.Newcomer("new")), spoil: func(c *chain.Change, _ *chain.Occasion) { c.Ready = nil }, refusal: "run its node"},
		"an unsynced newcomer":  {edit: add(chaintest.Newcomer("new")), spoil: func(_ *chain.Change, at *chain.Occasion) { at.Height += 100 }, refusal: "not one of the last"},
		"a newcomer elsewhere": {edit: add(chaintest.Newcomer("new")), spoil: func(_ *chain.Change, at *chain.Occasion) {
			at.HashAt = func(uint64) chain.Hash { return chain.Hash{1} }
		}, refusal: "not one of the last"},
		"a borrowed voting key": {edit: add(chaintest.Newcomer("new")), spoil: func(c *chain.Change, _ *chain.Occasion) { c.Ready[0].ByVotingKey[0]++ }, refusal: "by a new key"},
		"the dead keep a third": {edit: func(m *chain.Motion) { m.Validators = m.Validators[1:] }, spoil: func(_ *chain.Change, at *chain.Occasion) { at.Heard = chain.Set{0b0011111} }, refusal: "not lately heard v005,v006"},
	} {
		at, tip := occasion(n, 10)
		draft := n.Propose(0)
		if c.edit != nil {
			c.edit(&draft)
		}
		change := n.Approved(draft, tip)
		if c.spoil != nil {
			c.spoil(change, &at)
		}
		decoded, err := chain.DecodeChange(change.Append(nil))
		if err == nil {
			_, err = n.Judge(decoded, at)
		}
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheLargestAnnouncementFitsABlob(t *testing.T) {
	n := chaintest.New(chain.MaxChosenValidators)
	draft := n.Propose(0)
	for i := range draft.Validators {
		draft.Validators[i] = chaintest.Attester(fmt.Sprintf("%032d", i))
	}
	if _, err := n.Approved(draft, n.Anchor()).Blob(); err != nil {
		t.Error(err)
	}
}

func TestValidatorsAloneReplaceOnlyTheOperatorsKey(t *testing.T) {
	for _, voids := range []bool{false, true} {
		n, heir := chaintest.New(4), chaintest.Key("heir")
		at, tip := occasion(n, 1)
		draft := n.Propose(0)
		draft.Appoint(n.SignConsent(heir, tip))
		draft.VoidsTickets = voids
		change := n.Approved(draft, tip)
		change.Proposal.Signature = chain.Signature{}
		if _, err := n.Judge(change, at); err != nil {
			t.Fatal(err)
		}
		draft.Validators = draft.Validators[1:]
		coup := n.Approved(draft, tip)
		if coup.Proposal.Signature = (chain.Signature{}); func() error { _, err := n.Judge(coup, at); return err }() == nil {
			t.Error("they may also remove a validator")
		}
		registry, order := n.SignRegistry(n.OperatorKey, n.FirstRegistry), chain.Order{Era: 1, Hash: n.Genesis.Hash()}
		_, next := n.Announce(n.Anchor(), change)
		if (next.VerifyTicket(*n.Ticket("old")) != nil) != voids || next.VerifyTicket(n.IssueTicket(heir, "new", heir.Public())) != nil {
			t.Errorf("voids %t: the wrong tickets stand", voids)
		}
		if next.VerifyRegistry(registry) == nil || n.VerifyPastRegistry(registry) != nil {
			t.Error("the old key signs new registries, or has lost its old ones")
		}
		if n.VerifyOrder(n.SignOrder(n.OperatorKey, order)) == nil || n.VerifyOrder(n.SignOrder(heir, order)) != nil {
			t.Error("the wrong key gives orders")
		}
	}
}

func TestRotationsNeitherVoidApprovalsNorAreUndoneByThem(t *testing.T) {
	n, fresh := chaintest.New(4), chaintest.Key("fresh")
	at, tip := occasion(n, 1)
	draft := n.Propose(0)
	draft.MaxBlobs = 12
	approved := n.Approved(draft, tip)
	rotate := func(old, voting chain.PrivateKey, tip chain.Anchor) *chain.Change {
		return &chain.Change{Announces: true, Rotations: []chain.Rotation{n.SignRotation(old, n.SignReadiness("v002", n.Keys[2], voting, tip))}}
	}
	if _, err := n.Judge(rotate(n.Keys[1], fresh, tip), at); !errors.Is(err, chain.ErrSignature) {
		t.Errorf("another's key rotates it: %v", err)
	}
	if _, err := n.Judge(rotate(n.Keys[2], fresh, tip), at); err != nil {
		t.Fatal(err)
	}
	_, rotated := n.Announce(n.Anchor(), rotate(n.Keys[2], fresh, tip), fresh)
	at, _ = occasion(n, 2)
	if _, err := n.Judge(approved, at); !errors.Is(err, chain.ErrStaleChange) {
		t.Errorf("two charters are pending: %v", err)
	}
	at, tip = occasion(n, rotated.From+3)
	if next, err := rotated.Judge(approved, at); err != nil || next.MaxBlobs != 12 || next.Validators[2].VotingKey != fresh.Public() {
		t.Errorf("the proposal makes %+v: %v", next, err)
	}
	if _, err := rotated.Judge(rotate(fresh, chaintest.Key("again"), tip), at); err == nil {
		t.Error("a validator can put a proposal off again and again")
	}
	at, tip = occasion(n, 1+chain.RotationEvery)
	if _, err := rotated.Judge(rotate(fresh, chaintest.Key("again"), tip), at); err != nil {
		t.Error(err)
	}
	later := rotated.Approved(rotated.Propose(0), tip)
	later.Approvals[2] = n.Approve(n.Keys[2], later.Proposal)
	if _, err := rotated.Judge(later, at); !errors.Is(err, chain.ErrSignature) {
		t.Errorf("a retired key approves a later proposal: %v", err)
	}
}

func TestAVerifierWalksTenChartersFromTheGenesis(t *testing.T) {
	first := chaintest.New(4)
	n, tip, verifier := first, first.Anchor(), first.Copy()
	for i := range 10 {
		var blocks []chain.Block
		blocks, n = n.Amend(tip, chaintest.ReplaceAll(fmt.Sprint("a", i), fmt.Sprint("b", i)))
		for _, b := range blocks {
			if err := n.ValidateHeader(tip, b.Header()); err != nil {
				t.Fatal(err)
			}
			tip = b.Header().Anchor()
		}
	}
	proof := n.Block(tip, "").Proof()
	if _, err := verifier.CertifyCommit(proof); !errors.Is(err, chain.ErrUnknownCharter) {
		t.Fatalf("without the links: %v", err)
	}
	links := n.LinksAfter(0, 100, 1<<20)
	if _, err := verifier.Learn(links[1]); !errors.Is(err, chain.ErrUnknownCharter) {
		t.Errorf("out of order: %v", err)
	}
	for _, link := range links {
		encoded := link.Append(nil)
		for _, at := range []int{30, len(encoded) - len(link.Change.Bytes()) - 10, len(encoded) - 1} {
			damaged := bytes.Clone(encoded)
			damaged[at]++
			if forged, err := chain.DecodeLink(damaged); err == nil {
				if _, err := verifier.Learn(forged); err == nil {
					t.Fatalf("it takes a link whose byte %d is changed", at)
				}
			}
		}
		decoded, err := chain.DecodeLink(encoded)
		if err == nil {
			_, err = verifier.Learn(decoded)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if _, err := verifier.CertifyCommit(proof); err != nil || verifier.NewestCharter().Number != 10 {
		t.Errorf("with them: %v", err)
	}
	if name, known := verifier.NewestCharter().NameOf(first.Keys[1].Public()); name != "v001" || !known {
		t.Error("a first validator is forgotten")
	}
}

func TestARetiredQuorumSignsNothingThatCounts(t *testing.T) {
	old := chaintest.New(4)
	unaware := *old
	unaware.Charter = old.Copy().CharterAt(1)
	blocks, n := old.Amend(old.Anchor(), func(m *chain.Motion) { m.Validators = append(m.Validators, chaintest.Newcomer("new")) })
	tip, end := last(blocks), blocks[len(blocks)-1].Certified
	for name, p := range map[string]chain.Proof{
		"beyond its last height":       unaware.Block(tip, "").Proof(),
		"that hides the pending one":   unaware.Block(blocks[5].Header().Anchor(), "").Proof(),
		"in the name of its successor": {Header: n.Header(tip, ""), Certificate: old.Certificate(n.Header(tip, ""), 0, chain.Precommit)},
		"of version 0":                 unaware.Commit(chaintest.InVersion(0, unaware.Header(tip, ""))).Proof(),
	} {
		if _, err := n.CertifyCommit(p); err == nil {
			t.Errorf("it certifies a block %s", name)
		}
	}
	testify := func(by *chaintest.Network) (word chain.Testimony) {
		for i, key := range by.Keys {
			word.Heads = append(word.Heads, by.SignHead(key, chain.Hash{7}, chain.Head{Signer: i, Height: tip.Height}))
		}
		return word
	}
	if n.VerifyLatest(end, chain.Hash{7}, testify(old)) == nil || n.VerifyLatest(end, chain.Hash{7}, testify(n)) != nil {
		t.Error("the wrong charter testifies for its last block")
	}
	if n.VerifyStatement(n.SignStatement(n.Keys[0], chain.Position{Height: tip.Height, Step: chain.Prevote}, chain.Hash{})) == nil {
		t.Error("a statement counts below its charter")
	}
	draft := *n.Header(tip, "")
	parent := n.Certificate(end.Header(), 1, chain.Precommit)
	seal := n.SignStatement(n.Keys[draft.Proposer], chain.Position{Height: draft.Height, Step: chain.Seal}, chain.SealDigest(&draft, parent))
	if _, err := n.VerifyProposal(draft.Proposer, seal, &draft, parent); err == nil || !strings.Contains(err.Error(), "first header of a charter") {
		t.Errorf("a charter's first seal may show a late commit, and so blame its parent's proposer: %v", err)
	}
	if draft.Heard = (chain.Set{0b01111}); n.ValidateHeader(tip, n.Extend(tip, draft)) == nil {
		t.Error("a charter's first header may leave a member unheard")
	}
}

func TestOnlyAnOrderTakesACharterBack(t *testing.T) {
	n := chaintest.New(4)
	kept := n.Block(n.Anchor(), "")
	_, void := n.Amend(kept.Header().Anchor(), chaintest.ReplaceAll("gone"))
	n.Obey(chain.Order{Era: 1, Height: 2})
	if n.NewestCharter() != void.Charter {
		t.Fatal("an order voids a charter whose block it keeps")
	}
	n.Obey(chain.Order{Era: 2, Height: 1})
	if _, err := n.Learn(void.Link()); n.NewestCharter().Number != 0 || !errors.Is(err, chain.ErrUnknownCharter) {
		t.Fatalf("the charter has come back: %v", err)
	}
	n.Era = 2
	_, next := n.Amend(kept.Header().Anchor(), chaintest.ReplaceAll("heir"))
	late := n.Copy()
	if _, err := late.Learn(next.Link()); err != nil {
		t.Fatal(err)
	}
	if late.Obey(chain.Order{Era: 2, Height: 1}); late.NewestCharter().ID != next.ID {
		t.Error("an order voids a charter of its own era")
	}
}

func FuzzChange(f *testing.F) {
	n := chaintest.New(2)
	draft := n.Propose(3)
	draft.Validators = append(draft.Validators, chaintest.Newcomer("new"))
	change := n.Approved(draft, n.Anchor())
	f.Add(change.Append(nil))
	f.Add((&chain.Change{Announces: true, Rotations: []chain.Rotation{n.SignRotation(n.Keys[0], change.Ready[0])}}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := chain.DecodeChange(data); err == nil {
			if !bytes.Equal(c.Append(nil), data) {
				t.Error("it has two encodings")
			}
			at, _ := occasion(n, 1)
			at.Era = c.Era
			_, _ = n.Judge(c, at) // It must not panic.
		}
	})
}
