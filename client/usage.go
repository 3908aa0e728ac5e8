package client

import (
	"context"

	"github.com/barge-chain/barge/chain"
)

// Commons stands for all unregistered names together, in a [Usage] and in metrics. It is not a valid name.
const Commons = "(commons)"

// Usage is what one node has counted for a namespace since it started. It cannot be verified.
type Usage struct {
	Name           string   `json:"name" doc:"A registered name, or (commons) for all others together"`
	Blobs          uint64   `json:"blobs" doc:"Committed, through any node"`
	Bytes          uint64   `json:"bytes" doc:"Of those blobs"`
	BlobsPerSecond float64  `json:"blobs_per_second" doc:"Over the chain's last minute"`
	ShareUsed      *float64 `json:"share_used,omitempty" doc:"The weight of those blobs, in full blobs a second, over the share: above 1 with spare slots, and absent if the share is 0"`

	Saved    uint64          `json:"saved" doc:"Posts that entered at this node and got a receipt"`
	WaitP50  float64         `json:"wait_p50_seconds" doc:"Of the last 256 of those"`
	WaitP99  float64         `json:"wait_p99_seconds"`
	Refusals map[Code]uint64 `json:"refusals" doc:"Posts that entered at this node and got no receipt, by the code of the answer"`
}

// NamespaceStatus is one name's entry in the registry, and its usage.
type NamespaceStatus struct {
	Name       chain.Namespace   `json:"name"`
	Registered bool              `json:"registered" doc:"If not, the share and the usage are those of the whole commons"`
	Ordered    bool              `json:"ordered,omitempty" doc:"Present if it takes only records"`
	Writers    []chain.PublicKey `json:"writers"`
	Share      chain.Rate        `json:"share" doc:"In blobs a second"`
	Usage      Usage             `json:"usage"`
}

// Namespace returns the status of one name at the node.
func (n Node) Namespace(ctx context.Context, ns chain.Namespace) (NamespaceStatus, error) {
	return decode[NamespaceStatus](n.get(ctx, "/v1/namespaces/"+string(ns)))
}

// Usage returns the usage of every namespace, as the first node to answer has counted it.
func (c *Client) Usage(ctx context.Context) ([]Usage, error) {
	return ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) ([]Usage, error) {
		described, err := n.Namespaces(ctx)
		return described.Usage, err
	})
}
