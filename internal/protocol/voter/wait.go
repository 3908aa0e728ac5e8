package voter

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
)

// Start is what a validator knows of itself when it starts.
type Start struct {
	// Nonce must be fresh, so that no old answer or order counts.
	Nonce uint64
	// Proved says that the record is the one that this machine last wrote. After a reboot nothing shows that.
	Proved bool
	// PutBack says that this machine has had another record.
	PutBack bool
	// Marked is the last positions that were signed on this machine, unless that has been rebooted.
	Marked []chain.Position
	// Locked, Committed and LaterEra are from the same mark: see [signer.Start].
	Locked, Committed chain.Position
	LaterEra          chain.Era
	// Restored says that it has the note of a restore or of a lost record, and no order has been made since.
	Restored bool
	// FromBackup says that barge restore has written that note.
	FromBackup bool
	// Contacts are the nodes that it is set to dial.
	Contacts []wire.Contact
	// Followers are those that it had lately heard from, as far as its disk remembers.
	Followers []wire.Follower
	// Fresh says that the charter had not begun when this run did, so that no earlier run has signed under it.
	Fresh bool
	// Carried is the polka of the block that its order carries over from an earlier era, or zero.
	Carried chain.Polka
}

// wait holds back a validator whose start is not proved. Its whole machine may have been put back, and so may any
// number of others, so a quorum's answers are not enough. Until the wait ends it signs only opens and passes.
// The package's comment has the argument.
type wait struct {
	nonce    uint64    // of the start; zero if nothing is awaited
	excused  chain.Set // by the operator
	traces   traces
	vouchers []voucher
	// If no vouchers end the wait, all validators may have been put back. Most followers must then have been heard too.
	followers followers
	witnesses witnesses

	// A validator that is a quorum by itself needs nobody's answer, and its backup cannot name those who have joined since.
	// So only the operator lets it go on. If nothing shows that it has run before, it is enough to hear its contacts.
	isAlone  bool
	contacts []wire.Contact // that are no validators, and that it has yet to hear

	// To hear everybody once is not enough. Between two answers a block may pass from a validator that is
	// then put back to one that has already answered. So all must answer again, each from the run that it was first heard in.
	runs         map[int]run
	sweep, swept uint64    // the number of the questions since the last new run, and that of the last that were sent at once
	steady       chain.Set // who has answered one of those
}

// run is the start from which a validator last answered.
type run struct {
	nonce       uint64
	restless    int  // for how many more answers it is blamed for having changed
	knowsOfMore bool // by its latest answer; see [wire.KnowsOfMore]
}

// restlessAnswers is how long a validator that has changed its run is blamed. It matters only to whom the status names.
const restlessAnswers = 2

// voucher is a validator that has answered as a proved one.
type voucher struct {
	validator     int
	first, latest wire.Reach // from its answers: it had not prevoted after the first, and will not precommit before the latest
}

func newWait(start Start, s *seat) wait {
	if start.Proved || start.Fresh {
		return wait{}
	}
	u := wait{nonce: max(start.Nonce, 1), runs: map[int]run{}, traces: tracesOf(start, s.signer)}
	u.followers.remember(s, start.Followers)
	include(&u.witnesses.restored, s.signer.Self(), start.Restored)
	if s.charter.IsQuorum(s.charter.Validators[s.signer.Self()].Power) {
		u.isAlone = start.PutBack || start.Restored || s.signer.Height() > 0 || s.current.Height() > max(s.charter.From, 1)
		u.contacts = slices.DeleteFunc(slices.Clone(start.Contacts), func(c wire.Contact) bool { return s.charter.IndexOf(c.Key) >= 0 })
	}
	return u
}

func (u *wait) isOn() bool { return u.nonce != 0 }

// excuse takes the operator's word to go on without some validators, and without a lock that nobody else shows.
// It reports whether that is news.
func (u *wait) excuse(validators chain.Set) bool {
	excused, isFirst := u.excused.Len(), !u.traces.excused
	u.excused.Join(validators)
	u.traces.excused, u.isAlone, u.contacts = true, false, nil
	return isFirst || u.excused.Len() > excused
}

