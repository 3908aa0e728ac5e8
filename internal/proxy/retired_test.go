package proxy

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

func (p *running) getAll(height int) answer {
	call := map[string]any{"jsonrpc": "2.0", "id": 1, "method": "blob.GetAll", "params": []any{height, [][]byte{make([]byte, 29)}}}
	return p.do("POST", "/celestia/a", must(json.Marshal(call)))
}

func withOnlyTheGenesis(cfg *Config) { cfg.Client.Genesis = cfg.Client.Genesis.Copy() }

func TestTheArchiveAloneProvesBlocksOfRetiredCharters(t *testing.T) {
	run(t, func(w *world) {
		p := w.start(withOnlyTheGenesis)
		frames := p.putSome()
		for i := range 3 {
			w.Amend(chaintest.ReplaceAll(fmt.Sprint("n", i)))
			time.Sleep(20 * time.Second)
		}
		w.prune()
		p.wantWhole(w.Network)
		p.stop()
		w.fail(dead, 0, 1, 2)
		p = w.start(withOnlyTheGenesis)
		p.wantFrames(0, frames...)
		if _, err := (backend{p.Proxy, "a", p.archives["a"]}).Block(w.t.Context(), "a", 2); err != nil { // as for a pointer that has only a height
			w.t.Error(err)
		}
	})
}

func TestRetiredKeysCannotHideABlobFromTheProxy(t *testing.T) {
	run(t, func(w *world) {
		retired := w.Network.Network
		posted := must(w.links[0].node.Load().Post(w.t.Context(), "a", []byte("x")))
		forged := *w.Blocks()[posted.Height-1].Header()
		forged.Blobs, forged.Rows, forged.Sections, forged.Traces = nil, nil, chain.Hash{}, chain.Sum(nil)
		shown := must(json.Marshal(client.NewSection(w.Genesis, retired.Commit(&forged).Proof(), chain.Section{})))
		w.Amend(chaintest.ReplaceAll("n"))
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Path != fmt.Sprint("/v1/blocks/", posted.Height) {
				return honest()
			}
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(shown))}, nil
		}, 0, 1, 2)
		w.store.isDown.Store(true)
		if a := w.start(withOnlyTheGenesis).getAll(int(posted.Height)); !bytes.Contains(a.body, []byte(`"error"`)) {
			t.Errorf("it believes that the block is empty: %v", a)
		}
	})
}

// restoreAcrossACharter leaves the store as it was when a proxy stopped, and the checkpoint as it is after a later charter. It returns the store's last height.
func (w *world) restoreAcrossACharter(checkpoint func(*Config)) uint64 {
	p := w.start(withOnlyTheGenesis, checkpoint)
	time.Sleep(100 * time.Second)
	p.stop()
	last, backup := p.archives["a"].Report().Through, w.disk.CrashClone(vfs.CrashCloneCfg{})
	p = w.start(withOnlyTheGenesis, checkpoint)
	w.Amend(func(m *chain.Motion) { m.MaxBlobs++ })
	time.Sleep(20 * time.Second)
	p.stop()
	w.disk, w.store = backup, &faultyStore{Store: must(objects.OpenFolder(backup, "archive"))}
	return last
}

func withACheckpoint(t *testing.T) func(*Config) {
	file := filepath.Join(t.TempDir(), "checkpoint")
	return func(c *Config) { c.Client.Checkpoint = file }
}

func TestAnArchiveFromBeforeACharterServesItsHeightsWithEveryNodeDown(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		last := w.restoreAcrossACharter(checkpoint)
		w.fail(dead, 0, 1, 2)
		p := w.start(withOnlyTheGenesis, checkpoint)
		for _, height := range []uint64{2, last - 64} {
			check(t, p.stale().getAll(int(height)).has(`"result"`))
		}
	})
}

func TestAnArchiveFromBeforeACharterServesItsLastHeightWithEveryNodeDown(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		last := w.restoreAcrossACharter(checkpoint)
		w.fail(dead, 0, 1, 2)
		check(t, w.start(withOnlyTheGenesis, checkpoint).stale().getAll(int(last)).has(`"result"`))
	})
}

// readRestoredWithout reads the last height of a restored archive with every node down, after some files beside the checkpoint have been scrambled.
func (w *world) readRestoredWithout(checkpoint func(*Config), isScrambled func(name string) bool) answer {
	last := w.restoreAcrossACharter(checkpoint)
	var cfg Config
	checkpoint(&cfg)
	for _, name := range must(filepath.Glob(cfg.Client.Checkpoint + ".*")) {
		if isScrambled(name) {
			check(w.t, os.WriteFile(name, randomBytes(1<<16), 0o644))
		}
	}
	w.fail(dead, 0, 1, 2)
	return w.start(withOnlyTheGenesis, checkpoint).stale().getAll(int(last))
}

func isKeyFile(name string) bool { return strings.HasSuffix(name, "-key") }

// No file that names blocks is of any use, as if later blocks had taken its places.
func TestAnArchiveFromLongBeforeACharterServesItsLastHeightWithEveryNodeDown(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		check(t, w.readRestoredWithout(checkpoint, func(name string) bool { return !isKeyFile(name) }).has(`"result"`))
	})
}

// An earlier release's blocks have no tags, which is the same as tags of another key.
func TestAnUntaggedArchiveFromBeforeACharterServesItsLastHeightWithEveryNodeDown(t *testing.T) {
	bug, checkpoint := known.Open(t, 7622, "it is withheld"), withACheckpoint(t)
	run(t, func(w *world) {
		if err := w.readRestoredWithout(checkpoint, isKeyFile).has(`"result"`); err != nil {
			bug.Errorf("it is withheld: %v", err)
		}
	})
}

func TestAnArchiveFromBeforeACharterServesItsLastHeightInAStall(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		last := w.restoreAcrossACharter(checkpoint)
		w.Halt(time.Hour)
		for i := range w.links {
			w.links[i].node.Load().Stall()
		}
		p := w.start(withOnlyTheGenesis, checkpoint)
		time.Sleep(time.Minute)
		check(t, p.stale().getAll(int(last)).has(`"result"`))
	}, longWindow)
}
