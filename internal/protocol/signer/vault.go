package signer

import (
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// Vault has a node's voting keys and its signing record, for as long as the process runs.
type Vault interface {
	// Open returns the Signer of a charter's member, in the era of an order. Any earlier Signer is mute from then on.
	// If the key or the record is out of reach, so is this one. An error must stop the node.
	Open(charter *chain.Charter, member int, order chain.Order) (*Signer, Start, error)
	// Prove has the record marked as current from now on, since the wait of the start has ended at a height.
	Prove(height uint64) error
	// Enrol has the record of a node that is no validator marked as current, so that a restart is no reboot once it is one.
	// A quorum must have shown this process that the chain ends at the head.
	// After an [ErrMute] it must be tried again. Any other error must stop the node.
	Enrol(g *chain.Genesis, order chain.Order, head chain.Proof) error
	// SignReadiness signs its claim with the voting key and the BLS key that it names, which need not be in any charter yet.
	SignReadiness(*chain.Genesis, chain.Readiness) (chain.Readiness, error)
}

var errReopened = fmt.Errorf("%w: its record has been opened anew", ErrMute)

// Start is what the machine that has a record knows of its past.
type Start struct {
	Created bool // no earlier run has had a record there
	Proved  bool // it is the one that the machine last wrote
	PutBack bool // it is known not to be
	// Marked is the last position that was signed at each of two heights, unless the machine has been rebooted.
	Marked []chain.Position
	// Locked is the position of the latest lock that was held there, or zero.
	Locked chain.Position
	// Committed is that of the last commit that its node had, or zero.
	Committed chain.Position
	// LaterEra takes the place of those if the validator has run there under a later order than it has now.
	LaterEra chain.Era
	// UnusedUntil is the era that this start has taken the record into, if no run had signed with it, proved it or given it an order.
	UnusedUntil chain.Era
	// RestoredSince is the date of the note of a restore in a signer's own home, or zero.
	RestoredSince chain.Era
}

// Reaches reports whether the machine may have signed at a height or above, by its mark.
func (s Start) Reaches(height uint64) bool {
	return s.LaterEra > 0 || slices.ContainsFunc(s.Marked, func(at chain.Position) bool { return at.Height >= height })
}

// Keys finds the private key for a public one.
type Keys func(chain.PublicKey) (chain.PrivateKey, error)

// Keeper is a [Vault] in this process.
type Keeper struct {
	// NoteReadiness, unless it is nil, must succeed before one is signed.
	NoteReadiness func(chain.Readiness) error

	keys    Keys
	openLog func() (MarkedLog, [][]byte, error)

	mark   *mark    // nil until the log is open
	frames [][]byte // of the record, while no Signer has it
	signer *Signer
}

// NewKeeper returns a Keeper that opens its log when that is first needed.
func NewKeeper(keys Keys, openLog func() (MarkedLog, [][]byte, error)) *Keeper {
	return &Keeper{keys: keys, openLog: openLog}
}

// Keep returns the Keeper of an open log and some keys.
func Keep(log MarkedLog, frames [][]byte, keys ...chain.PrivateKey) *Keeper {
	return NewKeeper(func(public chain.PublicKey) (chain.PrivateKey, error) {
		if i := slices.IndexFunc(keys, func(key chain.PrivateKey) bool { return key.Public() == public }); i >= 0 {
			return keys[i], nil
		}
		return chain.PrivateKey{}, fmt.Errorf("it lacks the voting key %s", public)
	}, func() (MarkedLog, [][]byte, error) { return log, frames, nil })
}

// Open implements [Vault]. The caller has checked the order.
func (k *Keeper) Open(charter *chain.Charter, member int, order chain.Order) (_ *Signer, start Start, err error) {
	k.takeBack()
	key, err := k.keys(charter.Validators[member].VotingKey)
	if err != nil {
		return muted(charter, member, err), start, nil
	}
	isFirst := k.mark == nil
	if err := k.load(); err != nil {
		return nil, start, err
	}
	log := k.mark.log
	s, err := open(charter, member, &local{charter: charter, key: key, log: log, mark: k.mark}, k.frames)
	if err != nil {
		return nil, start, err
	}
	s.replacesLog = s.replacesLog || !isFirst // The last Signer may have left something unwritten.
	isUnused := s.era == 0 && s.Height() == 0 && s.Floor() == 0 && !log.Proved()
	if err := s.Enter(order.Era); err != nil {
		return nil, start, err
	}
	if s.mute != nil {
		s.record = blankRecord(charter)
		return s, start, nil
	}
	k.frames, k.signer = nil, s
	start = k.start()
	start.Created = isFirst && log.Created()
	if start.Created || isUnused {
		start.UnusedUntil = order.Era
	}
	return s, start, nil
}

// start returns what the mark says of the record that is open.
func (k *Keeper) start() Start {
	start := k.mark.found(k.signer.era)
	start.Proved, start.PutBack = k.mark.log.Proved(), k.mark.log.WasPutBack()
	return start
}

// takeBack takes the record from the Signer that has it, if any.
func (k *Keeper) takeBack() {
	if s := k.signer; s != nil {
		k.frames, k.signer, s.mute = [][]byte{encodeFrame(s.summary())}, nil, errReopened
	}
}

// load opens the log, unless that is open.
func (k *Keeper) load() error {
	if k.mark != nil {
		return nil
	}
	log, frames, err := k.openLog()
	if err == nil {
		k.mark, k.frames = readMark(log), frames
	}
	return err
}

// Prove implements [Vault].
func (k *Keeper) Prove(height uint64) error {
	if k.signer == nil {
		return nil
	}
	if err := k.nameCharter(); err != nil {
		return err
	}
	return k.mark.prove(&k.signer.record, height)
}

// nameCharter has the log name the charter before it is proved, since nothing has been proved for an earlier one.
func (k *Keeper) nameCharter() error {
	if s := k.signer; s.replacesLog && !s.Damaged() {
		return s.save()
	}
	return nil
}

// SignReadiness implements [Vault].
func (k *Keeper) SignReadiness(g *chain.Genesis, r chain.Readiness) (chain.Readiness, error) {
	if g.NewestCharter().HasReplacedVoter(r.Member.VotingKey) {
		return r, fmt.Errorf("a rotation has retired the voting key %s: have this validator proposed with its present contact.json", r.Member.VotingKey)
	}
	if k.NoteReadiness != nil {
		if err := k.NoteReadiness(r); err != nil {
			return r, err
		}
	}
	key, err := k.keys(r.Member.VotingKey)
	if err != nil {
		return r, err
	}
	if own := key.BLS().Public(); !r.Member.BLSKey.IsZero() && r.Member.BLSKey != own {
		return r, fmt.Errorf("the BLS key of its voting key is %s, and the charter has another", own)
	}
	return g.Countersign(key, r), nil
}
