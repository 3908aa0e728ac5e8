package mesh

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

var (
	firstSeed = flag.Uint64("from", 1, "the first seed of TestRandomRestores")
	seedCount = flag.Uint64("seeds", 2, "how many seeds TestRandomRestores plays of each kind")
)

// restoreKind is one of the cases that the fault model covers.
type restoreKind struct {
	name       string
	validators int
	victims    int  // The first so many may be restored.
	liar       bool // The last one returns to any earlier state, and claims that its start is proved.
	reboots    bool // strike the victims too
	restore    func(w *mesh, id int, disk *vfs.MemFS)
}

var restoreKinds = []restoreKind{
	{"data", 4, 4, false, true, (*mesh).restoreData},
	{"data beside a liar", 4, 3, true, true, (*mesh).restoreData},
	{"homes", 4, 4, false, false, (*mesh).restore},
	{"one machine", 4, 1, false, true, (*mesh).restoreMachine},
	{"one machine beside a liar", 7, 1, true, true, (*mesh).restoreMachine},
	{"a quorum of machines", 4, 3, false, true, (*mesh).restoreMachine},
}

func (w *mesh) restoreMachine(id int, disk *vfs.MemFS) {
	w.powerOff(id)
	w.restore(id, disk)
}

// The other tests each script one restore. This one takes snapshots at any moment, and goes back to any of them again and again,
// while single links break and lose single steps of a round.
func TestRandomRestores(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, kind := range restoreKinds {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(kind.name, "/", seed), func(t *testing.T) {
				t.Parallel()
				s := newRestoreStorm(t, kind, seed)
				for range 40 {
					s.strike()
					s.watch(time.Duration(1+s.dice.IntN([]int{12, 40, 400, 3000}[s.dice.IntN(4)])) * time.Millisecond)
				}
				s.calm()
			})
		}
	}
}

type restoreStorm struct {
	restoreKind
	w         *mesh
	dice      *rand.Rand
	all       []int
	honest    []int
	snapshots [][]*vfs.MemFS
	hashes    []chain.Hash // of the blocks that any honest validator has had
}

func newRestoreStorm(t *testing.T, kind restoreKind, seed uint64) *restoreStorm {
	s := &restoreStorm{restoreKind: kind, w: newMesh(t, chaintest.New(kind.validators)), dice: rand.New(rand.NewPCG(seed, 0))}
	s.all = slices.Sorted(slices.Values(s.dice.Perm(kind.validators)))
	if s.honest = s.all; kind.liar {
		s.honest = s.all[:len(s.all)-1]
	}
	s.w.start(s.all...)
	s.w.connect(s.all...)
	s.watch(4 * time.Second)
	s.snapshots = make([][]*vfs.MemFS, len(s.all))
	s.takeSnapshots()
	return s
}

func (s *restoreStorm) note(args ...any) {
	s.w.t.Log(append([]any{s.w.now.Sub(s.w.Time), "height", len(s.hashes)}, args...)...)
}

func (s *restoreStorm) takeSnapshots() {
	s.note("snapshot", len(s.snapshots[0]))
	for id := range s.all {
		s.snapshots[id] = append(s.snapshots[id], s.w.backup(id))
	}
}

// earlierDisk favours the latest snapshot, since that is the hardest to notice.
func (s *restoreStorm) earlierDisk(id int) *vfs.MemFS {
	if s.dice.IntN(5) == 0 && id < 2 { // A quorum of empty homes would be a launch.
		s.note("empty disk", id)
		return vfs.NewCrashableMem()
	}
	count := len(s.snapshots[id])
	i := min(s.dice.IntN(2*count), count-1)
	s.note("old disk", id, "from snapshot", i)
	return s.snapshots[id][i].CrashClone(vfs.CrashCloneCfg{})
}

func (s *restoreStorm) some(ids []int) []int {
	share := 0.3 + s.dice.Float64()
	return slices.DeleteFunc(slices.Clone(ids), func(int) bool { return s.dice.Float64() > share })
}

func (s *restoreStorm) strike() {
	w := s.w
	switch s.dice.IntN(9) {
	case 0:
		s.takeSnapshots()
	case 1:
		s.restoreSome()
	case 2:
		for _, id := range s.some(s.honest) {
			reboot := s.reboots && s.dice.IntN(3) == 0
			if w.stop(id); reboot {
				w.powerOff(id)
			}
			s.note("restart", id, "reboot", reboot)
			w.start(id)
		}
		s.connectAllButOne()
	case 3:
		s.turnLiarBack()
		s.connectAllButOne()
	case 4:
		a, b := s.dice.IntN(len(s.all)), s.dice.IntN(len(s.all))
		s.note("cut", a, b)
		w.cut(a, b)
	case 5:
		step, deaf := []chain.Step{chain.Seal, chain.Prevote, chain.Precommit}[s.dice.IntN(3)], s.some(s.all)
		s.note("no", step, "reaches", deaf)
		w.tap = func(_, to int, m wire.Message) wire.Message {
			if slices.Contains(deaf, to) && carries(m, func(st chain.Statement) bool { return st.Step == step }) {
				return nil
			}
			return m
		}
	case 6:
		s.heal()
		s.watch(3 * time.Second)
	case 7:
		s.followRunbook()
	case 8:
		s.ambush()
	}
}

