package node

import (
	"log/slog"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
)

// Each lets the validator sign while one of its marks is not kept up. That mark must then prove no backup.
func TestAMarkThatIsLeftBehindProvesNothing(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *home.Home){
		"a signer beside it": func(_ *testing.T, h *home.Home) { h.Config.Signer.Listen = "127.0.0.1:0" },
		"another folder": func(t *testing.T, _ *home.Home) {
			dir, err := os.MkdirTemp("/dev/shm", "mark")
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { os.RemoveAll(dir) })
			t.Setenv("RUNTIME_DIRECTORY", dir)
		},
	} {
		t.Run(name, func(t *testing.T) {
			check := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			log := slog.New(slog.DiscardHandler)
			wasProved := func(h *home.Home) bool {
				record, _, err := openRecord(h, vfs.Default, log)
				check(err)
				defer record.Close()
				proved := record.Proved()
				check(record.Prove())
				return proved
			}
			t.Setenv("RUNTIME_DIRECTORY", "")
			h := &home.Home{Dir: home.Dir(t.TempDir()), Genesis: chaintest.New(1).Genesis}
			h.Config.Name = home.NewKey().Public().String() // No other run has its marks.
			defer os.Remove(h.MarkPath())
			check(os.Mkdir(h.Dir.Data(), 0o700))
			if wasProved(h) || !wasProved(h) {
				t.Fatal("only the second start should be proved")
			}

			moved := &home.Home{Dir: h.Dir, Genesis: h.Genesis, Config: h.Config}
			change(t, moved)
			wasProved(moved)
			if t.Setenv("RUNTIME_DIRECTORY", ""); wasProved(h) {
				t.Error("the old mark proves the record")
			}
		})
	}
}
