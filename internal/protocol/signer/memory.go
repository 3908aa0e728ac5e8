package signer

import "github.com/barge-chain/barge/chain"

// Memory is what must be remembered of a validator for it to rebuild a lost
// record: its latest statement and its latest precommit for a block, at each of
// its two latest heights. Two are enough, because it cannot get further than
// that ahead of a quorum. The zero Memory is empty.
type Memory struct {
	heights [2]remembered // by the height's parity
}

type remembered struct{ latest, lock chain.Statement }

func isLock(s chain.Statement) bool { return s.Step == chain.Precommit && !s.Digest.IsZero() }

// Wants reports whether adding a statement would change the Memory.
func (m *Memory) Wants(s chain.Statement) bool {
	r := &m.heights[s.Height%2]
	return s.Compare(r.latest.Position) > 0 || isLock(s) && s.Height == r.latest.Height && s.Compare(r.lock.Position) > 0
}

// Add takes a statement of the validator's.
func (m *Memory) Add(v chain.Verified) { m.add(v.Statement()) }

func (m *Memory) add(s chain.Statement) {
	if !m.Wants(s) {
		return
	}
	r := &m.heights[s.Height%2]
	if s.Height > r.latest.Height {
		*r = remembered{}
	}
	if s.Compare(r.latest.Position) > 0 {
		r.latest = s
	}
	if isLock(s) {
		r.lock = s
	}
}

// Latest returns the latest statement of all. Its Step is zero if there is none.
func (m *Memory) Latest() chain.Statement {
	if m.heights[0].latest.Height > m.heights[1].latest.Height {
		return m.heights[0].latest
	}
	return m.heights[1].latest
}

// Statements returns all that is remembered, at most wire.MaxRemembered statements.
func (m *Memory) Statements() (statements []chain.Statement) {
	for _, r := range m.heights {
		if r.lock.Step != 0 && r.lock != r.latest {
			statements = append(statements, r.lock)
		}
		if r.latest.Step != 0 {
			statements = append(statements, r.latest)
		}
	}
	return statements
}

// Observations is a [Memory] of each other validator.
type Observations struct {
	memories []Memory
	unsaved  chain.Set // whose has changed since it was last written
}

// Add remembers a statement. If it conflicts with that validator's latest, that one is returned as evidence.
func (w *Observations) Add(v chain.Verified) (conflict *chain.Statement) {
	statement := v.Statement()
	memory := w.Of(statement.Signer)
	if memory.Wants(statement) {
		memory.add(statement)
		w.unsaved.Add(statement.Signer)
	}
	if known := memory.Latest(); known.Conflicts(statement) {
		return &known
	}
	return nil
}

// Of returns what is remembered of a validator. The caller must not change it.
func (w *Observations) Of(validator int) *Memory { return &w.memories[validator] }

// Unsaved reports whether [Signer.SaveObserved] has anything to write.
func (w *Observations) Unsaved() bool { return len(w.unsaved) > 0 }

// takeUnsaved returns the entries that make the changes durable. Below the height at which we sign, we can show the commit instead.
func (w *Observations) takeUnsaved(height uint64) (entries []entry) {
	for validator := range w.unsaved.All() {
		memory := w.Of(validator)
		for _, statement := range memory.Statements() {
			if statement.Height >= height || statement == memory.Latest() {
				entries = append(entries, entry{observed: &statement})
			}
		}
	}
	w.unsaved = nil
	return entries
}
