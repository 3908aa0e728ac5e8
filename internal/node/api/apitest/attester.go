package apitest

import (
	"context"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/attest"
)

// attester signs whatever is asked for. The chain needs [chaintest.WithBLSKeys].
type attester struct{ network *Network }

func (attester) Held(uint64) (chain.Attestation, bool) { return chain.Attestation{}, false }

func (attester) Endorsed() attest.Endorsed { return attest.Endorsed{} }

func (a attester) Await(_ context.Context, height uint64) (chain.Attestation, error) {
	a.network.mu.Lock()
	defer a.network.mu.Unlock()
	block := a.network.blocks[height-1]
	members := chaintest.Network{Charter: a.network.CharterAt(height), Era: block.Certificate().Era}
	for _, v := range members.Validators {
		members.Keys = append(members.Keys, chaintest.Key(v.Name))
	}
	return members.Attest(block.Header()).Attestation(), nil
}
