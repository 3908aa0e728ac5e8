package nitro

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
)

// Scope binds a rollup's nodes to the chain, the namespace, the first height and the first batch of its contract. Only a URL that has it is ever told
// that a certificate is invalid, since a node with a wrong URL would otherwise skip every batch. The contract's scope() returns the same.
func Scope(g *chain.Genesis, ns chain.Namespace, firstHeight, firstBatch uint64) chain.Hash {
	return ScopeAfter(chain.Hash{}, g, ns, firstHeight, firstBatch)
}

// ScopeAfter also binds them to the scope of the rollup's earlier contract, unless that is zero.
func ScopeAfter(earlier chain.Hash, g *chain.Genesis, ns chain.Namespace, firstHeight, firstBatch uint64) chain.Hash {
	genesis, first := g.Hash(), binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, firstHeight), firstBatch)
	sum := chain.Sum(slices.Concat([]byte("barge/1/nitro\x00"), genesis[:], first, []byte(ns)))
	if !earlier.IsZero() {
		sum = chain.Sum(append(sum[:], earlier[:]...))
	}
	return chain.Hash(append(first, sum[:]...))
}

// scope is what one contract demands of the batches from its first on: attested certificates, from its first height on.
type scope struct{ firstHeight, firstBatch uint64 }

// scopes are those of all the contracts that a rollup has had, the oldest first.
type scopes []scope

func parseScopes(g *chain.Genesis, ns chain.Namespace, texts []string) (all scopes, _ error) {
	var earlier chain.Hash
	for _, text := range texts {
		hash, err := chain.ParseHash(text)
		s := scope{binary.BigEndian.Uint64(hash[:]), binary.BigEndian.Uint64(hash[8:])}
		isUnbound := hash == Scope(g, ns, s.firstHeight, s.firstBatch) // A contract of 1.0.0 names none before it.
		if err != nil || !isUnbound && hash != ScopeAfter(earlier, g, ns, s.firstHeight, s.firstBatch) {
			return nil, reply.Refuse(client.ErrInvalid, "That scope is not one of the chain %s and the namespace %s. Check the URL against the contract's scope(). "+
				"If the rollup has had other contracts, give the scope of each, the oldest first.", g.ChainID, ns)
		}
		if len(all) > 0 && s.firstBatch <= all[len(all)-1].firstBatch {
			return nil, reply.Refuse(client.ErrInvalid, "FIRST_BATCH must rise from each scope to the next, and %d follows %d.", s.firstBatch, all[len(all)-1].firstBatch)
		}
		all, earlier = append(all, s), hash
	}
	return all, nil
}

// of returns the one under which a batch was posted.
func (all scopes) of(batch uint64) (_ scope, found bool) {
	for _, s := range slices.Backward(all) {
		if batch >= s.firstBatch {
			return s, true
		}
	}
	return scope{}, false
}

// lowestHeight returns the lowest that any of them takes. There must be one.
func (all scopes) lowestHeight() uint64 {
	return slices.MinFunc(all, func(a, b scope) int { return cmp.Compare(a.firstHeight, b.firstHeight) }).firstHeight
}

// safeHeight returns the lowest that all of them take. A store is not told its batch's number, and so not which will judge it.
func (all scopes) safeHeight() (height uint64) {
	for _, s := range all {
		height = max(height, s.firstHeight)
	}
	return height
}