func (u *wait) hear(s *seat, from int, answer *wire.RecoveryResponse) {
	if !u.isOn() {
		return
	}
	u.followers.remember(s, answer.Followers)
	u.followers.hear(answer.Heard...)
	u.witnesses.hear(from, answer)
	knowsOfMore := answer.Sweep == wire.KnowsOfMore
	switch last, heard := u.runs[from]; {
	case u.excused.Has(from):
	case !heard:
		u.runs[from], u.sweep, u.steady = run{answer.Run, 0, knowsOfMore}, u.sweep+1, nil
	case last.nonce != answer.Run:
		u.runs[from], u.sweep, u.steady = run{answer.Run, restlessAnswers, knowsOfMore}, u.sweep+1, nil
	default:
		if u.runs[from] = (run{last.nonce, max(0, last.restless-1), knowsOfMore}); answer.Sweep == u.sweep {
			u.steady.Add(from)
		} else if knowsOfMore {
			u.steady.Remove(from)
		}
	}
	if answer.Proved == nil {
		return
	}
	reach := *answer.Proved
	if i := slices.IndexFunc(u.vouchers, func(v voucher) bool { return v.validator == from }); i >= 0 {
		u.vouchers[i].latest = reach
	} else {
		u.vouchers = append(u.vouchers, voucher{from, reach, reach})
	}
}

// unheard returns those that have not answered at all and are not excused, or nil.
func (u *wait) unheard(s *seat) chain.Set {
	var heard chain.Set
	heard.Add(s.signer.Self())
	for validator := range u.runs {
		heard.Add(validator)
	}
	return everybodyBut(s.charter.Lineup(), heard, u.excused)
}

// knowing returns those whose answers do not count because they know of more than they can show, and that are not excused.
func (u *wait) knowing() (validators chain.Set) {
	for validator, r := range u.runs {
		if r.knowsOfMore && !u.excused.Has(validator) {
			validators.Add(validator)
		}
	}
	return validators
}

// missing returns the others that hold the wait up. One that keeps changing its run, as a key in two places does, leaves nobody steady.
func (u *wait) missing(s *seat) chain.Set {
	missing := u.unheard(s)
	for validator, r := range u.runs {
		if r.restless > 0 && !u.excused.Has(validator) {
			missing.Add(validator)
		}
	}
	if missing == nil {
		for validator := range u.unsteady(s).All() {
			if !u.runs[validator].knowsOfMore {
				missing.Add(validator)
			}
		}
	}
	return missing
}

// unsteady returns those that have not answered since the last new run and are not excused, or nil.
func (u *wait) unsteady(s *seat) chain.Set {
	steady := slices.Clone(u.steady)
	steady.Add(s.signer.Self())
	return everybodyBut(s.charter.Lineup(), steady, u.excused)
}

// areThird reports whether the vouchers that meet a condition share a member with every quorum.
func (u *wait) areThird(s *seat, meets func(voucher) bool) bool {
	var power uint64
	for _, v := range u.vouchers {
		if meets(v) {
			power += s.charter.Validators[v.validator].Power
		}
	}
	return s.charter.IncludesHonest(power)
}

// mayPass reports whether the validator takes part in the rounds, so that the vouchers can finish theirs.
func (u *wait) mayPass(s *seat) bool {
	return !u.isOn() || u.areThird(s, func(voucher) bool { return true })
}

// firstNewRound returns a round of the current height in which no earlier run of ours has precommitted
// a block, nor in a later one, and before which the vouchers can no longer lock without having told us.
//
// One answer of each is not enough. A voucher could show no lock and then take one, which with
// our forgotten precommit decides a block. So each must have finished the round of its first answer.
func (u *wait) firstNewRound(s *seat) (round int, found bool) {
	height := s.current.Height()
	if u.areThird(s, func(v voucher) bool { return v.first.Height < height }) {
		return 0, true
	}
	for _, candidate := range u.vouchers {
		round = candidate.latest.Round
		if u.areThird(s, func(v voucher) bool {
			return v.first.Height < height || v.first.Height == height && v.latest.Height == height && v.first.Round < round && round <= v.latest.Round
		}) {
			return round, true
		}
	}
	return 0, false
}

