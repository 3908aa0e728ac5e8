package mesh

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/restorenote"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// copyFile is the second copy of the signing record. All else on a disk is what data/ holds.
const copyFile = "signing-copy.log"

// mesh is validators whose messages take 5 ms. One that is not started is played by the test.
type mesh struct {
	neverForces bool // The operator runs barge recover without --force.

	*chaintest.Network
	t        *testing.T
	now      chain.Time
	lag      time.Duration // of all clocks
	machines []*machine
	mail     map[chain.Time][]func()
	sessions map[[2]int]int // by pair, the number of its open session
	starts   int
	settled  uint64          // fork.settled_through, for the validators that start from now on
	chosen   chain.Certified // fork.chosen_block, likewise

	// resumesAtOnce has the operator run barge resume as soon as any validator waits, whoever is missing.
	resumesAtOnce bool

	// tap returns what is delivered in place of a replica's message, or nil. It also sees those for validators that are not started.
	tap func(from, to int, m wire.Message) wire.Message

	signed map[[2]any]chain.Statement // by signer and position, the first statement that its own replica sent in its latest era
	inEra  map[[3]any]chain.Statement // the same for each era
	twice  []string
}

type machine struct {
	mesh   *mesh
	id     int
	disk   *vfs.MemFS
	memory *vfs.MemFS    // holds the mark
	lead   time.Duration // of its clock
	order  forks.Order   // a signed one, which it goes by in place of the mesh's
	*replica.Replica
	store  *store.Store
	log    *wal.Mirror
	wake   chain.Time
	work   []func() func()
	isBusy bool // it does none of that work
	events []replica.Event
	banned []string
	err    error // with which it has stopped
}

func newMesh(t *testing.T, g *chaintest.Network) *mesh {
	w := &mesh{Network: g, t: t, now: g.Time, mail: map[chain.Time][]func(){}, sessions: map[[2]int]int{}, signed: map[[2]any]chain.Statement{}, inEra: map[[3]any]chain.Statement{}}
	w.tap = passAll
	for id := range g.Validators {
		w.machines = append(w.machines, &machine{mesh: w, id: id, disk: vfs.NewCrashableMem(), memory: vfs.NewMem()})
		t.Cleanup(func() { w.stop(id) })
	}
	return w
}

func (w *mesh) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// start runs some validators on the disks that they have.
func (w *mesh) start(ids ...int) {
	for _, id := range ids {
		n := w.machines[id]
		var frames [][]byte
		var err error
		n.store, err = store.Open(n.disk, "store", w.Genesis, store.Options{})
		w.must(err)
		n.log, frames, err = wal.OpenMirror(wal.MirrorConfig{
			FS: n.disk, Paths: [2]string{"signing.log", copyFile}, Choose: signer.Newer(w.Genesis, w.Validators[id].Name), Mark: wal.Mark{FS: n.memory, Path: "mark"},
		})
		w.must(err)
		w.starts++
		order := n.order
		if !order.IsSigned() {
			order = forks.NewOrder(w.Charter, chain.Era(w.settled), w.chosen, 0, nil)
		}
		note := &restorenote.Kept{Copies: restoreNoteOn(n.disk)}
		note.Note, err = note.Copies.Read(0)
		w.must(err)
		n.Replica, err = replica.New(replica.Config{
			Tenure:  replica.Tenure{Note: note},
			Charter: w.Charter, Key: w.Keys[id], Self: wire.Contact{Key: w.Validators[id].Key}, Store: n.store, Vault: signer.Keep(n.log, frames, w.Keys[id]),
			Fork: order, Host: n, Logger: slog.New(slog.DiscardHandler), Rand: rand.New(rand.NewPCG(1, uint64(w.starts))),
		})
		w.must(err)
		n.wake, n.work, n.err = w.now, nil, nil
	}
}

func restoreNoteOn(disk vfs.FS) restorenote.Copies {
	return restorenote.Copies{FS: disk, Folders: []string{"notes"}}
}

func (w *mesh) stop(id int) {
	if n := w.machines[id]; n.Replica != nil {
		n.Replica = nil
		w.isolate(id)
		n.store.Close()
		n.log.Close()
	}
}

// backup returns an atomic snapshot of a validator's disk.
func (w *mesh) backup(id int) *vfs.MemFS {
	return w.machines[id].disk.CrashClone(vfs.CrashCloneCfg{})
}

// restore starts a validator again on another disk, which replaces its whole home. It has no sessions.
// Its start is proved only if that disk lacks nothing.
func (w *mesh) restore(id int, disk *vfs.MemFS) {
	w.stop(id)
	w.machines[id].disk = disk
	w.start(id)
}

