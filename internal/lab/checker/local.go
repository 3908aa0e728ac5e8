package checker

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// local is a state of one honest validator between two moves.
type local struct {
	self     int8
	voter    *voter.Voter
	frames   [][]byte      // its signing log
	keeps    block         // its lock's block, if it has the blobs
	signed   signer.Memory // what it has really signed, whatever its disk says
	asked    int8          // handshakes begun since its last signature
	restored bool          // its whole machine has been put back
}

func (l *local) round() int8 { return int8(l.voter.Current().Round()) }

// localID numbers a local state. Zero stands for the liar, and for a validator that has died.
type localID int32

// disk is the signing log of whichever validator is moving.
type disk struct{ frames [][]byte }

func (d *disk) Append(frame []byte) error {
	d.frames = append(slices.Clip(d.frames), frame)
	return nil
}

func (d *disk) Rewrite(frame []byte) error {
	d.frames = [][]byte{frame}
	return nil
}

func (d *disk) Size() int64   { return 0 }
func (d *disk) Damaged() bool { return false }

// event is what happens to a validator besides the arrival of a batch. The first ones are the [consensus.Timer]s.
type event int8

const (
	nothing     = event(consensus.Timers) + iota
	giveUpEarly // the wait for the proposal ends before a quorum has opened, as it does when a session is lost
	handshake
	restart
	putBack
	wipe
	loseBlobs
)

func (e event) isTimer() bool { return e < nothing || e == giveUpEarly }

func (e event) String() string {
	if e < nothing {
		return fmt.Sprintf("its %s timer fires", consensus.Timer(e))
	}
	return [...]string{
		"", "gives up on the proposer", "ends its handshake", "restarts", "is put back from a backup",
		"loses its disk and is recovered", "loses the blobs of its lock and is recovered",
	}[e-nothing]
}

// move is what the real code did with a batch of messages and an event.
type move struct {
	batch []message
	event event

	to      localID // zero if the batch and the event had no effect
	said    []message
	notes   []string
	armed   [consensus.Timers]bool
	decided block
	fault   string // a promise that the validator broke
}

func (m *move) acts() bool { return m.to != 0 || m.decided != 0 || m.fault != "" }

type moveKey struct {
	from  localID
	event event
	batch string
}

// runner runs the real code, once for each local state, batch and event.
type runner struct {
	Config
	forge  *forge
	copier copier
	disk   *disk
	locals []*local
	ids    map[[sha256.Size]byte]localID
	moves  map[moveKey]*move
}

func newRunner(c Config) *runner {
	return &runner{
		Config: c, forge: newForge(c), copier: copier{}, disk: &disk{}, locals: []*local{nil},
		ids: map[[sha256.Size]byte]localID{}, moves: map[moveKey]*move{},
	}
}

// move gives a validator a batch and then an event, and runs it until it has signed once or has nothing to do.
func (r *runner) move(from localID, batch []message, e event) *move {
	if m := r.moves[moveKey{from, e, view(batch)}]; m != nil {
		return m
	}
	t := r.begin(from)
	t.batch, t.event = slices.Clone(batch), e
	switch e {
	case handshake:
		if t.shakeHands(); t.runner.Resumes {
			t.resume()
		}
		if t.runner.Recovers && t.restored && !t.done && t.voter.Handshake().Recover(t, t.runner.namedLost()) {
			t.changed = true
			t.shakeHands()
		}
	case restart:
		t.restart()
	case putBack:
		t.putBack()
	case wipe, loseBlobs:
		t.loseAndRecover()
	default:
		t.deliverAndWait()
	}
	if t.changed && t.fault == "" {
		if t.to = r.intern(t); t.to == from {
			t.to = 0
		}
	}
	r.moves[moveKey{from, e, view(t.batch)}] = t.move
	return t.move
}

func (r *runner) begin(from localID) *turn {
	t := &turn{runner: r, move: &move{}, local: *r.locals[from]}
	t.voter, r.disk.frames, t.held = copyWith(r.copier, t.voter), t.frames, 1<<t.keeps
	return t
}

