package stream_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/pending/stream"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

var (
	net   = chaintest.New(4)
	order = proposers.Order{0, 1, 2, 3}
)

func sign(round int, step chain.Step, index int, digest chain.Hash) chain.Statement {
	return net.SignStatement(net.Keys[order.Proposer(round)], chain.Position{Height: 1, Round: round, Step: step, Index: index}, digest)
}

func part(round, index int) *wire.Part {
	ref := chaintest.Row("a", chaintest.Blob([]byte{byte(index)})).Ref()
	return &wire.Part{Statement: sign(round, chain.Part, index, ref.Hash()), Row: ref}
}

func TestNobodyCanStripOrSwapTheSignedPostsOfARow(t *testing.T) {
	blobs := []chain.Blob{chaintest.Blob([]byte("frame")), chaintest.Blob([]byte("other"))}
	refs := chaintest.Row("a", blobs...).Refs()
	post, older := net.Post(time.Second, refs...).Signed(), net.Post(0, refs...).Signed()
	header := func(posts ...chain.SignedPost) *chain.Header {
		draft := *net.Header(net.Anchor(), "a")
		draft.SetRows([]*chain.Row{chain.NewRow(refs, blobs, posts)}, nil)
		return net.Extend(net.Anchor(), draft)
	}
	h := header(post)
	seal := net.SignStatement(net.Keys[h.Proposer], chain.Position{Height: 1, Step: chain.Seal}, chain.SealDigest(h, nil))
	for i, posts := range [][]chain.SignedPost{{post}, nil, {older}, {post, older}} {
		if _, err := net.VerifyProposal(h.Proposer, seal, header(posts...), nil); (err == nil) != (i == 0) {
			t.Errorf("with the posts %+v: %v", posts, err)
		}
	}
}

func TestPartsNameNoMoreThanABlockCanHave(t *testing.T) {
	var b stream.Buffer
	for index := range net.MaxRows() {
		ref := chain.RowRef{Root: chain.Hash{byte(index)}, Blobs: 1, Size: net.MaxRowSize()}
		add(t, &b, &wire.Part{Statement: sign(0, chain.Part, index, ref.Hash()), Row: ref})
	}
	if size, _ := chain.SizeOfRows(b.Current().Rows()); size == 0 || size > net.MaxTurnSize() {
		t.Errorf("they name %d bytes", size)
	}
}

func TestPartsKeepTheirOrderAndRoundsTheirWindow(t *testing.T) {
	var b stream.Buffer
	for round := range 1000 {
		for _, index := range []int{2, 0, 2, 1} {
			verified, err := stream.Verify(net.Charter, order, part(round, index))
			if err != nil {
				t.Fatal(err)
			}
			b.Add(verified)
		}
	}
	for index, held := range b.Current().Parts {
		if held.Row != part(0, index).Row {
			t.Errorf("part %d is out of place", index)
		}
	}
	if b.Len() != 3 || len(b.Current().Rows()) != 3 {
		t.Errorf("%d streams, and %d parts in the current one", b.Len(), len(b.Current().Rows()))
	}
	if b.MoveTo(10); b.Len() != 0 {
		t.Errorf("%d streams outlived their rounds", b.Len())
	}
}

func TestAFreshSealMayComeWithItsParentsCommitAndNoOther(t *testing.T) {
	parent := net.Header(net.Anchor(), "a")
	child, late := net.Header(parent.Anchor(), "a"), net.Certificate(parent, 2, chain.Precommit)
	seal := func(signed, attached *chain.Certificate) *wire.Seal {
		s := net.SignStatement(net.Keys[child.Proposer], chain.Position{Height: 2, Step: chain.Seal}, chain.SealDigest(child, signed))
		return (&wire.Seal{Statement: s, Header: child}).Attach(attached)
	}
	forged, short := net.Certificate(parent, 2, chain.Precommit), &chain.Certificate{Position: late.Position, Digest: late.Digest}
	forged.Signatures[1][0]++
	other, opens := net.Certificate(net.Header(net.Anchor(), "b", chaintest.Blob([]byte("b"))), 2, chain.Precommit), net.Certificate(parent, 2, chain.Open)
	for name, m := range map[string]*wire.Seal{
		"stripped": seal(late, nil), "added": seal(nil, late), "swapped": seal(late, net.Certificate(parent, 0, chain.Precommit)),
		"forged": seal(forged, forged), "no quorum": seal(short, short), "another block's": seal(other, other), "no commit": seal(opens, opens),
	} {
		if _, err := stream.Verify(net.Charter, proposers.Order{child.Proposer}, m); err == nil {
			t.Errorf("%s: it was taken", name)
		}
	}
	if _, err := stream.Verify(net.Charter, proposers.Order{child.Proposer}, seal(late, late)); err != nil {
		t.Error(err)
	}
}

