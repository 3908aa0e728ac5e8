//go:build long

package test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/test/harness"
)

// oldBinary builds an earlier release, with today's modules. Its archive has the files of that commit which cmd/barge needs.
func oldBinary(t *testing.T, commit string) string {
	build := exec.CommandContext(t.Context(), "nice", "bash", "-euc",
		`tar -xzf "$0/test/testdata/$1-source.tar.gz" && cp "$0"/go.{mod,sum} . && go build -buildvcs=false ./cmd/barge`, harness.Root(), commit)
	build.Dir = t.TempDir()
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, out)
	}
	return filepath.Join(build.Dir, "barge")
}

func TestAnOldBargePostSavesWhatTheChangelogSays(t *testing.T) {
	t.Parallel()
	old := oldBinary(t, "b930fe78")
	n, _ := oldNetwork(t, "b930fe78", oldhomes.Locked)
	n.Start(n.All...)
	n.WaitReady(n.All...)
	a, node := convene(t, n), n.Validators[0]
	changelog, err := os.ReadFile(filepath.Join(harness.Root(), "CHANGELOG.md"))
	if n.Must(err); !strings.Contains(string(changelog), "exits with 5, and saves neither signed posts nor large payloads") {
		t.Error("the changelog does not warn of it")
	}
	a.run(node, "namespace", "set", "signed", "--share", "1", "--writer", n.Genesis.Operator.String(), "--operator-key", a.operator)
	for ns, post := range map[chain.Namespace]struct {
		size    int
		flags   []string
		isSaved bool
	}{"plain": {1, nil, true}, "signed": {1, []string{"--key", a.operator}, false}, "payload": {3 << 20, nil, false}} {
		file := filepath.Join(t.TempDir(), "data")
		n.Must(os.WriteFile(file, harness.RandomBytes(post.size), 0o600))
		_, err := harness.Run(t, old, slices.Concat([]string{"post", string(ns), file, "--timeout", "8s", "--node", node.API, "--genesis", n.GenesisFile()}, post.flags)...)
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 5 {
			t.Errorf("the %s post ends with: %v", ns, err)
		}
		n.WaitBlocks(2, node)
		n.Eventually("the "+string(ns)+" post has ended as documented", func() error {
			page, err := harness.Client(node).List(n.Context(), ns, 0, 0)
			size := 0
			for _, r := range page.Receipts {
				size += r.Size
			}
			if err == nil && size >= post.size != post.isSaved {
				return errors.New("it has not")
			}
			return err
		})
	}
}
