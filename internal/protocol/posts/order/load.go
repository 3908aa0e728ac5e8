package order

import "github.com/barge-chain/barge/chain"

// Room in blocks' worth of blobs.
const (
	// A namespace with a share has room of its own: its burst, and what the share earns in earnedBlocks.
	earnedBlocks = 8
	// Whatever else waits is excess. All accounts divide sharedBlocks of it equally, and none gets
	// more than ownBlocks: it may be served at half the chain's rate, and clients wait 30 s.
	// For the same reason the shared room shrinks, to ownBlocks at the least, as the rate is reserved.
	sharedBlocks, ownBlocks = 16, 8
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

// Load counts waiting blobs by account, and says who may add to them.
type Load struct {
	charter  *chain.Charter
	registry *chain.Registry
	blobs    map[Account]int
	excess   map[Account]int // only of those that have some
	total    int             // of the excess
}

// NewLoad returns a Load of nothing.
func NewLoad(charter *chain.Charter, r *chain.Registry) *Load {
	return &Load{charter: charter, registry: r, blobs: map[Account]int{}, excess: map[Account]int{}}
}

// Add counts blobs in.
func (l *Load) Add(a Account, blobs int) {
	l.blobs[a] += blobs
	if excess := l.blobs[a] - l.reserved(a); excess > 0 {
		l.total += excess - l.excess[a]
		l.excess[a] = excess
	}
}

// Blobs returns how many blobs an account has waiting.
func (l *Load) Blobs(a Account) int { return l.blobs[a] }

// Excess returns how many blobs wait beyond their accounts' reserved room.
func (l *Load) Excess() int { return l.total }

func (l *Load) reserved(a Account) int {
	if a.IsDocument() {
		return reservedChanges
	}
	charter := l.charter
	if registration, _ := l.registry.Lookup(a.Namespace); registration.Share > 0 {
		return burstBlocks*charter.MaxBlobs + int(earnedBlocks*charter.BlockInterval.Duration/registration.Share.Period())
	}
	return 0
}

// Beyond returns how many blobs an account would have beyond its reserved room, with so many more.
func (l *Load) Beyond(a Account, blobs int) int { return l.blobs[a] + blobs - l.reserved(a) }

// Reserves reports whether more blobs fit in an account's reserved room, which nobody else can take.
func (l *Load) Reserves(a Account, blobs int) bool { return l.Beyond(a, blobs) <= 0 }

// Fits reports whether an account may add blobs. Beyond its reserved room it may if the shared
// room would hold them, were no other account to have more of it than this one. An account with nothing waiting always may.
func (l *Load) Fits(a Account, blobs int, leeway Leeway) bool {
	if l.blobs[a] == 0 {
		return true
	}
	charter, mine := l.charter, l.Beyond(a, blobs)
	levelled := mine
	for other, excess := range l.excess {
		if other != a {
			levelled += min(excess, mine)
		}
	}
	own, extra := ownBlocks*charter.MaxBlobs, int(leeway)*charter.MaxBlobs
	shared := int(int64(sharedBlocks*charter.MaxBlobs) * int64(charter.Rate()-l.registry.Reserved()) / int64(charter.Rate()))
	return mine <= own+extra && levelled <= max(shared, own)+extra
}
