package audit

import (
	"cmp"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// slot has room for one digest.
type slot struct {
	signer int
	chain.Position
}

// signature is a distinct statement, linked to the others that claim its slot.
type signature struct {
	chain.Statement
	seen  moment // for the first time
	rival *signature
}

type arrival struct {
	at moment
	*signature
}

type recall struct {
	at   moment
	peer *node
}

// addSignature verifies nothing: only statements that conflict are worth the time.
func (c *Checker) addSignature(s chain.Statement, at moment) *signature {
	key := slot{s.Signer, s.Position}
	first := c.signatures[key]
	for known := first; known != nil; known = known.rival {
		if known.Statement == s {
			if at.before(known.seen) {
				known.seen = at
			}
			return known
		}
	}
	added := &signature{s, at, first}
	c.signatures[key] = added
	return added
}

func (j *judge) validator(index int) *node { return j.validatorAt(1, index) }

func (j *judge) validatorAt(height uint64, index int) *node {
	return j.node(j.genesis.CharterAt(height).Validators[index].Name)
}

// signing checks that no honest validator signed two digests for one position,
// and works out who counts among the f.
func (j *judge) signing() {
	var contested []*signature
	for key, s := range j.signatures {
		if key.signer < 0 || key.signer >= len(j.genesis.CharterAt(key.Height).Validators) || j.validatorAt(key.Height, key.signer).byzantine {
			continue
		}
		j.report.Verdicts[SingleSignature].Checked++
		if s.rival != nil {
			contested = append(contested, s)
		}
	}
	slices.SortFunc(contested, func(a, b *signature) int {
		return cmp.Or(a.Position.Compare(b.Position), cmp.Compare(a.Signer, b.Signer))
	})
	var faulty chain.Set
	for _, s := range contested {
		j.contest(s, &faulty)
	}
	for i, v := range j.genesis.Validators {
		if faulty.Has(i) {
			j.report.Charged = append(j.report.Charged, v.Name)
		} else if j.validator(i).byzantine {
			faulty.Add(i)
		}
	}
	j.report.TooManyFaulty = j.genesis.CharterAt(1).IncludesHonest(j.genesis.CharterAt(1).Power(faulty))
}

// contest judges the statements that claim one slot.
func (j *judge) contest(s *signature, charged *chain.Set) {
	var genuine []*signature
	for ; s != nil; s = s.rival {
		if j.genuine(s) {
			genuine = append(genuine, s)
		}
	}
	slices.SortStableFunc(genuine, func(a, b *signature) int { return a.seen.compare(b.seen) })
	for i := 1; i < len(genuine); i++ {
		first, second := genuine[i-1], genuine[i]
		switch {
		case first.Digest == second.Digest:
		case j.genesis.CharterAt(first.Height).Number == 0 && j.undetectable(first, second): // Under a later charter nothing is excused.
			j.report.UndetectableLosses++
			charged.Add(first.Signer)
		default:
			j.breach(SingleSignature, "%s signed both %s and %s at %s",
				j.validatorAt(first.Height, first.Signer).name, first.Digest, second.Digest, first.Position)
		}
	}
}

func (j *judge) genuine(s *signature) bool {
	return j.genesis.CharterAt(s.Statement.Height).VerifyStatement(s.Statement) == nil
}

// undetectable establishes the one excuse for signing twice: between the two
// signatures the validator lost its disk, and then a quorum answered its
// handshake in which no honest peer held the first.
func (j *judge) undetectable(first, second *signature) bool {
	starts := j.validator(first.Signer).startsIn(first.seen, second.seen)
	lost := slices.IndexFunc(starts, func(s start) bool { return s.disk != OwnDisk })
	if lost < 0 {
		return false
	}
	for i := lost; i < len(starts); i++ {
		run := span{starts[i].at, second.seen}
		if i+1 < len(starts) {
			run.ended = starts[i+1].at
		}
		if j.blindHandshake(first, run) {
			return true
		}
	}
	return false
}

// blindHandshake reports whether the first quorum to answer during one run of
// the signer had no trace of s.
func (j *judge) blindHandshake(s *signature, run span) bool {
	var quorum chain.Set
	quorum.Add(s.Signer)
	for _, r := range j.validator(s.Signer).recalls {
		index := slices.IndexFunc(j.genesis.Validators, func(v chain.Validator) bool { return v.Name == r.peer.name })
		if index < 0 || r.at.before(run.began) {
			continue
		}
		if j.genesis.CharterAt(1).IsQuorum(j.genesis.CharterAt(1).Power(quorum)) || run.ended.before(r.at) {
			break
		}
		if !r.peer.byzantine && j.remembers(index, s, span{run.began, r.at}) {
			return false
		}
		quorum.Add(index)
	}
	return j.genesis.CharterAt(1).IsQuorum(j.genesis.CharterAt(1).Power(quorum))
}

// remembers reports whether a peer held s, or a later statement by its signer,
// throughout asked. It must have arrived on the same disk, and if the peer has
// restarted since, before something that the peer made durable by signing.
func (j *judge) remembers(peer int, s *signature, asked span) bool {
	n := j.validator(peer)
	return slices.ContainsFunc(n.arrivals, func(a arrival) bool {
		if a.Signer != s.Signer || a.Position.Compare(s.Position) < 0 || asked.began.before(a.at) ||
			!n.sameDisk(a.at, asked.ended) || !j.genuine(a.signature) {
			return false
		}
		restarts := n.startsIn(a.at, asked.ended)
		return len(restarts) == 0 || j.signedDuring(peer, span{a.at, restarts[0].at})
	})
}

func (j *judge) signedDuring(signer int, during span) bool {
	for key, s := range j.signatures {
		if key.signer == signer && s.rival == nil && during.began.before(s.seen) && s.seen.before(during.ended) {
			return true
		}
	}
	return false
}
