//go:build long

package open

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func TestAnArchiveCopiesTheSoundBlobsOfABlockWithARottenOne(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(1, 1), func(o *devnet.Options) {
		o.BlockInterval, o.Retention = 100*time.Millisecond, 5*time.Second
	})
	twin, archive := n.Validators[0], n.Followers[0]
	keepAll := func(c *home.Config) { c.Storage.Archive = true }
	n.Configure(twin, keepAll)
	n.Start(n.All...)
	n.WaitReady(n.All...)
	rotten := harness.RandomBytes(1000)
	sound := n.Post(twin, "demo", rotten, harness.RandomBytes(1000))[1]
	n.WaitBlocks(130, n.All...) // The follower prunes the block, and only then becomes an archive.
	n.Must(errors.Join(twin.Stop(), archive.Stop()))
	n.Configure(archive, keepAll)
	segments, err := filepath.Glob(filepath.Join(twin.Dir.Store(), "blobs", "*.seg"))
	n.Must(err)
	for _, path := range segments {
		data, err := os.ReadFile(path)
		n.Must(err)
		n.Must(os.WriteFile(path, bytes.ReplaceAll(data, rotten, make([]byte, len(rotten))), 0o600))
	}

	n.Start(twin, archive)
	n.WaitBlocks(50, twin, archive)
	n.Eventually("the twin serves the sound blob", func() error {
		_, err := harness.Client(twin).Blob(n.Context(), sound.Commitment)
		return err
	})
	n.Eventually("the new archive serves it too", func() error {
		_, err := harness.Client(archive).Blob(n.Context(), sound.Commitment)
		return err
	})
}