// lack returns what the validator's own traces hold it back for. An echo shows that the chain is no further on.
func (h *handshake) lack(s *seat) Lack {
	if !h.wait.isOn() || h.echoed {
		return Lack{}
	}
	return h.wait.traces.lack(s, h.tip)
}

// lacksAnswers reports whether the wait is on, and what has been heard does not allow it to end.
func (h *handshake) lacksAnswers(s *seat) bool {
	u := &h.wait
	switch {
	case !u.isOn() || h.echoed:
		return false
	case h.lack(s) != Lack{} || u.isAlone || len(u.contacts) > 0:
		return true
	case u.hasHeardAll(s, h) && !s.backup.needsVouchers(s, h):
		return false
	}
	_, found := u.firstNewRound(s)
	return !found
}

// hasHeardAll reports whether nothing is left that another node's answer or the operator's word could add to the wait.
func (u *wait) hasHeardAll(s *seat, h *handshake) bool {
	return h.lack(s) == Lack{} && !u.isAlone && len(u.contacts) == 0 && u.unsteady(s) == nil && u.followers.needed() == 0 && u.lackOfWitnesses(s, h) == nil
}

// repeatedQuestion returns what a wait asks a validator. One that has answered before need not send the same certificates again.
func (h *handshake) repeatedQuestion(s *seat, validator int) *wire.RecoveryRequest {
	question := &wire.RecoveryRequest{Nonce: h.nonce, Echo: true, Start: h.wait.nonce, Sweep: h.wait.sweep, LacksWitnesses: h.wait.unwitnessed(s, h) != nil}
	if _, isHeard := h.wait.runs[validator]; isHeard || h.fence.told.Has(validator) {
		question.Lacks = &wire.Reach{Height: h.tip + 1}
		if shown := s.current.Reports().Distinct(); len(shown) > 0 && s.current.Height() == h.tip+1 {
			question.Lacks.Round = min(shown[0].Round()+1, chain.MaxRound)
		}
	}
	return question
}

// shorten leaves out of an answer the certificates that the asker has no need of.
func shorten(answer *wire.RecoveryResponse, lacks wire.Reach) {
	if answer.Tip != nil && answer.Tip.Header.Height < lacks.Height {
		answer.Tip = nil
	}
	if p := answer.Polka; p != nil && (p.Header.Height < lacks.Height || p.Header.Height == lacks.Height && p.Certificate.Round < lacks.Round) {
		answer.Polka = nil
	}
}

// endWait ends the wait once the answers allow it and the validator has all the blocks that they show, and reports whether it has.
//
// If a block was decided with a precommit that we have forgotten, every polka since is for that block. So we lock on the latest.
func (v *Voter) endWait(w World) (bool, error) {
	h, s := &v.handshake, &v.seat
	if u := &h.wait; u.swept != u.sweep && h.purpose == settled && u.unheard(s) == nil && h.lacksAnswers(s) {
		u.swept = u.sweep
		s.emit(AskAgain{})
	}
	if !h.wait.isOn() || h.purpose != settled || h.isLost(s) || h.lacksAnswers(s) || !w.IsCurrent() || h.tip >= s.current.Height() || len(v.early) > 0 {
		return false, nil
	}
	if s.backup.awaitsRecovery(s, h) { // The floor would refuse the pass below, and a recovery would then sign in those rounds.
		return false, nil
	}
	var polkas []chain.Polka
	for _, m := range []*consensus.Machine{v.current, v.next} {
		if shown := m.Reports().Distinct(); len(shown) > 0 && m.Height()+1 >= s.signer.Height() {
			polkas = append(polkas, shown[0])
		}
	}
	if changed, err := s.signer.Recovery().LockOnLater(polkas); err != nil {
		return false, err
	} else if changed {
		s.current.Stop()
	}
	// The pass keeps us out of the rounds in which the vouchers say that we may have signed, also after a restart.
	round, _ := h.wait.firstNewRound(s)
	if last := (chain.Position{Height: s.current.Height(), Round: round - 1, Step: chain.Pass}); round > 0 && roundReached(s.signer.Last(last.Height)) < round && s.signer.Allows(last) {
		s.current.Stop()
		if err := v.publish(s.signer.Vote(last, chain.Hash{})); err != nil {
			return false, err
		}
	}
	h.wait = wait{}
	h.marked.last = slices.DeleteFunc(h.marked.last, func(at chain.Position) bool { return at.Height > s.current.Height()+1 }) // The operator has given those up.
	// At a charter's last height, its members cannot say how far the next have come. The next replica must then wait too.
	if h.echoed || s.charter.CharterAt(s.current.Height()+1) == s.charter {
		s.emit(Proved{})
	} else {
		s.emit(WaitEnded{})
	}
	return true, nil
}

