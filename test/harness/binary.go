// Package harness runs networks of real barge processes for tests.
//
// A package that uses it calls [Main] from its TestMain. When a test ends its
// nodes are stopped, and it fails if one of them crashed, raced, did not stop
// cleanly or saw a validator sign twice.
package harness

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
)

var binaryDir string

// Main runs a package's tests, and then removes the binary that they used.
func Main(m *testing.M) {
	var err error
	if binaryDir, err = os.MkdirTemp("", "barge-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDir)
	m.Run()
}

// Binary returns the path of barge, built from this checkout. It has the race
// detector if the test has. With -short it skips the test.
func Binary(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("starts real processes")
	}
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// IsRaced reports whether the tests, and so barge, have the race detector.
func IsRaced() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Root returns the top folder of this checkout.
func Root() string { return root }

// root is found before any test changes its working folder, and without source paths, which -trimpath removes.
var root = func() string {
	dir, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/barge-chain/barge").Output()
	if err != nil {
		panic(fmt.Sprint("finding the checkout: ", err))
	}
	return strings.TrimSpace(string(dir))
}()

var build = sync.OnceValues(func() (string, error) {
	if binaryDir == "" {
		return "", errors.New("call harness.Main from TestMain")
	}
	// Go reuses a test's result until a file that it looked at changes, and it
	// cannot see what the compiler looks at.
	for _, folder := range []string{"chain", "client", "cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(Root(), folder), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	return compile("barge")
})

// NextBinary is [Binary] for a release that knows one more version of the protocol, and has the next number on the wire. Its source differs in those two constants alone.
func NextBinary(t testing.TB) string {
	t.Helper()
	Binary(t)
	path, err := buildNext()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var buildNext = sync.OnceValues(func() (string, error) {
	replace := map[string]string{}
	for file, constant := range map[string]string{"chain/version.go": "const CurrentVersion Version = ", "internal/net/wire/greeting.go": "const protocolNumber = "} {
		source, edited := filepath.Join(Root(), file), filepath.Join(binaryDir, filepath.Base(file))
		text, err := os.ReadFile(source)
		if err != nil {
			return "", err
		} else if !bytes.Contains(text, []byte(constant)) {
			return "", fmt.Errorf("%s lacks %q", file, constant)
		}
		if err := os.WriteFile(edited, bytes.Replace(text, []byte(constant), []byte(constant+"1 + "), 1), 0o600); err != nil {
			return "", err
		}
		replace[source] = edited
	}
	overlay := filepath.Join(binaryDir, "overlay.json")
	data, err := json.Marshal(map[string]any{"Replace": replace})
	if err := errors.Join(err, os.WriteFile(overlay, data, 0o600)); err != nil {
		return "", err
	}
	return compile("barge-next", "-overlay", overlay)
})

func compile(name string, flags ...string) (string, error) {
	path := filepath.Join(binaryDir, name)
	out, err := exec.Command("go", slices.Concat([]string{"-C", Root(), "build", fmt.Sprint("-race=", IsRaced()), "-buildvcs=false", "-o", path}, flags, []string{"./cmd/barge"})...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build barge: %w\n%s", err, out)
	}
	return path, nil
}
