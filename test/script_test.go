package test

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

// TestCommandLine runs the shell sessions in testdata. Each has free ports for
// four nodes from $PORT on, and $BARGE_NODE is the first node's API.
// $NODE1 and $NODE2 are those of the next two.
func TestCommandLine(t *testing.T) {
	t.Parallel()
	binary := harness.Binary(t)
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			base, release, err := devnet.ReservePorts(4)
			if err != nil {
				return err
			}
			env.Defer(release)
			env.Setenv("PATH", filepath.Dir(binary)+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Setenv("PORT", strconv.Itoa(base))
			env.Setenv("BARGE_NODE", "http://127.0.0.1:"+strconv.Itoa(base+1))
			env.Setenv("ADDRESS", "127.0.0.1:"+strconv.Itoa(base+1))
			env.Setenv("NODE1", "http://127.0.0.1:"+strconv.Itoa(base+5))
			env.Setenv("NODE2", "http://127.0.0.1:"+strconv.Itoa(base+9))
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			// exits CODE COMMAND...
			"exits": func(ts *testscript.TestScript, _ bool, args []string) {
				if err := ts.Exec(args[1], args[2:]...); err == nil || err.Error() != "exit status "+args[0] {
					ts.Fatalf("got %v, want the exit code %s", err, args[0])
				}
			},
			// capture VARIABLE PATTERN takes the pattern's last group, or all of it, from the last output.
			"capture": func(ts *testscript.TestScript, _ bool, args []string) {
				match := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
				if match == nil {
					ts.Fatalf("the output has no %q", args[1])
				}
				ts.Setenv(args[0], match[len(match)-1])
			},
			// eventually COMMAND...
			"eventually": func(ts *testscript.TestScript, _ bool, args []string) {
				ts.Check(harness.Retry(func() error { return ts.Exec(args[0], args[1:]...) }))
			},
			// replace FILES OLD NEW changes the first OLD in each file that a pattern matches.
			"replace": func(ts *testscript.TestScript, _ bool, args []string) {
				files, err := filepath.Glob(ts.MkAbs(args[0]))
				ts.Check(err)
				changed := false
				for _, file := range files {
					text := ts.ReadFile(file)
					changed = changed || strings.Contains(text, args[1])
					ts.Check(os.WriteFile(file, []byte(strings.Replace(text, args[1], args[2], 1)), 0o600))
				}
				if !changed {
					ts.Fatalf("%s has no %q", args[0], args[1])
				}
			},
		},
	})
}