// start returns the first move of a validator with an empty disk.
func (r *runner) start(self int8) *move {
	t := &turn{runner: r, move: &move{event: nothing}, local: local{self: self}}
	r.disk.frames = nil
	if r.Boundary {
		t.cross()
	} else {
		t.restart()
	}
	t.to = r.intern(t)
	return t.move
}

func (r *runner) openSigner(self int8) (*signer.Signer, error) {
	return signer.Open(r.forge.Charter, r.forge.Keys[self], r.disk, r.disk.frames)
}

// intern returns the number of the state in which a turn has left its validator.
func (r *runner) intern(t *turn) localID {
	l := t.local
	l.frames, l.keeps = r.disk.frames, 0
	if lock := l.voter.LockProof(); lock != nil && t.Holds(lock.Header) {
		l.keeps = r.forge.block(lock.Certificate.Digest)
	}
	parts := []any{l.voter, &l.signed, &l.restored}
	if r.Restarts {
		parts = append(parts, must(r.openSigner(l.self))) // The log counts for what a restart would make of it.
	}
	key := sha256.Sum256(forgetAndDescribe([]byte{byte(l.self), byte(l.keeps), byte(l.asked)}, reflect.ValueOf(&parts).Elem()))
	if r.ids[key] == 0 {
		// A validator counts its own statements as it signs them, so these alone are never forgotten.
		for _, m := range t.resend(l.voter, int(l.self)) {
			l.voter.Current().Add(must(r.forge.Authenticate(wire.Statements(m)[0])))
		}
		r.ids[key], r.locals = localID(len(r.locals)), append(r.locals, &l)
	}
	return r.ids[key]
}

// turn is one run of a validator. It plays the part of package validator, and is the Voter's World.
type turn struct {
	runner *runner
	*move
	local
	held, fetchable uint32 // sets of blocks
	changed, done   bool
}

func (t *turn) Proposer(round int) int { return t.runner.proposer(round) }

func (t *turn) IsCurrent() bool       { return true }
func (t *turn) IsTipNew() bool        { return true }
func (*turn) MayTrustPeers(bool) bool { return true }

func (t *turn) Spans(uint64) int { return 1 }
func (t *turn) Spent() int       { return 0 }

func (t *turn) Holds(h *chain.Header) bool { return t.held&(1<<t.runner.forge.block(h.Hash())) != 0 }

func (t *turn) MakeDurable(h *chain.Header) error {
	if !t.Holds(h) {
		return fmt.Errorf("it signs for %s without its blobs", t.runner.forge.block(h.Hash()))
	}
	return nil
}

func (t *turn) deliverAndWait() {
	for _, m := range t.batch {
		t.deliver(m)
	}
	t.run()
	switch {
	case t.done:
	case t.event == giveUpEarly:
		t.voter.Current().Expire(consensus.Proposal)
	case t.event < nothing && t.armed[t.event]:
		t.voter.Current().Expire(consensus.Timer(t.event))
	}
	t.run()
}

func (t *turn) deliver(m message) {
	f, machine := t.runner.forge, t.voter.Current()
	switch m.kind {
	case statement:
		t.voter.Add(f.statement(m.from, m.round, m.step, m.block))
	case nilQuorum, shortNils:
		votes := f.prevotes(t.self, m.round, 0)
		if m.kind == shortNils {
			votes = votes[1:]
		}
		for _, vote := range votes {
			t.voter.Add(vote)
		}
	case proposal:
		p, verdict := f.proposal(m, m.since), consensus.Valid
		if m.invalid {
			verdict = consensus.Invalid
		}
		if m.from != t.self {
			t.voter.Add(p.Seal())
		}
		if m.round == t.round() {
			machine.Propose(p, verdict)
		}
	case polka:
		from := t.runner.Liar
		if from == Nobody {
			from = int(t.self+1) % validators
		}
		machine.Report(from, f.polka(t.self, m.round, m.block))
	case report:
		machine.Report(int(m.from), f.polka(t.self, m.since, m.block))
	}
	t.offerBlobs(m)
}

// offerBlobs takes the blobs that come with a message. Those of an honest report come only if the Voter asks for them.
func (t *turn) offerBlobs(m message) {
	switch {
	case !m.blobs:
	case m.kind == report && int(m.from) != t.runner.Liar:
		t.fetchable |= 1 << m.block
	default:
		t.held |= 1 << m.block
	}
}

