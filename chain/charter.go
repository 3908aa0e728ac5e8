package chain

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/barge-chain/barge/chain/bls"
)

// Charter is what governs a run of heights: who votes, and within what limits. The genesis holds the first, and a block
// announces each later one: see [Change]. Code that takes part in the chain holds one charter. Code that verifies history holds the [Genesis],
// whose methods look up the charter of each height. A Charter must not be changed, and is safe for concurrent use.
type Charter struct {
	// Genesis has what is fixed for the chain's life. The fields below hide its first values.
	*Genesis

	// ID is how headers name the charter. That of the first is the hash of the genesis, and of any other the commitment of its announcement.
	ID         Hash
	Validators []Member
	MaxBlobs   int
	BlockBytes int // never zero
	Retention  Duration
	Operator   PublicKey
	// Number counts the charters before this one. From is its first height. Both are 0 in the first.
	Number, From uint64
	// Version is that of the protocol. Release names the first that knows it, if a charter has raised it.
	Version Version
	Release string

	link      Link
	previous  *Charter
	approved  *Charter             // the last that was no rotation, which may be this one
	rotatedAt uint64               // the height of the last announcement of rotations
	issuers   []PublicKey          // the operators whose tickets stand, the newest first
	former    map[PublicKey]string // the names of all earlier members, by network key

	shortestRetention time.Duration // of this one and all before it
	earlierWindow     time.Duration // the longest retry window of those before it

	validatorsHash Hash
	totalPower     uint64
	keys           []*ed25519.ExpandedPublicKey                 // the voting keys
	indexes        map[PublicKey]int                            // by network key
	voters         map[PublicKey]int                            // by voting key
	tickets        *memo[Ticket, struct{}]                      // the genuine ones
	authors        *memo[PublicKey, *ed25519.ExpandedPublicKey] // of posts
	roll           *roll
}

// Member is a validator under a charter. In the first, its one key of the genesis is both its network key and its voting key.
type Member struct {
	Name string
	// Key is the network key. It names the member, and signs its sessions, its posts and the shards that it deals.
	Key PublicKey
	// VotingKey signs statements, loss notices and heads.
	VotingKey PublicKey
	// BLSKey signs attestations. It is zero until the first rotation, if the genesis is from before those.
	BLSKey bls.PublicKey
	Power  uint64
}

// firstCharter checks the validators of a genesis. The result has no ID yet.
func (g *Genesis) firstCharter() (*Charter, error) {
	ch := &Charter{Genesis: g, MaxBlobs: g.MaxBlobs, BlockBytes: g.blockBytes(), Retention: g.Retention, Operator: g.Operator}
	ch.Version, ch.approved, ch.issuers = max(g.FirstVersion, unstatedVersion), ch, []PublicKey{g.Operator}
	ch.shortestRetention = g.Retention.Duration
	for _, v := range g.Validators {
		ch.Validators = append(ch.Validators, Member{Name: v.Name, Key: v.Key, VotingKey: v.Key, BLSKey: v.BLSKey, Power: v.Power})
	}
	return ch, ch.indexMembers()
}

// indexMembers checks the members, and sets the fields that follow from them.
func (ch *Charter) indexMembers() error {
	ch.tickets, ch.authors = &memo[Ticket, struct{}]{}, &memo[PublicKey, *ed25519.ExpandedPublicKey]{}
	ch.indexes, ch.voters = map[PublicKey]int{}, map[PublicKey]int{}
	ch.roll = new(roll)
	names, blsKeys := map[string]bool{}, map[bls.PublicKey]bool{}
	set := []byte("barge/1/validators\x00")
	for i, v := range ch.Validators {
		key, err := ch.expand(v.VotingKey)
		switch {
		case !isName(v.Name):
			return fmt.Errorf("validator name %q is not 1 to 32 characters of a-z, 0-9 and -", v.Name)
		case err != nil:
			return fmt.Errorf("the key of %s is not an Ed25519 key", v.Name)
		case names[v.Name] || ch.IndexOf(v.Key) >= 0 || ch.IndexOfVoter(v.VotingKey) >= 0 || blsKeys[v.BLSKey]:
			return fmt.Errorf("the name or the key of %s is listed twice", v.Name)
		case v.Power == 0 || v.Power > maxPower:
			return fmt.Errorf("the power of %s must be 1 to %d", v.Name, uint64(maxPower))
		}
		names[v.Name], ch.indexes[v.Key], ch.voters[v.VotingKey] = true, i, i
		ch.keys, blsKeys[v.BLSKey] = append(ch.keys, key), v.hasBLSKey()
		ch.totalPower += v.Power
		set = binary.BigEndian.AppendUint64(append(appendName(set, v.Name), v.Key[:]...), v.Power)
	}
	ch.validatorsHash = Sum(set)
	return nil
}

// expand shares the tables of a key with the charter before, since all charters stay in memory.
func (ch *Charter) expand(key PublicKey) (*ed25519.ExpandedPublicKey, error) {
	if old := ch.previous; old != nil && old.IndexOfVoter(key) >= 0 {
		return old.keys[old.IndexOfVoter(key)], nil
	}
	return ed25519.NewExpandedPublicKey(key[:])
}

// Issuers returns the operators' keys whose tickets stand, the newest first. The caller must not change them.
func (ch *Charter) Issuers() []PublicKey { return ch.issuers }

// IndexOfName returns the index of the validator that has a name, or -1.
func (ch *Charter) IndexOfName(name string) int {
	return slices.IndexFunc(ch.Validators, func(v Member) bool { return v.Name == name })
}

// NameOf returns the name of the validator that has a network key, or that had it under an earlier charter.
// One that has left needs no ticket to stay as a follower, until the registry revokes its key.
func (ch *Charter) NameOf(key PublicKey) (name string, known bool) {
	if i := ch.IndexOf(key); i >= 0 {
		return ch.Validators[i].Name, true
	}
	name, known = ch.former[key]
	return name, known
}

// IndexOf returns the index of the validator that has a network key, or -1.
func (ch *Charter) IndexOf(key PublicKey) int { return indexIn(ch.indexes, key) }

// IndexOfVoter returns the index of the validator that has a voting key, or -1.
func (ch *Charter) IndexOfVoter(key PublicKey) int { return indexIn(ch.voters, key) }

func indexIn(indexes map[PublicKey]int, key PublicKey) int {
	if i, ok := indexes[key]; ok {
		return i
	}
	return -1
}

// Power adds up the voting power of s. Indexes that name nobody count for nothing.
func (ch *Charter) Power(s Set) uint64 {
	var power uint64
	for i, v := range ch.Validators {
		if s.Has(i) {
			power += v.Power
		}
	}
	return power
}

// PowerShare returns a validator's part of the total power.
func (ch *Charter) PowerShare(validator int) float64 {
	return float64(ch.Validators[validator].Power) / float64(ch.totalPower)
}

// MaxFaultyPower returns the most power that the faulty validators may have.
func (ch *Charter) MaxFaultyPower() uint64 { return (ch.totalPower - 1) / 3 }

// IsQuorum reports whether power is more than two thirds of the total. That is
// 81 of 120 equal validators: two sets of 2f+1 = 79 could share only Byzantine nodes.
func (ch *Charter) IsQuorum(power uint64) bool { return 3*power > 2*ch.totalPower }

// IncludesHonest reports whether power is more than the faulty validators can
// have, which is less than a third of the total.
func (ch *Charter) IncludesHonest(power uint64) bool { return 3*power >= ch.totalPower }
