package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

var (
	turnoverValidators = flag.Int("turnover", 10, "how many validators TestAWhollyNewSetTakesFewSlotsAndLeavesNoLongGap replaces")
	turnoverBystanders = flag.Int("turnover-bystanders", 0, "how many followers stay followers there")
	turnoverSeed       = flag.Uint64("turnover-seed", 1, "of its network and traffic")
)

// inATurnover has so many validators approve that followers replace them all. The last few followers stay what they are.
func inATurnover(t *testing.T, seed uint64, count, bystanders int, script func(w *world, old *chain.Charter)) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := onLimitedMachines(count, count+bystanders)
	s.seed, s.pace, s.clockBound, s.retention, s.reforms = seed, chain.Eager, 500*time.Millisecond, 20*time.Second, []string{"all replaced"}
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.inFiveRegions()
		for _, n := range w.nodes {
			n.skew = 0
			for _, heir := range w.nodes[count : 2*count] { // The simulator passes no addresses on.
				n.contacts = append(n.contacts, heir.contact)
			}
		}
		w.run(5 * time.Second)
		old, draft := w.charter(), w.charter().Propose(0)
		w.assembly.edit(&draft, "all replaced")
		draft.Validators = slices.DeleteFunc(draft.Validators, func(m chain.Member) bool { return w.byKey[m.Key].id >= 2*count })
		note := &chain.Change{Proposal: w.chain.SignMotion(w.chain.OperatorKey, draft)}
		for _, v := range old.Validators {
			note.Approvals = append(note.Approvals, old.Approve(w.votingKeyOf(v), note.Proposal))
		}
		w.assembly.record(old, note)
		script(w, old)
	})
}

// The follower still takes the old validators for its sources while they look for the new ones.
func TestAFollowerThatIsLateAtABoundaryRefusesNoPost(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { inATurnover(t, 8**turnoverSeed+seed, 4, 6, crossLate) })
	}
}

func crossLate(w *world, old *chain.Charter) {
	w.until("a charter is announced", func() bool { return old.Successor() != nil })
	w.awaitHeight(old.Successor().From - 6)
	for _, n := range w.nodes[8:] { // A blob takes half a second to reach it, and heartbeats overtake that.
		n.link.bandwidth = 2 * chain.MaxBlobSize
	}
	w.every(w.fate, 600*time.Millisecond, func() bool {
		w.clients.sendTo(w.nodes[0], &post{namespace: "load", blobs: w.clients.randomBlobs(1, chain.MaxBlobSize)})
		return w.witness.height < old.Successor().From
	})
	w.until("the new validators have made some blocks", func() bool {
		for _, n := range w.nodes {
			if reason := n.process.replica.Status().CannotCommit; reason != "" {
				w.fail("%s refuses posts under charter %d: %s", n, n.process.replica.Charter().Number, reason)
				return true
			}
		}
		return w.witness.height > old.Successor().From+5
	})
}

func TestAWhollyNewSetTakesFewSlotsAndLeavesNoLongGap(t *testing.T) {
	count := *turnoverValidators
	inATurnover(t, *turnoverSeed, count, *turnoverBystanders, func(w *world, old *chain.Charter) {
		course := w.courseOfBoundary(old)
		posts := w.postAsTidewater(w.seed, 3, time.Duration(45+count/3)*time.Second)
		w.until("a charter is announced", func() bool { return old.Successor() != nil })
		first := old.Successor().From
		w.awaitHeight(first + 3)

		var waits []time.Duration
		for _, p := range posts {
			waits = append(waits, p.wait())
		}
		documents, gap := 0, time.Duration(0)
		for height := uint64(2); height <= w.witness.height; height++ {
			h := w.witness.headers[height]
			if _, has := h.Document(); has {
				documents++
			}
			gap = max(gap, h.Time.Sub(w.witness.headers[height-1].Time))
		}
		t.Logf("%d documents; the longest gap is %v; %d posts: %v", documents, gap, len(posts), figuresOf(waits))
		for _, step := range slices.SortedFunc(maps.Keys(course), func(a, b string) int { return int(course[a][0] - course[b][0]) }) {
			at, zero := course[step], course[fmt.Sprint(replica.Committed, " ", first-1, "/0")][0]
			t.Logf("%-28s at %3d nodes: first %.2f, median %.2f, last %.2f s", step, len(at), (at[0] - zero).Seconds(), (at[len(at)/2] - zero).Seconds(), (at[len(at)-1] - zero).Seconds())
		}
		if documents > 4+count/4 || gap > 2*time.Second {
			t.Error("that is too much")
		}
	})
}

// courseOfBoundary notes when each node takes each step of the heights around a charter's end.
func (w *world) courseOfBoundary(old *chain.Charter) map[string][]time.Duration {
	course := map[string][]time.Duration{}
	w.observer = func(e replica.Event) {
		if next := old.Successor(); next != nil && e.Height+1 >= next.From && e.Height <= next.From+1 {
			step := fmt.Sprint(e.Kind, " ", e.Height, "/", e.Round)
			course[step] = append(course[step], w.now)
		}
	}
	return course
}
