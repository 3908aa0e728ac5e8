//go:build long

package test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/test/harness"
)

// A time source that is wrong by one NTP era gives the year 2163, for which Go's time.Now has no monotonic reading.
func TestAClockThatIsAnEraAheadLeavesNoTrace(t *testing.T) {
	binary, wrongClock := buildWithWrongClock(t)
	for name, startsWrong := range map[string]bool{"while the nodes run": false, "as they start": true} {
		t.Run(name, func(t *testing.T) {
			n := harness.New(t)
			for _, p := range n.All {
				p.Command[0] = binary
			}
			if !startsWrong {
				n.Start(n.All...)
				n.WaitReady(n.All...)
			}
			load := n.Load(n.All...)
			n.Must(os.WriteFile(wrongClock, nil, 0o644))
			if startsWrong {
				n.Must(n.All.Start())
			}
			time.Sleep(8 * time.Second)
			n.Must(os.Remove(wrongClock))
			n.WaitReady(n.All...)

			// A validator that returns needs answers from its peers' budgets, and the chain then needs that validator.
			restarted, lost := n.Validators[0], n.Validators[1]
			n.Kill(restarted)
			n.WaitBlocks(8, lost)
			n.Start(restarted)
			n.WaitStatus(restarted, "votes", func(s client.Status) bool { return s.Voting })
			n.Kill(lost)
			load.WaitSaved(20)
			n.Check(load.Stop(), harness.Without(n.All, lost)...)
		})
	}
}

// buildWithWrongClock builds barge against a changed package time, whose wall clock is 2^32 s ahead while a certain file exists.
func buildWithWrongClock(t *testing.T) (binary, file string) {
	check := func(output []byte, err error) string {
		t.Helper()
		if err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return string(output)
	}
	dir := t.TempDir()
	write := func(name, text string) string {
		check(nil, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
		return filepath.Join(dir, name)
	}
	binary, file = filepath.Join(dir, "barge"), filepath.Join(dir, "wrong-clock")
	t.Setenv("WRONG_CLOCK", file) // A path in the code would keep Go from caching the build.

	folder := filepath.Join(strings.TrimSpace(check(exec.Command("go", "env", "GOROOT").Output())), "src", "time")
	before, after, found := strings.Cut(check(os.ReadFile(filepath.Join(folder, "time.go"))), ":= runtimeNow()")
	if !found {
		t.Fatal("this version of Go reads the clock in another way")
	}
	overlay := check(json.Marshal(map[string]map[string]string{"Replace": {
		filepath.Join(folder, "time.go"): write("time.go", before+":= wrongNow()"+after),
		filepath.Join(folder, "wrong.go"): write("wrong.go", `package time
			import ("sync/atomic"; "syscall")
			var wrong atomic.Bool
			func init() {
				file, _ := syscall.Getenv("WRONG_CLOCK")
				look := func() { wrong.Store(syscall.Access(file, 0) == nil) }
				look()
				go func() { for { Sleep(10 * Millisecond); look() } }()
			}
			func wrongNow() (int64, int32, int64) {
				sec, nsec, mono := runtimeNow()
				if wrong.Load() {
					sec += 1 << 32
				}
				return sec, nsec, mono
			}`),
	}}))
	check(exec.Command("go", "-C", harness.Root(), "build", "-overlay", write("overlay.json", overlay), "-buildvcs=false", "-o", binary, "./cmd/barge").CombinedOutput())
	return binary, file
}
