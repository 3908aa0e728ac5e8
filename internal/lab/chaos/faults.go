package chaos

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/home"
)

type card struct {
	kind   string
	copies int
	strike func(*fault)
}

// deck is the faults of one storm. Only a blackout and a split take the quorum away.
var deck = []card{
	{"kill", 4, (*fault).kill},
	{"kill the proposer", 3, (*fault).killProposer},
	{"blackout", 1, (*fault).blackout},
	{"pause", 3, (*fault).pause},
	{"partition", 3, (*fault).partition},
	{"split", 1, (*fault).split},
	{"delay", 2, (*fault).delay},
	{"loss", 2, (*fault).loss},
	{"wipe", 2, (*fault).wipe},
	{"restore", 3, (*fault).restore},
	{"corrupt", 3, (*fault).corrupt},
	{"lose the index", 2, (*fault).loseIndex},
	{"change the registry", 3, (*fault).changeRegistry},
	{"sign posts", 2, (*fault).signPosts},
}

func shuffledDeck(random *rand.Rand) []card {
	var cards []card
	for _, c := range deck {
		cards = append(cards, slices.Repeat([]card{c}, c.copies)...)
	}
	random.Shuffle(len(cards), func(i, j int) { cards[i], cards[j] = cards[j], cards[i] })
	return cards
}

const (
	shortest = 100 * time.Millisecond
	// validatorShare of the faults that strike one node strike a validator.
	validatorShare = 0.75
	// rejoinTimeout is how long a node with another disk has to catch up and vote, once the storm is over.
	rejoinTimeout = 2 * time.Minute
	pollInterval  = 50 * time.Millisecond
)

// fault is one card being played.
type fault struct {
	*run
	kind   string
	random *rand.Rand
	ctx    context.Context // of the run
	raging context.Context // ends with the storm
}

func (f *fault) announce(format string, args ...any) {
	f.logf("%s: %s", f.kind, fmt.Sprintf(format, args...))
	f.note(func(o *Outcome) { o.Faults[f.kind]++ })
}

// length draws a time up to so many gaps, with every order of magnitude equally likely.
func (f *fault) length(gaps float64) time.Duration {
	ratio := max(1, gaps*float64(f.Gap)/float64(shortest))
	return time.Duration(float64(shortest) * math.Pow(ratio, f.random.Float64())).Round(time.Millisecond)
}

// last lets the fault last for d. The end of the storm cuts that short, to one gap.
func (f *fault) last(d time.Duration) {
	began := time.Now()
	monotonic.Sleep(f.raging, d)
	monotonic.Sleep(f.ctx, min(d, f.Gap)-time.Since(began))
}

func (f *fault) anyone() int {
	if followers := len(f.members) - f.quorum.voters; followers > 0 && f.random.Float64() >= validatorShare {
		return f.quorum.voters + f.random.IntN(followers)
	}
	return f.random.IntN(f.quorum.voters)
}

// with waits until the member that choose names can be spared, and keeps it for the length of harm.
func (f *fault) with(choose func() int, harm func(*member)) {
	for f.ctx.Err() == nil {
		if victim := choose(); victim >= 0 && f.quorum.take(victim) {
			defer f.quorum.release(victim)
			harm(f.members[victim])
			return
		}
		monotonic.Sleep(f.ctx, pollInterval)
	}
}

func fixed(victim int) func() int { return func() int { return victim } }

// kill's longest outages outlast a short retention window.
func (f *fault) kill() { f.crash(fixed(f.anyone()), f.length(30)) }

func (f *fault) killProposer() { f.crash(f.proposer, f.length(3)) }

func (f *fault) crash(choose func() int, d time.Duration) {
	f.with(choose, func(m *member) {
		m.kill()
		f.announce("%s for %s", m.Name, d)
		f.last(d)
		m.revive()
	})
}

// proposer returns a validator that says, this instant, that the round is its own; or -1.
func (f *fault) proposer() int {
	return slices.IndexFunc(f.members[:f.quorum.voters], func(m *member) bool {
		if polled := f.recorder.Status(m.Name); polled == nil || polled.Proposer != m.Name {
			return false
		}
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		s, err := client.Node{URL: m.API}.Status(ctx)
		return err == nil && s.Proposer == m.Name && s.State != client.Syncing
	})
}

// blackout kills every node at once, and each comes back in its own time.
func (f *fault) blackout() {
	returns := map[*member]time.Duration{}
	for _, m := range f.members {
		returns[m] = f.length(2)
	}
	f.each(f.members, (*member).kill)
	f.announce("every node")
	f.each(f.members, func(m *member) {
		f.last(returns[m])
		m.revive()
	})
}

func (f *fault) pause() {
	victim, d := f.anyone(), f.length(8)
	f.with(fixed(victim), func(m *member) {
		m.turn.Lock()
		m.Pause()
		m.turn.Unlock()
		f.announce("%s for %s", m.Name, d)
		f.last(d)
		m.turn.Lock()
		m.Resume()
		m.turn.Unlock()
	})
}

