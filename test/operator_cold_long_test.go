//go:build long

package test

import (
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/test/harness"
)

// hasColdFolders holds for every other pair of seeds, from 3 and 4 on. Each restart ends a segment, which moves a moment later.
func hasColdFolders(seed uint64) bool { return (seed-1)/2%2 == 1 }

func (s *shift) addColdFolders(p *devnet.Process) {
	s.Configure(p, func(c *home.Config) {
		c.Storage.Cold, c.Storage.Hot.Duration = []string{s.t.TempDir() + "/hdd", s.t.TempDir() + "/hdd"}, 100*time.Millisecond
		for _, path := range c.Storage.Cold {
			s.Must(os.Mkdir(path, 0o700))
		}
	})
}

// coldFoldersOf returns those that a node's store has on record.
func (s *shift) coldFoldersOf(p *devnet.Process) (dirs []string) {
	folders, err := store.ColdFolders(vfs.Default, p.Dir.Store())
	s.Must(err)
	for _, f := range folders {
		dirs = append(dirs, f.Dir)
	}
	return dirs
}

// withColdBlobs returns a node that has some, and their disk. Only an archive is sure to keep any for long enough.
func (s *shift) withColdBlobs(p *devnet.Process) (_ *devnet.Process, path string) {
	if !isArchive(p) && s.retention == briefRetention {
		p = s.All[2]
	}
	s.Must(p.Stop())
	s.settle()
	s.WaitStatus(p, "has moved all that is due", func(status client.Status) bool {
		for _, c := range status.Cold {
			if c.Files > 0 {
				path = c.Path
			}
		}
		return path != "" && s.Metric(p, "barge_cold_waiting_segments") == 0
	})
	return p, path
}

func (s *shift) unmountCold(p *devnet.Process) {
	p, path := s.withColdBlobs(p)
	s.t.Log(p.Name, "runs and restarts without", path)
	mount := unmount(s.Network, path)
	s.Kill(p)
	if s.offline(p, "verify") == nil {
		s.t.Error("verify passes a store that it cannot read")
	}
	_ = s.offline(p, "prune") // It says that it could not prune that folder.
	s.Start(p)
	awaitAllButCold(s.Network, p)
	s.save(p)
	for _, b := range s.blobs {
		if status, body, err := harness.Get(blobURL(p, b)); b.isDueAt(p) && body != string(b.data) && status != 503 {
			s.t.Fatalf("%s answers %d %q for the blob of block %d: %v", p.Name, status, body, b.Height, err)
		}
	}
	if s.Metric(p, "barge_damaged_reads_total") > 0 {
		s.t.Errorf("%s takes a blob for damaged", p.Name)
	}
	mount()
}

// loseCold kills the node at some moment of its recovery.
func (s *shift) loseCold(p *devnet.Process) {
	p, path := s.withColdBlobs(p)
	s.t.Log(p.Name, "has", path, "replaced")
	s.Must(os.RemoveAll(path))
	s.Must(os.Mkdir(path, 0o700))
	s.Must(s.offline(p, "cold", "lost", path, "--replaced"))
	time.Sleep(time.Duration(s.dice.IntN(2000)) * time.Millisecond)
	s.Kill(p)
}
