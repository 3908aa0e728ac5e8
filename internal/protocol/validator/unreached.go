package validator

import (
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
)

// unreached asks the operator about [forks.Guard.Unreached]. The answer is a [chain.Resume] that has the
// era in the place of a start's nonce. So it holds for every validator and every start, under that one order.
type unreached struct {
	env        *host.Env
	guard      *forks.Guard
	validators *peers.Validators
	word       *wire.Resume // once it has been given
}

// draft returns what the operator would have to sign, or nil. The others get the order's waiting time to connect.
func (u *unreached) draft() *chain.Resume {
	if u.guard.Unreached() == nil || u.guard.AwaitsOrder() {
		return nil
	}
	return &chain.Resume{Starts: []chain.Start{{Validator: u.env.Index, Nonce: uint64(u.guard.Era())}}}
}

func (u *unreached) reason() string {
	word := "run barge resume"
	if !u.guard.Uptake().IsSigned() {
		word += ", or without the operator's key install the order again, as barge order --in-force --others-stopped writes it"
	}
	return "the given-up blocks could go on under a later charter, since the order is not known to have reached " + strings.Join(u.guard.Unreached(), ",") +
		"; start them, or once every validator of a later charter has order.json or is stopped for good, " + word
}

// obey takes an order whose signature has been checked, and passes it on once if it is that word.
func (u *unreached) obey(order chain.Resume) {
	era := uint64(u.guard.Era())
	if u.word != nil || era == 0 || !slices.ContainsFunc(order.Starts, func(s chain.Start) bool { return s.Nonce == era }) {
		return
	}
	if names := u.guard.Unreached(); names != nil {
		u.env.Logger.Warn("the operator has ordered the era to begin without some validators of a later charter", "without", names)
	}
	u.guard.Uptake().Excuse()
	u.word = &wire.Resume{Order: order}
	u.validators.Broadcast(u.word)
}

func (u *unreached) connected(p *peers.Peer) {
	if u.word != nil {
		u.env.Send(u.word, p.Key)
	}
}
