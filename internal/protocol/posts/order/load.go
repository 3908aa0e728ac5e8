package order

import "github.com/barge-chain/barge/chain"

// Room in blocks' worth of weight.
const (
	// A namespace with a share has room of its own: its burst, and what the share earns in earnedBlocks.
	earnedBlocks = 8
	// Whatever else waits is excess. All accounts divide sharedBlocks of it equally, and none gets
	// more than OwnBlocks: it may be served at half the chain's rate, and clients wait 30 s.
	// For the same reason the shared room shrinks, to OwnBlocks at the least, as the rate is reserved.
	sharedBlocks, OwnBlocks = 16, 8
	// reservedChanges is the room of the registry's namespace, in blobs.
	reservedChanges = 2
)

// Leeway adds so many blocks to the room for excess.
type Leeway int

const (
	// Plain is for a node's own clients.
	Plain Leeway = iota
	// Modest is for those of them whose namespace has nothing waiting there, or would have no more than the average of the node's namespaces.
	Modest
	// Forwarded is for a post that a follower has taken on. It is the most, so that a flood is nearly always refused by its entry node.
	Forwarded
)

// Load counts the weight of waiting posts by account, and says who may add to them.
type Load struct {
	charter  *chain.Charter
	registry *chain.Registry
	weights  map[Account]int
	excess   map[Account]int // only of those that have some
	total    int             // of the excess
}

// NewLoad returns a Load of nothing.
func NewLoad(charter *chain.Charter, r *chain.Registry) *Load {
	return &Load{charter: charter, registry: r, weights: map[Account]int{}, excess: map[Account]int{}}
}

// Add counts some weight in.
func (l *Load) Add(a Account, weight int) {
	l.weights[a] += weight
	if excess := l.weights[a] - l.reserved(a); excess > 0 {
		l.total += excess - l.excess[a]
		l.excess[a] = excess
	}
}

// Weight returns how much an account has waiting.
func (l *Load) Weight(a Account) int { return l.weights[a] }

// Excess returns how much waits beyond its accounts' reserved room.
func (l *Load) Excess() int { return l.total }

func (l *Load) reserved(a Account) int {
	if a.IsDocument() {
		return reservedChanges * chain.MaxBlobSize
	}
	charter := l.charter
	if registration, _ := l.registry.Lookup(a.Namespace); registration.Share > 0 {
		return burstBlocks*charter.MaxBlockBytes() + Earned(charter, registration.Share, earnedBlocks*charter.BlockInterval.Duration)
	}
	return 0
}

// Beyond returns how much an account would have beyond its reserved room, with some weight more.
func (l *Load) Beyond(a Account, weight int) int { return l.weights[a] + weight - l.reserved(a) }

// Reserves reports whether more weight fits in an account's reserved room, which nobody else can take.
func (l *Load) Reserves(a Account, weight int) bool { return l.Beyond(a, weight) <= 0 }

// Fits reports whether an account may add some weight. Beyond its reserved room it may if the shared
// room would hold them, were no other account to have more of it than this one. An account with nothing waiting always may.
func (l *Load) Fits(a Account, weight int, leeway Leeway) bool {
	if l.weights[a] == 0 {
		return true
	}
	charter, mine := l.charter, l.Beyond(a, weight)
	levelled := mine
	for other, excess := range l.excess {
		if other != a {
			levelled += min(excess, mine)
		}
	}
	turn := TurnBytes(charter)
	own, extra := OwnBlocks*turn, int(leeway)*turn
	shared := int(float64(sharedBlocks*turn) * float64(charter.Rate()-l.registry.Reserved()) / float64(charter.Rate()))
	return mine <= own+extra && levelled <= max(shared, own)+extra
}