// partition cuts a few nodes off from the rest.
func (f *fault) partition() {
	first, others := f.anyone(), []int{f.anyone(), f.anyone(), f.anyone()}[:f.random.IntN(4)]
	d := time.Second + f.length(8)
	f.with(fixed(first), func(m *member) {
		side := []string{m.Name}
		for _, other := range others {
			if f.quorum.take(other) {
				defer f.quorum.release(other)
				side = append(side, f.members[other].Name)
			}
		}
		f.impair(impairment{nodes: side, cut: true}, d, "cut off")
	})
}

// split leaves neither half of the network with a quorum.
func (f *fault) split() {
	f.impair(impairment{nodes: f.half(), cut: true}, time.Second+f.length(5), "cut off")
}

func (f *fault) delay() {
	by := time.Duration(20+f.random.IntN(280)) * time.Millisecond
	f.impair(impairment{nodes: f.half(), Conditions: wan.Conditions{Delay: by}}, time.Second+f.length(10), "by "+by.String())
}

func (f *fault) loss() {
	percent := 1 + f.random.IntN(10)
	lossy := wan.Conditions{Loss: float64(percent) / 100}
	f.impair(impairment{nodes: f.half(), Conditions: lossy}, time.Second+f.length(10), fmt.Sprintf("at %d%%", percent))
}

// half draws half of the validators and half of the followers.
func (f *fault) half() (names []string) {
	for _, group := range [][]*member{f.members[:f.quorum.voters], f.members[f.quorum.voters:]} {
		for _, i := range f.random.Perm(len(group))[:len(group)/2] {
			names = append(names, group[i].Name)
		}
	}
	slices.Sort(names)
	return names
}

func (f *fault) impair(i impairment, d time.Duration, how string) {
	defer f.links.add(i)()
	f.announce("%s, %s, for %s", strings.Join(i.nodes, " "), how, d)
	f.last(d)
}

func (f *fault) wipe() {
	f.replaceDisk(f.anyone(), audit.EmptyDisk, func(m *member) (string, error) { return "an empty disk", m.WipeHome() })
}

func (f *fault) restore() {
	victim, age := f.anyone(), f.length(30)
	backup := filepath.Join(f.Network.Dir, fmt.Sprintf("backup-%x", f.random.Uint64()))
	defer os.RemoveAll(backup)
	var taken time.Time
	f.with(fixed(victim), func(m *member) {
		taken = time.Now()
		f.incident(m.backUp(backup))
	})
	f.last(age)
	f.replaceDisk(victim, audit.OldDisk, func(m *member) (string, error) {
		return fmt.Sprintf("its disk of %s ago", time.Since(taken).Round(time.Millisecond)), m.RestoreHome(backup)
	})
}

func (f *fault) corrupt() {
	f.replaceDisk(f.anyone(), audit.DamagedDisk, func(m *member) (string, error) {
		what, err := damage(m.Dir.Data(), f.random)
		if err == nil && strings.Contains(what, filepath.Base(m.Dir.SigningLog())) { // Its copy would only repair it.
			what, err = what+", and no second copy", os.RemoveAll(m.Dir.Path(home.SigningCopyFile))
		}
		return what, err
	})
}

// loseIndex removes the index, or damages one of its files.
func (f *fault) loseIndex() {
	f.replaceDisk(f.anyone(), audit.DamagedDisk, func(m *member) (string, error) {
		index := filepath.Join(m.Dir.Store(), "index")
		if _, err := os.Stat(index); err != nil || f.random.IntN(2) == 0 {
			return "a store without its index", os.RemoveAll(index)
		}
		return damage(index, f.random)
	})
}

// replaceDisk restarts a node on another disk. A validator counts among the f until it votes again.
func (f *fault) replaceDisk(victim int, disk audit.Disk, change func(*member) (what string, err error)) {
	d := f.length(1)
	f.with(fixed(victim), func(m *member) {
		m.kill()
		m.changeDisk(disk, func() error {
			what, err := change(m)
			f.announce("%s gets %s", m.Name, what)
			return err
		})
		f.last(d)
		m.revive()
		f.awaitRejoin(m, victim < f.quorum.voters)
	})
}

func (f *fault) awaitRejoin(m *member, mustVote bool) {
	var s client.Status
	var err error
	for deadline := time.Now().Add(rejoinTimeout); time.Now().Before(deadline); {
		if !monotonic.Sleep(f.ctx, 5*pollInterval) {
			return
		}
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		s, err = client.Node{URL: m.API}.Status(ctx)
		cancel()
		if err == nil && s.State == client.Live && (s.Voting || !mustVote) {
			return
		}
		if f.raging.Err() == nil {
			deadline = time.Now().Add(rejoinTimeout)
		}
	}
	f.incident(fmt.Errorf("%s has not rejoined %s after the storm: %+v, %v", m.Name, rejoinTimeout, s, err))
}
