//go:build long

package test

import (
	"bytes"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

func TestPostsAreRefusedBeforeTheDisksFill(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 1), func(o *devnet.Options) { o.BlockInterval = time.Second })
	small, follower := n.Validators[:2], n.Followers[0]
	var enlarge []func() error
	for _, p := range small { // Only the blobs are on the small volume.
		blobs := filepath.Join(p.Dir.Store(), "blobs")
		n.Must(os.MkdirAll(blobs, 0o755))
		makeRoom := mountVolume(t, p, blobs, "40m")
		if makeRoom == nil {
			t.Skip("it needs the right to mount a tmpfs")
		}
		enlarge = append(enlarge, makeRoom)
		n.Must(os.WriteFile(filepath.Join(blobs, "other"), make([]byte, 32<<20), 0o644))
	}
	n.Start(n.All...)
	load := n.FullLoad(n.Validators[3], follower)
	for _, p := range n.All {
		n.WaitStatus(p, "has no room", func(s client.Status) bool { return s.NoRoom != "" })
	}
	if reason := n.Status(n.Validators[3]).NoRoom; !strings.HasSuffix(reason, small[0].Name+", "+small[1].Name) {
		t.Errorf("the status says %q", reason)
	}

	n.WaitBlocks(4, n.All...)
	answer, err := http.Post(follower.API+"/v1/namespaces/a/blobs", "", bytes.NewReader(harness.RandomBytes(100)))
	n.Must(err)
	defer answer.Body.Close()
	var body bytes.Buffer
	if _, err := body.ReadFrom(answer.Body); err != nil || answer.StatusCode != http.StatusServiceUnavailable || answer.Header.Get("Retry-After") == "" || !strings.Contains(body.String(), "nearly full") {
		t.Errorf("a post gets %d, %v and %s", answer.StatusCode, answer.Header, &body)
	}
	if disk, err := vfs.Default.GetDiskUsage(filepath.Join(small[0].Dir.Store(), "blobs")); err != nil || disk.AvailBytes < 1<<20 || math.Abs(n.Metric(small[0], "barge_disk_free_bytes")-float64(disk.AvailBytes)) > 64<<10 {
		t.Errorf("the small volume has %+v, %v", disk, err)
	}
	log, err := os.ReadFile(small[0].LogPath) // The room has grown since, if a block was staged and then rejected.
	n.Must(err)
	if free, err := strconv.Atoi(matches(`add room" free_bytes=(\d+)`, string(log))[0]); err != nil || free > 4<<20 {
		t.Errorf("it was called nearly full with %d bytes free, %v", free, err)
	}
	_, err = harness.Barge(t, "end-pause", "--operator-key", filepath.Join(n.Dir, devnet.OperatorKeyFile), "--genesis", n.GenesisFile(), "--node", follower.API)
	n.Must(err)

	n.Must(enlarge[0]())
	load.WaitSaved(2)
	n.Must(enlarge[1]())
	n.Check(load.Stop(), n.All...)
}
