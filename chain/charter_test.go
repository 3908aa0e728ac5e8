package chain

import (
	"testing"
	"time"
)

func oneValidator(t *testing.T, key PublicKey) *Genesis {
	g, err := NewGenesis(Params{
		ChainID: "test", Time: 1, Pace: Steady, BlockInterval: Duration{time.Second}, MaxBlobs: 6, Retention: Duration{2 * time.Hour},
		ClockBound: Duration{time.Second}, Operator: NewPrivateKey([32]byte{9}).Public(), Validators: []Validator{{Name: "v", Key: key, Power: 3}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func TestTheFirstCharterIsThatOfTheGenesis(t *testing.T) {
	key := NewPrivateKey([32]byte{1}).Public()
	g := oneValidator(t, key)
	ch := g.CharterAt(1)
	if ch.ID != g.Hash() || ch.MaxBlobs != g.MaxBlobs || ch.Retention != g.Retention || ch.Operator != g.Operator || ch.Rate() != g.Rate() ||
		len(ch.Validators) != 1 || ch.Validators[0] != (Member{Name: "v", Key: key, VotingKey: key, Power: 3}) {
		t.Errorf("it is %+v", ch)
	}
	h := ch.Extend(g.Anchor(), Header{Time: g.Time.Add(time.Second), Heard: Set{1}})
	if err := g.ValidateHeader(g.Anchor(), h); err != nil || h.Charter != (Succession{InForce: g.Hash()}) {
		t.Errorf("the first header names %+v: %v", h.Charter, err)
	}
	for _, other := range []Succession{{}, {InForce: Hash{1}}, {InForce: g.Hash(), Next: Hash{1}, Wait: 64}} {
		if h.Charter = other; g.ValidateHeader(g.Anchor(), h) == nil {
			t.Errorf("a header may name %+v", other)
		}
	}
}

func TestEachOfAMembersKeysCountsOnlyForItsOwnPurposes(t *testing.T) {
	network, voting := NewPrivateKey([32]byte{1}), NewPrivateKey([32]byte{2})
	ch := &Charter{Genesis: oneValidator(t, network.Public()), Validators: []Member{{Name: "v", Key: network.Public(), VotingKey: voting.Public(), Power: 1}}}
	if err := ch.indexMembers(); err != nil {
		t.Fatal(err)
	}
	for isVoting, key := range map[bool]PrivateKey{false: network, true: voting} {
		vote := ch.SignStatement(key, Position{Height: 1, Step: Prevote}, Hash{})
		if (vote.Signer == 0) != isVoting || (ch.IndexOf(key.Public()) == 0) == isVoting {
			t.Errorf("voting %t: it signs as %d, and is known as %d", isVoting, vote.Signer, ch.IndexOf(key.Public()))
		}
		if vote.Signer = 0; (ch.VerifyStatement(vote) == nil) != isVoting {
			t.Errorf("voting %t: its vote gives %v", isVoting, ch.VerifyStatement(vote))
		}
		if err := ch.VerifyByNetworkKey(0, "manifest", nil, ch.Sign(key, "manifest", nil)); (err == nil) == isVoting {
			t.Errorf("voting %t: its manifest gives %v", isVoting, err)
		}
	}
}