// powerOff stops some validators, and takes their marks.
func (w *mesh) powerOff(ids ...int) {
	for _, id := range ids {
		w.stop(id)
		w.machines[id].memory = vfs.NewMem()
	}
}

// resume has the operator sign the order that a validator's status calls for, and returns it.
func (w *mesh) resume(id int) chain.Resume {
	w.t.Helper()
	w.await("a wait", func() bool { return w.machines[id].Status().Resume != nil })
	order := w.SignResume(w.OperatorKey, *w.machines[id].Status().Resume)
	w.give(id, order)
	return order
}

func (w *mesh) give(id int, order chain.Resume) {
	w.machines[id].do(func(r *replica.Replica) { r.Operator().Resume(order) })
}

// restoreData is [mesh.restore] for data/ alone.
func (w *mesh) restoreData(id int, disk *vfs.MemFS) {
	w.replaceData(id, disk)
	w.start(id)
}

func (w *mesh) replaceData(id int, disk *vfs.MemFS) {
	w.stop(id)
	w.must(vfs.CopyAcrossFS(w.machines[id].disk, copyFile, disk, copyFile))
	w.machines[id].disk = disk
}

// restoreWithMemory is [mesh.restore] with a mark that matches, as a liar would claim and a snapshot of memory would have.
func (w *mesh) restoreWithMemory(id int, disk *vfs.MemFS) {
	w.powerOff(id)
	w.restore(id, disk)
	w.must(w.machines[id].log.Prove())
	w.stop(id)
	w.start(id)
}

// copyRecord gives a disk both copies of the signing record on another.
func (w *mesh) copyRecord(from, to *vfs.MemFS) {
	for _, file := range []string{"signing.log", copyFile} {
		w.must(vfs.CopyAcrossFS(from, file, to, file))
	}
}

// recover orders a validator to recover. The operator names as lost all that it has no session with, or that the test plays.
func (w *mesh) recover(id int) {
	var lost chain.Set
	for other, n := range w.machines {
		if w.sessions[pairOf(id, other)] == 0 || n.Replica == nil {
			lost.Add(other)
		}
	}
	w.recoverWithout(id, lost)
}

func (w *mesh) recoverWithout(id int, lost chain.Set) {
	w.machines[id].do(func(r *replica.Replica) { r.Recover(lost, !w.neverForces) })
}

func pairOf(a, b int) [2]int { return [2]int{min(a, b), max(a, b)} }

// connect opens the sessions among some validators.
func (w *mesh) connect(ids ...int) {
	for _, a := range ids {
		for _, b := range ids {
			if a < b && w.sessions[pairOf(a, b)] == 0 {
				w.starts++
				w.sessions[pairOf(a, b)] = w.starts
				w.machines[a].do(func(r *replica.Replica) { r.Connected(wire.Contact{Key: w.Validators[b].Key}) })
				w.machines[b].do(func(r *replica.Replica) { r.Connected(wire.Contact{Key: w.Validators[a].Key}) })
			}
		}
	}
}

func (w *mesh) cut(a, b int) {
	if w.sessions[pairOf(a, b)] != 0 {
		delete(w.sessions, pairOf(a, b))
		w.machines[a].do(func(r *replica.Replica) { r.Disconnected(w.Validators[b].Key) })
		w.machines[b].do(func(r *replica.Replica) { r.Disconnected(w.Validators[a].Key) })
	}
}

func (w *mesh) isolate(id int) {
	for other := range w.machines {
		w.cut(id, other)
	}
}

// send carries a message through the codec and a session, if there is one.
func (w *mesh) send(from int, m wire.Message, to ...int) {
	m, err := wire.LimitsOf(w.Charter).Decode(wire.Encode(m))
	w.must(err)
	for _, id := range to {
		session := w.sessions[pairOf(from, id)]
		w.after(5*time.Millisecond, func() {
			if session != 0 && w.sessions[pairOf(from, id)] == session {
				w.machines[id].do(func(r *replica.Replica) { r.Receive(w.Validators[from].Key, m) })
			}
		})
	}
}

func (w *mesh) after(d time.Duration, f func()) {
	w.mail[w.now.Add(d)] = append(w.mail[w.now.Add(d)], f)
}

func (w *mesh) run(d time.Duration) { w.until(d, func() bool { return false }) }

