//go:build long

package test

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/barge-chain/barge/test/harness"
)

var compilesRelease = flag.Bool("compile-release", false, "compile the release from outside, which takes a minute, and not only resolve its packages")

// The release is made from a copy of the checkout, and Git is told to look for the repository there.
func TestAReleasesClientImportsAloneAndItsCommandInstalls(t *testing.T) {
	t.Parallel()
	const module = "github.com/barge-chain/barge"
	dir := t.TempDir()
	run := func(script string) string {
		t.Helper()
		var complaints strings.Builder
		sh := exec.CommandContext(t.Context(), "nice", "bash", "-euo", "pipefail", "-c", script)
		sh.Dir, sh.Stderr, sh.Env = dir, &complaints, append(os.Environ(), "ROOT="+harness.Root(), "MODULE="+module, "CGO_ENABLED=0")
		out, err := sh.Output()
		if err != nil {
			t.Fatalf("%s: %v\n%.4000s", script, err, &complaints)
		}
		return string(out)
	}
	run(`mkdir origin rollup && cd origin
		tar -C "$ROOT" -c go.mod go.sum LICENSE chain client cmd internal test/harness | tar -x
		git init -q && git config user.name test && git config user.email test@example.com && git add -A && git commit -qm copy
		"$ROOT/tools/tag.sh" v1.0.0`)

	program := `package main; import "` + module + `/client"; func main() { if _, err := client.New(client.Config{}); err == nil { panic("no genesis") } }`
	if err := os.WriteFile(filepath.Join(dir, "rollup", "main.go"), []byte(program), 0o600); err != nil {
		t.Fatal(err)
	}
	const outside = `export GOPROXY=file://$(go env GOMODCACHE)/cache/download,$(go env GOPROXY) PATH=$(go -C "$ROOT" env GOROOT)/bin:$PATH
		export GOMODCACHE=$PWD/cache GOFLAGS='-modcacherw -trimpath' GOPRIVATE=$MODULE GOBIN=$PWD
		export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=url.file://$PWD/origin.insteadOf GIT_CONFIG_VALUE_0=https://$MODULE
		cd rollup; `
	required := strings.Fields(run(outside + `go mod init rollup && go mod tidy && go build -n . && go list -m -f '{{.Path}}' all`))
	t.Logf("a program that imports the client has the modules %s", required)
	for _, path := range required {
		for _, heavy := range []string{"cockroachdb", "prometheus", "minio", "huma", "reedsolomon", "protobuf"} {
			if path == module || strings.Contains(path, heavy) {
				t.Fatalf("the client brings %s", path)
			}
		}
	}
	if run(outside + `go install -n "$MODULE/cmd/barge@latest"`); !*compilesRelease {
		return
	}
	if out := run(outside + `go run . && go install "$MODULE/cmd/barge@latest" && ../barge version`); !strings.Contains(out, "v1.0.0") {
		t.Errorf("the command that was installed says %q", out)
	}
}
