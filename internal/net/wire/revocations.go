package wire

import "github.com/barge-chain/barge/chain"

// KindRevocations is handled beside the replica too.
const KindRevocations Kind = 62

// Revocations passes on a registry whose block an order has given up, for the sake of its revoked keys.
// It goes only to a peer whose [Greeting] says that it takes them.
type Revocations struct{ Registry *chain.Registry }

func (*Revocations) isMessage() {}
