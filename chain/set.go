package chain

import (
	"bytes"
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// Set is a set of validators, one bit for each index. The zero Set is empty.
// Its last byte is never zero, so equal sets have equal bytes.
type Set []byte

// Add puts a validator in the set.
func (s *Set) Add(validator int) {
	for len(*s) <= validator/8 {
		*s = append(*s, 0)
	}
	(*s)[validator/8] |= 1 << (validator % 8)
}

// Remove takes a validator out, if it is in.
func (s *Set) Remove(validator int) {
	if s.Has(validator) {
		(*s)[validator/8] &^= 1 << (validator % 8)
		*s = bytes.TrimRight(*s, "\x00")
	}
}

// Join puts all the members of another set in this one.
func (s *Set) Join(other Set) {
	for validator := range other.All() {
		s.Add(validator)
	}
}

// Has reports whether a validator is in the set.
func (s Set) Has(validator int) bool {
	return validator/8 < len(s) && s[validator/8]&(1<<(validator%8)) != 0
}

// Len returns the number of members.
func (s Set) Len() int {
	n := 0
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}

// All yields the members in increasing order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for validator := range 8 * len(s) {
			if s.Has(validator) && !yield(validator) {
				return
			}
		}
	}
}

// countBelow returns the number of members that are less than n.
func (s Set) countBelow(n int) int {
	if n/8 >= len(s) {
		return s.Len()
	}
	return s[:n/8].Len() + bits.OnesCount8(s[n/8]&(1<<(n%8)-1))
}

// isBelow reports whether all members are less than n, and the set has its shortest form.
func (s Set) isBelow(n int) bool {
	return len(s) == 0 || s[len(s)-1] != 0 && s.countBelow(n) == s.Len()
}

func (s Set) append(b []byte) []byte { return append(append(b, byte(len(s))), s...) }

func (r *reader) set() Set { return r.setWithin(MaxValidators / 8) }

func (r *reader) setWithin(size int) Set {
	s := append(Set(nil), r.bytes(int(r.uint8()))...)
	r.require(len(s) <= size && (len(s) == 0 || s[len(s)-1] != 0))
	return s
}

// Lineup returns the charter's validators, and after them those that its successor adds, if one is known.
// These are all who may have signed since the charter began. The caller must not change the list.
func (ch *Charter) Lineup() []Member {
	lineup := slices.Clip(ch.Validators)
	if next := ch.Successor(); next != nil {
		for _, v := range next.Validators {
			if ch.IndexOf(v.Key) < 0 && ch.IndexOfName(v.Name) < 0 {
				lineup = append(lineup, v)
			}
		}
	}
	return lineup
}

// Names returns the names of some members of [Charter.Lineup], in its order. It leaves out any that the chain does not have.
func (ch *Charter) Names(validators Set) (names []string) {
	for i, v := range ch.Lineup() {
		if validators.Has(i) {
			names = append(names, v.Name)
		}
	}
	return names
}

// Named is the inverse of [Charter.Names].
func (ch *Charter) Named(names ...string) (validators Set, err error) {
	lineup := ch.Lineup()
	for _, name := range names {
		i := slices.IndexFunc(lineup, func(v Member) bool { return v.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("no validator has the name %q", name)
		}
		validators.Add(i)
	}
	return validators, nil
}
