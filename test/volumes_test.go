package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/barge-chain/barge/test/harness"
)

// A fresh ext4 volume has a folder lost+found that only root can read, and other file systems add files of their own.
func TestANodeRunsWithAFreshVolumeOnAnyOfItsFolders(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(1, 1))
	for _, p := range n.All {
		folders := []string{string(p.Dir), p.Dir.Data(), p.Dir.Store()}
		for _, name := range []string{"blobs", "index", "headers", "documents", "reserve", "tally"} {
			folders = append(folders, filepath.Join(p.Dir.Store(), name))
		}
		for _, folder := range folders {
			n.Must(os.MkdirAll(folder, 0o700))
			n.Must(os.Mkdir(filepath.Join(folder, "lost+found"), 0))
			n.Must(os.WriteFile(filepath.Join(folder, "aquota.user"), []byte("quota"), 0o600))
		}
	}
	n.Start(n.All...)
	n.WaitReady(n.All...)
	saved := n.Post(n.Followers[0], "a", []byte("kept"))
	n.Kill(n.All...)
	for _, p := range n.All {
		n.Must(verify(t, p))
	}
	n.Start(n.All...)
	n.WaitReady(n.All...)
	n.Check(saved, n.All...)
}
