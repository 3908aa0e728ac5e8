package main

import (
	"os"
	"testing"
	"testing/synctest"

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
			release, err := claimArchive(archive, ns, "checkpoint")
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