// fetch gets the blobs that the Voter asks for and can be had, and reports whether there were any.
func (t *turn) fetch() bool {
	before := t.held
	_, wanted := t.voter.Current().Needs(t)
	for _, p := range wanted {
		t.held |= t.fetchable & (1 << t.runner.forge.block(p.Hash()))
	}
	return t.held != before
}

// run carries out the Voter's effects until it has signed, or has no more.
func (t *turn) run() {
	for !t.done {
		effect, err := t.voter.Next(t)
		switch decision := t.voter.Current().Decision(); {
		case err != nil:
			t.fail(err)
		case effect != nil:
			t.carryOut(effect)
		case decision != nil:
			t.decided, t.changed, t.done = t.runner.forge.block(decision[0].Statement().Digest), false, true
		case t.fetch():
		case t.voter.Builds(t):
			fresh := freshBlock(t.round())
			t.held |= 1 << fresh
			t.fail(t.voter.Seal(t, t.runner.forge.headers[fresh], nil))
		default:
			return
		}
	}
}

func (t *turn) fail(err error) {
	if err != nil {
		t.fault, t.done = fmt.Sprintf("v%d must stop: %v", t.self, err), true
	}
}

// maxAsks is how many handshakes in a row count as progress. One that asks for ever would hide a halt.
const maxAsks = 3

func (t *turn) carryOut(effect voter.Effect) {
	switch e := effect.(type) {
	case consensus.Wait:
		t.armed[e.Timer] = true
		return
	case voter.Announce:
		return
	case voter.Publish:
		t.publish(e)
	case voter.Tell:
		t.said = append(t.said, t.name(e.Message, e.Validator))
	case voter.Ask:
		if t.event < restart {
			t.asked++
		}
		if t.asked > maxAsks {
			t.changed, t.done = false, true
			return
		}
	case voter.AwaitBlobs:
		// The wait is long enough for the blobs of those who have answered.
		for t.fetch() {
		}
		t.voter.Handshake().StopAwaiting()
	case voter.Relocked:
		t.notes = append(t.notes, map[bool]string{true: "releases its lock", false: "has a polka for its lock again"}[e.Released])
	}
	t.changed = true
}

// publish checks single signing: a new statement is past all earlier ones, and one that is sent again is not new.
func (t *turn) publish(e voter.Publish) {
	s, latest := wire.Statements(e.Message)[0], t.signed.Latest()
	if order := s.Compare(latest.Position); e.Again && (order > 0 || s.Conflicts(latest)) || !e.Again && order <= 0 && !t.isHarmless(s) {
		t.fault = fmt.Sprintf("single signing is broken: %s is signed after %s", t.runner.forge.name(s), t.runner.forge.name(latest))
	}
	m := t.runner.forge.name(s)
	t.signed.Add(t.runner.forge.statement(m.from, m.round, m.step, m.block))
	t.said = append(t.said, t.name(e.Message, 0))
	if t.done = !e.Again || t.fault != ""; t.done {
		t.asked = 0
	}
}

// name returns the message that stands for a real one of ours.
func (t *turn) name(sent wire.Message, to int) message {
	f := t.runner.forge
	switch m := sent.(type) {
	case *wire.Quorum:
		c := m.Proof.Certificate
		return message{
			kind: report, from: t.self, to: int8(to), round: t.round(), block: f.block(c.Digest), since: int8(c.Round), blobs: t.Holds(m.Proof.Header),
		}
	case *wire.Seal:
		named := message{kind: proposal, from: t.self, round: int8(m.Statement.Round), block: f.block(m.Header.Hash()), since: chain.NoRound, blobs: true}
		if m.Polka != nil {
			named.since = int8(m.Polka.Round)
		}
		return named
	}
	return f.name(wire.Statements(sent)[0])
}

// resend returns what a Voter sends on a new session, except for loss notices. The search delivers none, so no round is skipped in it.
func (t *turn) resend(v *voter.Voter, to int) []wire.Message {
	return slices.DeleteFunc(v.Resend(t, to), func(m wire.Message) bool { _, lossNotices := m.(*wire.LossNotices); return lossNotices })
}
