//go:build release

package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/test/harness"
)

// `make release` runs this on what it has built.
func TestThePackageRunsANetworkOutsideTheCheckout(t *testing.T) {
	dir, base := t.TempDir(), harness.Ports(t, 6)
	node := client.Node{URL: fmt.Sprint("http://127.0.0.1:", base+1)}
	command := func(script string) *exec.Cmd {
		sh := exec.CommandContext(t.Context(), "sh", "-ec", script)
		sh.Dir, sh.Env = dir, append(os.Environ(), "PATH="+dir+"/usr/bin:/usr/bin:/bin", "BARGE_NODE="+node.URL,
			"RELEASE="+filepath.Join(harness.Root(), "out", "release"), "ARCH="+runtime.GOARCH)
		return sh
	}
	run := func(script string) string {
		t.Helper()
		out, err := command(script).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", script, err, out)
		}
		return string(out)
	}
	run(`(cd "$RELEASE" && sha256sum --check SHA256SUMS)
		dpkg-deb --extract "$RELEASE"/barge_*_$ARCH.deb .
		tar -xzf "$RELEASE"/barge_*_linux_$ARCH.tar.gz barge
		cmp barge usr/bin/barge
		grep '^ExecStart=/usr/bin/barge ' usr/lib/systemd/system/barge.service
		grep '^ExecStart=/usr/bin/barge ' usr/lib/systemd/system/barge-proxy.service`)

	devnet := command(fmt.Sprint("exec barge devnet --base-port ", base))
	devnet.Cancel = func() error { return devnet.Process.Signal(syscall.SIGTERM) }
	if err := devnet.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = devnet.Wait() }) // The test's end has stopped it.
	harness.Eventually(t, "the network runs", func() error { return command("barge status").Run() })
	run("echo hello | barge post demo")
	version := strings.TrimSpace(strings.TrimPrefix(run("barge version"), "barge version "))
	if status, err := node.Status(t.Context()); err != nil || status.Version != version || !strings.HasPrefix(version, "v") {
		t.Errorf("the binary is of version %s, and its node says %+v, %v", version, status, err)
	}
}
