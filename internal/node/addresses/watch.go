package addresses

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/barge-chain/barge/chain"
)

// ErrTwin is wrapped by the error of a node whose key runs in an older process too.
var ErrTwin = errors.New("this node's key is already running elsewhere")

const (
	// proofLasts is how old a presence of ours may be when another process's signature on it comes back.
	// A peer that held such a signature back could otherwise stop us long after that process has gone.
	proofLasts = 30 * time.Second
	// headStart is what settles it between two processes that began together.
	headStart = time.Minute
)

// Watch finds out whether another process has this node's key, and helps its peers to.
//
// Two such processes take each other's place in their peers' sessions. A peer then shows each the last presence of the other,
// which it signs into its own. One that finds its own recent presence so signed, by a process that is older, stops.
// Ages only grow, and each compares the other's earlier age with its own present one, so they never both stop.
type Watch struct {
	genesis *chain.Genesis
	key     chain.PrivateKey
	nonce   uint64
	uptime  func() time.Duration
	bonus   time.Duration
	seen    chain.Run
	peers   map[chain.PublicKey]shown
}

// shown is a peer's last presence.
type shown struct {
	chain.Presence
	at  time.Duration   // by our uptime
	via chain.PublicKey // the peer itself, or the validator that has carried it
}

// NewWatch returns the Watch of a process. The nonce must be random, and not zero.
func NewWatch(g *chain.Genesis, key chain.PrivateKey, nonce uint64, uptime func() time.Duration) *Watch {
	return &Watch{genesis: g, key: key, nonce: nonce, uptime: uptime, peers: map[chain.PublicKey]shown{}}
}

func (w *Watch) run() chain.Run { return chain.Run{Nonce: w.nonce, Age: w.uptime() + w.bonus} }

// Presence returns this node's.
func (w *Watch) Presence(own chain.Address) chain.Presence {
	return w.genesis.SignPresence(w.key, chain.Presence{Address: own, Run: w.run(), Seen: w.seen})
}

// Relay takes a peer's own presence. If the one before it came from another process, it returns that to show the peer.
func (w *Watch) Relay(p chain.Presence) (other chain.Presence, found bool) {
	other, _, found = w.RelayVia(p.Address.Key, p)
	return other, found
}

// RelayVia is [Watch.Relay] for a presence that any peer has brought. It also says who brought the other.
func (w *Watch) RelayVia(via chain.PublicKey, p chain.Presence) (other chain.Presence, otherVia chain.PublicKey, found bool) {
	last, found := w.peers[p.Address.Key]
	w.peers[p.Address.Key] = shown{p, w.uptime(), via}
	return last.Presence, last.via, found && last.Run.Nonce != p.Run.Nonce
}

// Forget drops the presences that can no longer prove anything.
func (w *Watch) Forget() {
	maps.DeleteFunc(w.peers, func(_ chain.PublicKey, s shown) bool { return w.uptime()-s.at > proofLasts })
}

// Verdict is what a presence of a node's own key shows.
type Verdict int

// The verdicts.
const (
	Unproved Verdict = iota // It may be of an earlier run. Send the peer a new presence, in case it is not.
	Newer                   // Another process runs, and that is the one to stop. Send a new presence too.
	Older                   // Another process runs, and this one must stop.
	Forged
)

// Judge takes a presence of this node's own key that a peer has shown.
func (w *Watch) Judge(other chain.Presence) Verdict {
	own := w.run()
	if other.Address.Key != w.key.Public() || w.genesis.VerifyPresence(other) != nil {
		return Forged
	}
	if other.Run.Nonce == own.Nonce {
		return Unproved
	}
	w.seen = other.Run
	switch {
	case other.Seen.Nonce != own.Nonce || own.Age-other.Seen.Age > proofLasts:
		return Unproved
	case other.Run.Age > own.Age:
		return Older
	case own.Nonce > other.Run.Nonce && own.Age-other.Run.Age < proofLasts:
		w.bonus += headStart
	}
	return Newer
}

// TwinError explains why a node stops for a presence that was judged [Older].
func TwinError(other chain.Presence) error {
	return fmt.Errorf("%w, in a process that is older and advertises %s. Two copies of a validator can sign twice, so this one has stopped: "+
		"stop the other first if this is to replace it, or else give this node a key of its own", ErrTwin, other.Address.Address)
}
