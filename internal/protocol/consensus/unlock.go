package consensus

import "github.com/barge-chain/barge/chain"

// unlockingPolka returns the one that allows a prevote for another block than the locked one, and is zero for any other statement.
func (r rules) unlockingPolka(digest chain.Hash) chain.Polka {
	m := r.m
	if m.lock.Round == chain.NoRound || m.lock.Digest == digest {
		return chain.Polka{}
	}
	if p := m.current.proposal; p.Hash() == digest && p.Polka().Round() > m.lock.Round {
		return p.Polka()
	}
	polka, _ := m.find(func(p chain.Polka) bool { return p.Hash() == digest && p.Round() <= m.round })
	return polka
}
