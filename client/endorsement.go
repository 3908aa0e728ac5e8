package client

import (
	"context"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/bls"
)

// Endorsements is what a node has of the validators' signatures on the operator's orders.
type Endorsements struct {
	Complete []Endorsement        `json:"complete"`
	Awaited  []AwaitedEndorsement `json:"awaited" doc:"The charters whose quorum has yet to endorse the last order"`
}

// Endorsement is a [chain.Endorsement] as a node sends it.
type Endorsement struct {
	Era       chain.Era     `json:"era" doc:"The order's number"`
	Order     chain.Hash    `json:"order" doc:"The SHA-256 of what the operator signs of that order"`
	Charter   uint64        `json:"charter" doc:"The number of the signers' charter, which the order may have voided"`
	CharterID chain.Hash    `json:"charter_id"`
	Signers   []int         `json:"signers" doc:"A quorum of that charter, in increasing order"`
	Signature bls.Signature `json:"signature" doc:"The sum of their BLS12-381 signatures, compressed"`
}

// AwaitedEndorsement names the members of a charter whose signatures on an order a node lacks.
type AwaitedEndorsement struct {
	Era     chain.Era `json:"era"`
	Charter uint64    `json:"charter"`
	Missing []string  `json:"missing"`
}

// NewEndorsement describes one.
func NewEndorsement(e chain.Endorsement) Endorsement {
	return Endorsement{e.Era, e.Order, e.Charter, e.CharterID, slices.Collect(e.Signers.All()), e.Signature}
}

// Claimed is the inverse of [NewEndorsement]. It verifies nothing: see [chain.Charter.VerifyEndorsement].
func (e Endorsement) Claimed() (chain.Endorsement, error) {
	signers, err := setOf(e.Signers)
	return chain.Endorsement{Era: e.Era, Order: e.Order, Charter: e.Charter, CharterID: e.CharterID, Signers: signers, Signature: e.Signature}, err
}

// Endorsements returns all that the node has. It answers at once, also before the order's era has a block.
func (n Node) Endorsements(ctx context.Context) (Endorsements, error) {
	return decode[Endorsements](n.get(ctx, "/v1/endorsements"))
}
