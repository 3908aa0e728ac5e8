package sim

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// When Pebble begins a new log is up to its own random numbers, so that must cost no time and bring no fault nearer.
func TestEachBatchOfTheIndexCostsOneFsync(t *testing.T) {
	var hooked, awaited int
	disk := &mount{FS: vfs.NewMem(), synced: func(int) { awaited++ }, hook: func(_ string, do func() error) error { hooked++; return do() }}
	check(disk.MkdirAll(indexDir, 0o700))
	logs := 0
	db := must(pebble.Open(indexDir, &pebble.Options{FS: disk, MemTableSize: 256 << 10,
		EventListener: &pebble.EventListener{WALCreated: func(pebble.WALCreateInfo) { logs++ }}}))
	defer db.Close()
	hooked, awaited = 0, 0
	const batches = 60
	for i := range uint64(batches) {
		size := 20 << 10
		if i%10 == 9 {
			size = 200 << 10 // Pebble writes such a batch before it begins the new log.
		}
		check(db.Set(binary.BigEndian.AppendUint64(nil, i), make([]byte, size), pebble.Sync))
	}
	if logs < 5 || hooked != batches || awaited != batches {
		t.Errorf("%d batches in %d logs passed the hook %d times, and awaited %d fsyncs", batches, logs, hooked, awaited)
	}
}