// ambush restores a running chain just after some signature, which one validator has missed or alone has seen. Whoever knows most is then away.
func (s *restoreStorm) ambush() {
	w := s.w
	s.calm()
	s.takeSnapshots()
	odd, alone := s.dice.IntN(len(s.honest)), s.dice.IntN(2) == 0
	if s.note("ambush with", odd, "alone", alone); alone {
		w.tap = func(_, to int, m wire.Message) wire.Message {
			if to != odd {
				return nil
			}
			return m
		}
	} else {
		w.isolate(odd)
	}
	goal := len(w.signed) + 1 + s.dice.IntN(6*len(s.all))
	w.until(4*time.Second, func() bool { return len(w.signed) >= goal })
	s.watch(time.Duration(s.dice.IntN(6)) * time.Millisecond)
	w.tap = passAll
	s.turnLiarBack()
	if s.restoreSome(); alone {
		w.connect(s.all...)
		w.isolate(odd)
	}
	s.watch(4 * time.Second)
	s.followRunbook()
	s.watch(4 * time.Second)
}

func (s *restoreStorm) turnLiarBack() {
	if liar := len(s.honest); s.liar {
		s.w.restoreWithMemory(liar, s.earlierDisk(liar))
	}
}

// restoreSome spares the last holder of the chain, whose loss only an order could repair.
func (s *restoreStorm) restoreSome() {
	for _, id := range s.some(s.all[:s.victims]) {
		if slices.ContainsFunc(s.honest, func(other int) bool { return other != id && s.w.tip(other) == uint64(len(s.hashes)) }) {
			s.restore(s.w, id, s.earlierDisk(id))
		}
	}
	s.connectAllButOne()
}

// connectAllButOne favours leaving out whoever has the most blocks.
func (s *restoreStorm) connectAllButOne() {
	out := s.dice.IntN(len(s.all) + 1)
	if s.dice.IntN(2) == 0 {
		out = slices.MaxFunc(s.honest, func(a, b int) int { return int(s.w.tip(a)) - int(s.w.tip(b)) })
	}
	s.note("all are connected but", out)
	s.w.isolate(out)
	s.w.connect(slices.DeleteFunc(slices.Clone(s.all), func(id int) bool { return id == out })...)
}

func (s *restoreStorm) heal() {
	s.note("healed")
	s.w.tap = passAll
	s.w.connect(s.all...)
}

// followRunbook recovers one validator that asks for it, and names nobody as lost.
func (s *restoreStorm) followRunbook() {
	for _, id := range s.dice.Perm(len(s.all)) {
		if strings.Contains(s.w.machines[id].Status().Reason, "Lost signing records") {
			s.note("recover", id)
			s.w.recoverWithout(id, nil)
			return
		}
	}
}

// watch lets time pass, and then fails on a fork, or on a second signature of an honest validator.
func (s *restoreStorm) watch(d time.Duration) {
	w := s.w
	w.run(d)
	for _, id := range s.honest {
		w.must(w.machines[id].err)
		for i := range int(w.tip(id)) {
			header, err := w.machines[id].store.Header(uint64(i + 1))
			if w.must(err); i == len(s.hashes) {
				s.hashes = append(s.hashes, header.Hash())
			} else if s.hashes[i] != header.Hash() {
				w.t.Fatalf("validator %d has a second block at height %d", id, i+1)
			}
		}
		for _, twice := range w.twice {
			if strings.HasPrefix(twice, fmt.Sprintf("validator %d ", id)) {
				w.t.Fatal(twice)
			}
		}
	}
}

func (s *restoreStorm) calm() {
	goal := len(s.hashes) + 3
	for _, id := range s.all { // A real link loses no message without losing its session.
		s.w.isolate(id)
	}
	s.heal()
	for range 30 {
		if s.watch(3 * time.Second); len(s.hashes) >= goal {
			return
		}
		s.followRunbook()
	}
	for id, n := range s.w.machines {
		s.note(id, "is at", s.w.tip(id), n.Status().Reason)
	}
	s.w.t.Fatal("the chain does not go on")
}
