// Package s3 runs an S3-compatible server for tests. It is apart from package harness so that other modules need not depend on its client.
package s3

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

// The keys of every [Bucket].
const KeyID, Secret = "barge", "a-secret-for-tests"

// Bucket is an S3 bucket in a SeaweedFS server of the test's own, on loopback.
type Bucket struct {
	*devnet.Process
	URL string // for --archive
}

// Start needs the program weed, which .ci/install provides.
func Start(t testing.TB) Bucket {
	t.Helper()
	weed, err := exec.LookPath("weed")
	if err != nil {
		if weed, err = exec.LookPath(filepath.Join(harness.Root(), "bin/seaweedfs/bin/weed")); err != nil {
			t.Fatalf("run .ci/install, or put SeaweedFS's weed on the PATH: %v", err)
		}
	}
	dir, port := t.TempDir(), harness.Ports(t, 2)
	users := filepath.Join(dir, "users.json")
	const usersJSON = `{"identities":[{"name":"admin","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`
	if err := os.WriteFile(users, fmt.Appendf(nil, usersJSON, KeyID, Secret), 0o600); err != nil {
		t.Fatal(err)
	}
	command := []string{
		weed, "server", "-dir", dir, "-ip", "127.0.0.1", "-master.peers=none", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=1000", "-volume.max=100", "-volume.minFreeSpace=0", "-s3", "-s3.config", users, "-s3.port.iceberg=0",
	}
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		command = append(command, fmt.Sprintf("-%s.port=%d", part, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, port+2*i+1))
	}
	address := fmt.Sprint("127.0.0.1:", port)
	b := Bucket{harness.Program(t, "seaweedfs", command...), "s3://blobs/archive?endpoint=http://" + address}
	b.Env = []string{"TMPDIR=" + dir}
	admin, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(KeyID, Secret, ""), Region: "us-east-1", MaxRetries: 1})
	if err == nil {
		err = b.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	harness.Eventually(t, "SeaweedFS makes a bucket", func() error { return admin.MakeBucket(t.Context(), "blobs", minio.MakeBucketOptions{}) })
	return b
}

// Pause returns once the server has stopped. On a busy machine its threads go on answering for a while after the signal.
func (b Bucket) Pause() {
	b.Process.Pause()
	runs := func(path string) bool {
		status, err := os.ReadFile(path)
		return err == nil && !strings.Contains(string(status), "State:\tT")
	}
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(time.Millisecond) {
		if threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", b.PID())); !slices.ContainsFunc(threads, runs) {
			return
		}
	}
}
