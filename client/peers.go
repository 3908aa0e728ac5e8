package client

import (
	"context"

	"github.com/barge-chain/barge/chain"
)

// Liveness says whether a node can be reached.
type Liveness string

// What one node can know of another.
const (
	Up      Liveness = "up"
	Down    Liveness = "down"
	Unknown Liveness = "unknown" // to a node that has just started, or a follower that has no word from any validator
)

// Peers is the network as one node sees it. Nothing in it is signed.
type Peers struct {
	Name       string `json:"name" doc:"Of the node that answers"`
	ReportedBy string `json:"reported_by,omitempty" doc:"On a follower, the peer whose word it takes for the validators with which it has no session"`
	Validators []Peer `json:"validators" doc:"All of them, in the order of the charter"`
	Followers  []Peer `json:"followers" doc:"Those that have a session with this node, by name"`
}

// Peer is one node as another sees it. Its region, address, height and version are the last that it stated, and absent if the two have had no session.
type Peer struct {
	Name    string          `json:"name"`
	Key     chain.PublicKey `json:"key"`
	Power   uint64          `json:"power,omitempty" doc:"Of a validator"`
	State   Liveness        `json:"state" enum:"up,down,unknown"`
	Since   chain.Time      `json:"since" doc:"When this node first saw it in that state. No earlier than this node's start"`
	Session string          `json:"session" enum:"self,inbound,outbound,none" doc:"Inbound if the peer has dialed this node"`
	Region  string          `json:"region,omitempty"`
	Address string          `json:"address,omitempty" doc:"Where it listens for peers. Shown only to barge peers --home, or to programs on a test node's own machine"`
	Height  uint64          `json:"height,omitempty" doc:"Its last committed block"`
	Version string          `json:"version,omitempty"`
}

// Peers returns every validator and every session, as the node sees them.
func (n Node) Peers(ctx context.Context) (Peers, error) {
	return decode[Peers](n.get(ctx, "/v1/peers"))
}
