package signer

import (
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Lock is the latest precommit for a block.
type Lock struct {
	At     chain.Position
	Digest chain.Hash   // zero in the entry that releases a lock
	Polka  *chain.Proof // nil in a bare lock, which was adopted from a precommit
}

// record is the state that the log's entries add up to.
type record struct {
	// own has our two latest heights, by their parity. The older one matters if its
	// commit was lost with our store and nobody else has it: it must then be decided again.
	own          [2]standing
	floor        uint64
	loss         Loss
	era          chain.Era // of the operator's last order; see [Signer.Enter]
	under        charterName
	Observations Observations
	Third        Third
	Vouched      Vouched

	replacesLog bool // the log's entries no longer add up to this, so the next write is a summary
}

func blankRecord(charter *chain.Charter) record {
	return record{under: nameOf(charter), Observations: Observations{memories: make([]Memory, len(charter.Validators))}}
}

// readRecord adds up the frames of a validator's log. It keeps what that remembers of so many others.
func readRecord(g *chain.Genesis, validator string, observations int, frames [][]byte) (record, error) {
	r := record{Observations: Observations{memories: make([]Memory, observations)}}
	entries, err := decodeFrames(frames)
	for _, e := range entries {
		r.apply(e)
	}
	// Nothing can be said of a charter that is not known yet, and nothing is signed until it is.
	last := r.at(r.Height()).last
	if signedUnder := g.CharterAt(last.Height); last.Step != 0 && r.under.isKnown(g) && signedUnder.Number <= r.under.number &&
		(signedUnder.VerifyStatement(last) != nil || signedUnder.Validators[last.Signer].Name != validator) {
		err = errors.New("the signing record belongs to another key or chain: put back this node's own, or move that one file away and keep the store")
	}
	return r, err
}

// Loss is what is known of the last time that the record was found to have forgotten something.
type Loss struct {
	Unbounded bool   // no floor is known to be high enough yet, so nothing is signed
	Recovered uint64 // the height through which the operator has chosen the peers' memory over a floor
}

// standing is how far we have come at one height.
type standing struct {
	height uint64
	last   chain.Statement
	round  []wire.Message // all that was signed in last's round
	lock   *Lock
	locked chain.Position // of the latest lock that it has held, even if that was released
}

// known returns the latest statement that says what was signed before it. A pass does not, since it is made for want of knowing.
func (s standing) known() chain.Statement {
	if s.last.Step != chain.Pass {
		return s.last
	}
	known := chain.Statement{Position: chain.Position{Height: s.height, Round: s.last.Round}}
	for _, m := range s.round {
		if signed := statementIn(m); signed.Step != chain.Pass {
			known = *signed
		}
	}
	return known
}

// at returns the standing at a height, which is empty if nothing is recorded of it.
func (r *record) at(height uint64) standing {
	if s := r.own[height%2]; s.height == height {
		return s
	}
	return standing{height: height}
}

// edit returns the standing at a height for a change. It replaces that of an older height, and never that of a later one.
func (r *record) edit(height uint64) *standing {
	if r.own[height%2].height > height {
		return &standing{}
	}
	r.own[height%2] = r.at(height)
	return &r.own[height%2]
}

// Height returns the highest height at which anything was signed.
func (r *record) Height() uint64 { return max(r.own[0].height, r.own[1].height) }

// entry is one change to the record. Exactly one field is set.
type entry struct {
	message  wire.Message // signed with our key
	lock     *Lock
	polka    *chain.Certificate // why the next vote is not for the locked block; it changes nothing
	floor    *uint64
	loss     *Loss
	era      *chain.Era
	under    *charterName
	observed *chain.Statement
	third    []wire.LossNotice
	vouched  *Vouched
}

// height returns the one whose standing an entry changes, or zero.
func (e entry) height() uint64 {
	switch {
	case e.message != nil:
		return statementIn(e.message).Height
	case e.lock != nil:
		return e.lock.At.Height
	}
	return 0
}

func (r *record) apply(e entry) {
	switch {
	case e.message != nil:
		signed := *statementIn(e.message)
		s := r.edit(signed.Height)
		if isLock(signed) && signed.Compare(s.locked) > 0 {
			s.locked = signed.Position
		}
		if signed.Round < s.last.Round { // A summary of the record would begin there.
			return
		}
		isRepeat := func(m wire.Message) bool { return statementIn(m).Position == signed.Position }
		if signed.Round > s.last.Round {
			s.round = nil
		} else if signed.Compare(s.last.Position) <= 0 && slices.ContainsFunc(s.round, isRepeat) {
			return
		}
		if s.round = append(s.round, e.message); signed.Compare(s.last.Position) > 0 { // What is adopted may come before a pass.
			s.last = signed
		}
	case e.lock != nil:
		s := r.edit(e.lock.At.Height)
		if s.lock = e.lock; e.lock.Digest.IsZero() {
			s.lock = nil
		}
		if e.lock.At.Compare(s.locked) > 0 {
			s.locked = e.lock.At
		}
	case e.floor != nil:
		r.floor = *e.floor
	case e.loss != nil:
		r.loss = *e.loss
	case e.era != nil:
		r.era = *e.era
	case e.under != nil:
		r.under = *e.under
	case e.third != nil:
		r.Third = Third{lossNotices: e.third}
	case e.vouched != nil:
		r.Vouched = Vouched{height: e.vouched.height, rows: e.vouched.rows}
	case e.polka != nil:
	case e.observed.Signer < len(r.Observations.memories):
		r.Observations.memories[e.observed.Signer].add(*e.observed)
	}
}

// summary returns entries that add up to the whole record.
func (r *record) summary() []entry {
	entries := []entry{{floor: &r.floor}, {loss: &r.loss}, {era: &r.era}}
	if r.under.number > 0 {
		entries = append(entries, entry{under: &r.under})
	}
	if r.Third.lossNotices != nil {
		entries = append(entries, entry{third: r.Third.lossNotices})
	}
	if r.Vouched.rows != nil {
		entries = append(entries, entry{vouched: &r.Vouched})
	}
	for _, s := range r.own {
		for _, m := range s.round {
			entries = append(entries, entry{message: m})
		}
		if s.locked.Step != 0 && (s.lock == nil || s.lock.At != s.locked) {
			entries = append(entries, entry{lock: &Lock{At: s.locked}})
		}
		if s.lock != nil {
			entries = append(entries, entry{lock: s.lock})
		}
	}
	for i := range r.Observations.memories {
		for _, statement := range r.Observations.Of(i).Statements() {
			entries = append(entries, entry{observed: &statement})
		}
	}
	return entries
}

// statementIn returns the one statement of a message that a Signer makes, or nil if it is no such message.
func statementIn(m wire.Message) *chain.Statement {
	switch m := m.(type) {
	case *wire.Open:
		return &m.Statement
	case *wire.Part:
		return &m.Statement
	case *wire.Seal:
		return &m.Statement
	case *wire.Votes:
		if len(m.Votes) == 1 {
			return &m.Votes[0]
		}
	}
	return nil
}

// lockOn returns the lock that precommitting in a polka's round takes.
func lockOn(polka chain.Proof) *Lock {
	at := polka.Certificate.Position
	at.Step = chain.Precommit
	return &Lock{at, polka.Certificate.Digest, &polka}
}