// until runs until a condition holds or the time is up, and reports whether it holds.
func (w *mesh) until(limit time.Duration, holds func() bool) bool {
	for end := w.now.Add(limit); w.now < end && !holds(); {
		w.now++
		for _, deliver := range w.mail[w.now] {
			deliver()
		}
		delete(w.mail, w.now)
		for _, n := range w.machines {
			if n.advance(); w.resumesAtOnce && n.Replica != nil && n.err == nil && !n.log.Proved() && n.Status().Resume != nil {
				w.give(n.id, w.SignResume(w.OperatorKey, *n.Status().Resume))
			}
		}
	}
	return holds()
}

func (w *mesh) await(what string, holds func() bool) {
	w.t.Helper()
	if !w.until(time.Minute, holds) {
		w.t.Fatalf("the scenario did not get as far as: %s", what)
	}
}

func (w *mesh) tip(id int) uint64 { return w.machines[id].store.Bounds().Tip.Height }

func (w *mesh) sign(signer int, height uint64, round int, step chain.Step, digest chain.Hash) chain.Statement {
	return w.SignStatement(w.Keys[signer], chain.Position{Height: height, Round: round, Step: step}, digest)
}

func (n *machine) do(f func(*replica.Replica)) {
	if n.Replica != nil && n.err == nil {
		f(n.Replica)
		n.wake = n.mesh.now
	}
}

func (n *machine) advance() {
	for n.Replica != nil && n.err == nil && n.wake <= n.mesh.now {
		var wake time.Time
		wake, n.err = n.Advance()
		if n.wake = max(n.mesh.now+1, chain.TimeOf(wake.Add(time.Millisecond-1))); len(n.work) > 0 && !n.isBusy {
			work := n.work[0]
			n.work, n.wake = n.work[1:], n.mesh.now
			if then := work(); then != nil {
				then()
			}
		}
	}
}

func (n *machine) has(kind replica.EventKind) bool {
	for _, e := range n.events {
		if e.Kind == kind {
			return true
		}
	}
	return false
}

func (n *machine) Send(m wire.Message, to ...chain.PublicKey) {
	w := n.mesh
	for _, s := range wire.Statements(m) {
		if s.Signer != n.id {
			continue
		}
		if first, known := w.signed[[2]any{s.Signer, s.Position}]; !known || s.Era > first.Era {
			w.signed[[2]any{s.Signer, s.Position}] = s
		}
		if first, known := w.inEra[[3]any{s.Signer, s.Position, s.Era}]; !known {
			w.inEra[[3]any{s.Signer, s.Position, s.Era}] = s
		} else if first.Conflicts(s) {
			w.twice = append(w.twice, fmt.Sprintf("validator %d signed %s for %.8s and for %.8s", n.id, s.Position, first.Digest, s.Digest))
		}
	}
	for _, key := range to {
		if id := w.IndexOf(key); w.sessions[pairOf(n.id, id)] != 0 {
			if m := w.tap(n.id, id, m); m != nil && w.machines[id].Replica != nil {
				w.send(n.id, m, id)
			}
		}
	}
}

func (n *machine) Ban(key chain.PublicKey, err error) {
	n.banned = append(n.banned, fmt.Sprint(n.mesh.IndexOf(key), ": ", err))
}

func (n *machine) Now() time.Time                        { return n.mesh.now.Std() }
func (n *machine) Clock() chain.Time                     { return n.mesh.now.Add(n.lead - n.mesh.lag) }
func (n *machine) Background(work func() func())         { n.work = append(n.work, work) }
func (n *machine) Notify(e replica.Event)                { n.events = append(n.events, e) }
func (*machine) CanSend(wire.Kind, chain.PublicKey) bool { return true }
func (*machine) SyncRoomAt() (at time.Time)              { return at }
func (*machine) HasLowDisk() bool                        { return false }
func (*machine) Prepay(chain.PublicKey) wire.Credit      { return budget.Unlimited }
func (*machine) IsThrottled(chain.PublicKey) bool        { return false }
func (*machine) Silence(chain.PublicKey) time.Duration   { return 0 }
func (*machine) Dial(wire.Contact)                       {}
func (*machine) Hangup(chain.PublicKey)                  {}

func (*machine) DownlinkLoad() float64 { return 0 }

func (*machine) LinkSpeed() int { return 0 }

func (*machine) Downloaded() uint64 { return 0 }

func passAll(_, _ int, m wire.Message) wire.Message { return m }

// onlyVotesTo is a tap that lets a validator hear votes and nothing else, as if it were far behind.
func onlyVotesTo(id int) func(_, _ int, _ wire.Message) wire.Message {
	return func(_, to int, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Votes); to == id && !ok {
			return nil
		}
		return m
	}
}