// vouch returns what [wire.RecoveryResponse.Proved] says, given the highest commit that is known.
// A validator that sits out vouches too, since its own wait has given it the locks that it may have lost.
func (h *handshake) vouch(s *seat, highest uint64) *wire.Reach {
	at, lock := wire.Reach{Height: highest + 1}, s.signer.Lock(highest+1)
	if h.wait.isOn() || h.isLost(s) || s.signer.Loss().Unbounded || s.signer.Height() > at.Height || s.signer.Floor() > at.Height+1 || lock != nil && lock.Polka == nil {
		return nil
	}
	at.Round = roundReached(s.signer.Last(at.Height))
	if s.signer.Floor() >= at.Height && s.current.Height() == at.Height {
		at.Round = max(at.Round, s.current.Round())
	}
	return &at
}

// latestPolka returns that of the record's latest lock, also if the store is behind it, or nil.
func latestPolka(s *seat) *chain.Proof {
	for height := s.signer.Height(); height >= s.current.Height() && height+1 >= s.signer.Height(); height-- {
		if lock := s.signer.Lock(height); lock != nil && lock.Polka != nil {
			return lock.Polka
		}
	}
	return nil
}

// IsProved reports whether the start was proved, or its wait has ended.
func (v *Handshake) IsProved() bool { return !v.handshake.wait.isOn() }

// Waiting describes a validator whose start is not proved, and that only more answers or the operator can help.
type Waiting struct {
	Nonce   uint64    // of the start
	Missing chain.Set // whose answers it lacks, by their places in [chain.Charter.Lineup]
	Knowing chain.Set // who has answered that the chain went further than anybody shows
	Lacks   Lack

	Followers   Followers
	Unwitnessed *Unwitnessed

	IsAlone  bool           // It is a quorum by itself, and has run before.
	Contacts []wire.Contact // that such a validator has yet to hear, even at its first run
}

// Waiting returns what a validator waits for, or nil. One that lacks even a quorum's answers, or is catching up, cannot tell yet.
func (v *Handshake) Waiting() *Waiting {
	h, height := &v.handshake, v.current.Height()
	if !h.confirmed(&v.seat) || h.tip >= height || !h.lacksAnswers(&v.seat) || h.wait.hasHeardAll(&v.seat, h) {
		return nil
	}
	u := &h.wait
	w := &Waiting{Nonce: u.nonce, Missing: u.missing(&v.seat), Knowing: u.knowing(), Lacks: h.lack(&v.seat), Unwitnessed: u.unwitnessed(&v.seat, h), IsAlone: u.isAlone, Contacts: u.contacts}
	if w.Unwitnessed != nil || u.followers.needed() > 0 {
		w.Followers = u.followers.lacking()
	}
	return w
}

// NoteContact takes the news that a node has shown its highest commit.
func (v *Handshake) NoteContact(key chain.PublicKey) {
	u := &v.handshake.wait
	u.followers.hear(key)
	u.contacts = slices.DeleteFunc(u.contacts, func(c wire.Contact) bool { return c.Key == key })
}

// Resume takes an order that the operator has signed, and reports whether it changes anything for this start.
func (v *Handshake) Resume(order chain.Resume) bool {
	u := &v.handshake.wait
	if !u.isOn() || !order.Names(chain.Start{Validator: v.signer.Self(), Nonce: u.nonce}) || v.handshake.wait.unwitnessed(&v.seat, &v.handshake) != nil {
		return false
	}
	isFirst := !u.followers.excused
	u.followers.excused = true // A recovery does not do that, since validators that were all restored ask for one at once.
	return u.excuse(order.Without) || isFirst
}
