package restorenote

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
)

const restoredAt, day = 1_000_000, 86_400

// machine has been restored at the true time restoredAt, 100 s after its first boot, with its clock wrong by so much.
type machine struct {
	t      *testing.T
	copies Copies
	boot   string
}

func restore(t *testing.T, wrongBy int) *machine {
	m := &machine{t, Copies{FS: vfs.NewMem(), Folders: []string{"data", "state"}}, "first"}
	if err := m.copies.Write(Note{Since: chain.Era(restoredAt + wrongBy), Written: Moment{m.boot, 100}}); err != nil {
		t.Fatal(err)
	}
	return m
}

// holds starts it with a right clock, some seconds after the restore, under an order with a date that counts from the restore too.
func (m *machine) holds(after, ordered int) bool {
	era, present := chain.Era(restoredAt+ordered), chain.Era(restoredAt+after)
	note, err := m.copies.Read(present)
	k := Kept{note, m.copies, func() chain.Era { return present }, func() Moment { return Moment{m.boot, uint64(100 + after)} }}
	if _, failure := k.Redate(era); err != nil || failure != nil {
		m.t.Fatal(err, failure)
	}
	return k.HoldsIn(era)
}

func TestOnlyAnOrderFromAfterTheRestoreEndsItsNote(t *testing.T) {
	for _, wrongBy := range []int{0, -600, -day} {
		if m := restore(t, wrongBy); !m.holds(30, -60) || m.holds(90, 1) {
			t.Errorf("with a clock that was wrong by %d s, an earlier order ends the note, or a later one does not", wrongBy)
		}
	}
}

func TestAnOrderEndsTheNoteOfAClockThatWasAhead(t *testing.T) {
	m := restore(t, day)
	if m.boot = "second"; !m.holds(30, -60) || m.holds(90, 60) {
		t.Error("an earlier order ends the note, or a later one does not")
	}
}

func TestAnOrderFromTheFutureEndsNoNoteButTheNextDoes(t *testing.T) {
	if m := restore(t, 0); !m.holds(30, 3000) || !m.holds(4000, 3000) || m.holds(60, 3001) {
		t.Error("the first order ends the note, or the second does not")
	}
}

func TestAnEarlierOrderEndsNoNoteOfASlowClockAfterAReboot(t *testing.T) {
	bug, m := known.Open(t, 13352, "ends the note"), restore(t, -600)
	if m.boot = "second"; !m.holds(30, -60) {
		bug.Error("an earlier order ends the note")
	}
}
