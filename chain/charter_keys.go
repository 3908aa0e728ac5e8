package chain

import "slices"

// A validator's network keys form a line: the one that it joined with, and each that a rotation has put in the place of the last.
// Only the last key of a line stands for the node, also after it has left. Lines do not go by name, since a proposal can give a name to another node.

func (ch *Charter) isRotation() bool { return ch.approved != ch }

// Approved returns the last charter, up to ch, that was no rotation. Every open proposal was made after its announcement.
func (ch *Charter) Approved() *Charter { return ch.approved }

// LastKey returns the network key that rotations have put in the place of one, or else that one.
func (ch *Charter) LastKey(key PublicKey) PublicKey {
	if _, wasMember := ch.former[key]; !wasMember || ch.IndexOf(key) >= 0 {
		return key
	}
	key = ch.previous.LastKey(key)
	if i := ch.previous.IndexOf(key); i >= 0 && ch.isRotation() {
		return ch.Validators[i].Key
	}
	return key
}

// HasRemoved reports whether a network key is that of a validator of an earlier charter, which ch lists by no key.
func (ch *Charter) HasRemoved(key PublicKey) bool {
	name, wasMember := ch.NameOf(key)
	return wasMember && ch.IndexOfName(name) < 0
}

// HasReplacedVoter reports whether a rotation up to ch has replaced a voting key, and no charter has had that key since.
func (ch *Charter) HasReplacedVoter(key PublicKey) bool {
	for ; ch.previous != nil && ch.IndexOfVoter(key) < 0; ch = ch.previous {
		if ch.previous.IndexOfVoter(key) >= 0 {
			return ch.isRotation()
		}
	}
	return false
}

// HasRetired reports whether a network key was replaced at least [CharterDelay] heights ago, for a node that is under ch.
// Until then its validator may need it, to fetch the last blocks before the change.
//
// This is for whom a node lets in. No block's validity depends on it.
func (ch *Charter) HasRetired(key PublicKey) bool {
	height := max(ch.history.reached.Load(), ch.From, CharterDelay)
	return ch.LastKey(key) != key && ch.NewestCharter().LastKey(key) != key && ch.CharterAt(height-CharterDelay).LastKey(key) != key
}

// LinesWith returns the lines that have a key, each with its oldest key first. There are several only if validators have shared the key.
func (ch *Charter) LinesWith(key PublicKey) (lines [][]PublicKey) {
	var open map[PublicKey]int // each line, by its last key
	for _, next := range ch.lineage() {
		continued := map[PublicKey]int{}
		for i, v := range next.Validators {
			old := v.Key
			if next.isRotation() {
				old = next.previous.Validators[i].Key
			}
			line, goesOn := open[old]
			if !goesOn {
				line, lines = len(lines), append(lines, nil)
			}
			if continued[v.Key] = line; !goesOn || old != v.Key {
				lines[line] = append(lines[line], v.Key)
			}
		}
		for last, line := range open { // A leaver may be added again.
			if _, isTaken := continued[last]; !isTaken && lines[line][len(lines[line])-1] == last {
				continued[last] = line
			}
		}
		open = continued
	}
	return slices.DeleteFunc(lines, func(line []PublicKey) bool { return !slices.Contains(line, key) })
}
