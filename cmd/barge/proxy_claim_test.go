package main

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
)

// See bug 13403.
func TestOnlyOneProxyKeepsANamespaceInAnArchive(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, folder := range []string{"archive", "other"} {
		if err := os.Mkdir(folder, 0o755); err != nil {
			t.Fatal(err)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		claim := func(archive string, ns chain.Namespace, wantFree bool) func() {
			release, err := claimArchive(t.Context(), archive, ns, "checkpoint")
			if (err == nil) != wantFree {
				t.Fatalf("%s in %s: %v", ns, archive, err)
			}
			return release
		}
		release := claim("archive", "a", true)
		claim("other/../archive/", "a", false)
		defer claim("archive", "b", true)()
		defer claim("other", "a", true)()
		defer claim("s3://blobs/x", "a", true)()
		claim("s3://blobs/x", "a", false)
		release()
		claim("archive", "a", true)()
	})
}

// See bug 13421.
func TestAProxyWaitsForOneThatIsStopping(t *testing.T) {
	t.Chdir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		running, stop := context.WithCancel(t.Context())
		defer stop()
		release, err := claimArchive(running, "s3://blobs", "a", "checkpoint")
		if err != nil {
			t.Fatal(err)
		}
		const exitsAfter = 10 * time.Second
		time.AfterFunc(time.Second, stop)
		time.AfterFunc(exitsAfter, release)
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		next, err := claimArchive(ctx, "s3://blobs", "a", "checkpoint")
		if waited := time.Since(began); err != nil || waited < exitsAfter || waited > exitsAfter+time.Second {
			t.Fatalf("after %v: %v", waited, err)
		}
		defer next()
		if _, err := claimArchive(ctx, "s3://blobs", "a", "checkpoint"); err == nil || ctx.Err() != nil {
			t.Errorf("a third is not refused at once: %v", err)
		}
	})
}
