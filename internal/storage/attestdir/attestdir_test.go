package attestdir

import (
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

func TestACrashOrDamageCostsOnlyItsOwnSlots(t *testing.T) {
	disk := vfs.NewMem()
	slots := NewSlots(disk, "slots")
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	expect := func(what string, s *Slots, want []Entry) {
		t.Helper()
		if got := s.Read(1, 1000); !reflect.DeepEqual(got, want) {
			t.Errorf("%s it has %d entries, which are not the %d expected", what, len(got), len(want))
		}
	}
	var all []Entry
	for height := uint64(200); len(all) < slotsPerWrite+9; height++ {
		if height%50 != 7 {
			all = append(all, Entry{chain.Attestation{Height: height, Signers: chain.Set{1}}, height%2 == 0})
			check(slots.Put(all[len(all)-1]))
		}
	}
	expect("while it runs", slots, all)
	expect("after a crash", NewSlots(disk, "slots"), all[:slotsPerWrite])
	check(slots.Clear(200))
	check(slots.Flush())
	expect("after a stop", NewSlots(disk, "slots"), all[1:])

	flipped := all[1].encode()
	flipped[40]++
	check(slots.writeRun(201, slices.Concat(flipped, all[9].encode())))
	expect("with one slot damaged and one misplaced", slots, all[3:])
}