func TestAStatementMustCoverItsMessage(t *testing.T) {
	h := net.Header(net.Anchor(), "a")
	seal := func(round int, polka *chain.Certificate) *wire.Seal {
		return &wire.Seal{Statement: sign(round, chain.Seal, 0, chain.SealDigest(h, polka)), Header: h, Polka: polka}
	}
	olderPolka, forgedPolka := seal(2, net.Certificate(h, 1, chain.Prevote)), net.Certificate(h, 0, chain.Prevote)
	olderPolka.Polka, forgedPolka.Signatures[0] = net.Certificate(h, 0, chain.Prevote), chain.Signature{}
	forged, outOfTurn, sealOutOfTurn := part(0, 0), part(0, 0), seal(1, net.Certificate(h, 0, chain.Prevote))
	forged.Statement.Signature[0]++
	outOfTurn.Statement = net.SignStatement(net.Keys[3], outOfTurn.Statement.Position, outOfTurn.Statement.Digest)
	sealOutOfTurn.Statement = net.SignStatement(net.Keys[3], sealOutOfTurn.Statement.Position, sealOutOfTurn.Statement.Digest)
	swapped := part(0, 0)
	swapped.Row = part(0, 1).Row
	for name, c := range map[string]struct {
		m  wire.Message
		ok bool
	}{
		"part":                    {part(0, 5), true},
		"part beyond a block":     {part(0, 6), false},
		"part with another's row": {swapped, false},
		"part as an open":         {&wire.Open{Statement: swapped.Statement}, false},
		"fresh seal":              {seal(0, nil), true},
		"old header with a polka": {seal(1, net.Certificate(h, 0, chain.Prevote)), true},
		"old header without":      {seal(1, nil), false},
		"polka of the same round": {seal(1, net.Certificate(h, 1, chain.Prevote)), false},
		"commit for a polka":      {seal(1, net.Certificate(h, 0, chain.Precommit)), false},
		"forged polka":            {seal(1, forgedPolka), false},
		"older polka swapped in":  {olderPolka, false},
		"forged part":             {forged, false},
		"part out of turn":        {outOfTurn, false},
		"seal out of turn":        {sealOutOfTurn, false},
	} {
		if _, err := stream.Verify(net.Charter, order, c.m); (err == nil) != c.ok {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func add(t *testing.T, b *stream.Buffer, m wire.Message) {
	verified, err := stream.Verify(net.Charter, order, m)
	if err != nil {
		t.Fatal(err)
	}
	b.Add(verified)
}

func TestAStreamGivesBackWhatHasArrivedInTheOrderOfSigning(t *testing.T) {
	h := net.Header(net.Anchor(), "a", chaintest.Blob([]byte("sealed")))
	signed := []wire.Message{
		&wire.Open{Statement: sign(0, chain.Open, 0, chain.Hash{})}, part(0, 1), &wire.Seal{Statement: sign(0, chain.Seal, 0, h.Hash()), Header: h},
	}
	var all stream.Buffer
	for _, m := range slices.Backward(signed) {
		var alone stream.Buffer
		add(t, &all, m)
		add(t, &alone, m)
		if (alone.Header(h.Hash()) == h) != (m == signed[2]) || alone.Header(chain.Hash{}) != nil || !alone.Current().Opened() {
			t.Errorf("a lone %T is no sign of life, or gives the wrong header", m)
		}
		for _, other := range signed {
			statement := wire.Statements(other)[0]
			if held := alone.Current().At(statement.Position); (held != nil) != (other == m) || held != nil && *held != statement {
				t.Errorf("with a lone %T it holds %v at %s", m, held, statement.Position)
			}
		}
	}
	if s := all.Current(); !slices.Equal(s.Messages(), signed) || s.Added() != 3 || !slices.Equal(s.Rows(), h.Rows) {
		t.Errorf("it holds %v, and names %v", s.Messages(), s.Refs())
	}
	if all.MoveTo(2); all.Header(h.Hash()) == nil {
		t.Error("the header was dropped after two rounds")
	}
}

// A message of a later height is kept after this check alone.
func TestAClaimMustBeOfAShapeThatCanBeKept(t *testing.T) {
	large := *net.Header(net.Anchor(), "a")
	small := large
	large.Rows = []chain.RowRef{{Blobs: net.MaxBlobs + 1}}
	for name, m := range map[string]*wire.Seal{
		"too many blobs":       {Statement: sign(0, chain.Seal, 0, large.Hash()), Header: &large},
		"a commit for a polka": {Statement: sign(1, chain.Seal, 0, small.Hash()), Header: &small, Polka: net.Certificate(&small, 0, chain.Precommit)},
	} {
		if _, err := stream.Claim(net.Charter, m); err == nil {
			t.Errorf("%s: it was taken", name)
		}
	}
}
