package voter

import (
	"cmp"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// mostFollowers bounds what Byzantine validators can make a wait keep. It is far more than any network's validators remember.
const mostFollowers = 1 << 14

// followers is the part of a wait that guards against a restore of every validator, when only followers have the later blocks.
//
// A follower has sessions with only a few validators, and with other ones after each start. So the answers pool both what the
// validators remember and whom they hear. An answer that names a follower as heard also has a commit as high as that follower's.
type followers struct {
	known   map[chain.PublicKey]follower
	heard   int
	excused bool // by the operator
}

type follower struct {
	name  string
	heard bool
}

// remember adds some, except the members of the lineup, which must answer anyway.
func (f *followers) remember(s *seat, list []wire.Follower) {
	for _, named := range list {
		named.Key = s.charter.LastKey(named.Key) // It may have become a validator since, and rotated.
		if _, isKnown := f.known[named.Key]; isKnown || len(f.known) == mostFollowers ||
			slices.ContainsFunc(s.charter.Lineup(), func(m chain.Member) bool { return m.Key == named.Key }) {
			continue
		}
		if f.known == nil {
			f.known = map[chain.PublicKey]follower{}
		}
		f.known[named.Key] = follower{name: named.Name}
	}
}

// hear takes the news that some nodes have shown their highest commits.
func (f *followers) hear(keys ...chain.PublicKey) {
	for _, key := range keys {
		if known, isKnown := f.known[key]; isKnown && !known.heard {
			f.known[key], f.heard = follower{known.name, true}, f.heard+1
		}
	}
}

// needed is [followers.short], unless the operator has excused them.
func (f *followers) needed() int {
	if f.excused {
		return 0
	}
	return f.short()
}

// short returns how many more must be heard, so that over half are.
func (f *followers) short() int {
	if len(f.known) == 0 {
		return 0
	}
	return max(0, len(f.known)/2+1-f.heard)
}

// Followers is those that a wait lacks. The zero value is none.
type Followers struct {
	Needed  int      // how many more must be heard
	Unheard []string // the names of those that could be, in order
}

func (f *followers) lacking() (lack Followers) {
	if lack.Needed = f.short(); lack.Needed == 0 {
		return lack
	}
	for key, known := range f.known {
		if !known.heard {
			lack.Unheard = append(lack.Unheard, cmp.Or(known.name, key.String()))
		}
	}
	slices.Sort(lack.Unheard)
	return lack
}
