//go:build long

package planted

import (
	"cmp"
	"flag"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

const root = "../../.."

var update = flag.Bool("update", false, "write into each bug's file the seed that has caught it")

// catchers has, by package, the flags of its tests and what a failure must say. Any other failure proves nothing.
var catchers = map[string]struct {
	flags   []string
	finding string
}{
	"sim":       {[]string{"-seeds", "20000", "-failures", "1"}, `\w+\.go:\d+: .*|BROKEN.*`},
	"checker":   {[]string{"-size", "short"}, `[a-z][a-z ]* is broken.*`},
	"adversary": {[]string{"-seeds", "1"}, `\d* honest rounds.*`},
	"mesh":      {nil, `\w+\.go:\d+: .*`},
}

var failedSeed = regexp.MustCompile(`: seed (\d+): `)

// For one bug: go test -tags long ./internal/lab/planted -v -run 'Caught/sim/ignored-lock'
func TestEveryBugIsCaught(t *testing.T) {
	bugs, err := Load(os.DirFS(root))
	if err != nil {
		t.Fatal(err)
	}
	scratch := t.TempDir()
	overlay, _, err := Overlay(root, bugs, scratch)
	if err != nil {
		t.Fatal(err)
	}
	builds := map[string]func() ([]byte, error){}
	for _, bug := range bugs {
		program := filepath.Join(scratch, path.Base(bug.Package)+".test")
		if builds[program] == nil {
			builds[program] = sync.OnceValues(exec.Command("go", "-C", root, "test", "-c", "-vet=off", "-overlay", overlay, "-o", program, "./"+bug.Package).CombinedOutput)
		}
		build := builds[program]
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			if output, err := build(); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
			trial{t, bug, program}.catch()
		})
	}
}

type trial struct {
	*testing.T
	bug     Bug
	program string
}

func (t trial) catch() {
	catcher, known := catchers[path.Base(t.bug.Package)]
	if !known {
		t.Fatalf("%s is not among the catchers", t.bug.Package)
	}
	output, passed := "", true
	if t.bug.Seed != "" {
		// Any change to the node's timing gives a seed another path, so it gets many timings of the network. One core stops at the first that fails.
		if output, passed = t.run(t.bug.Name, exactly(t.bug.Seed, "-seeds", "1", "-timings", "128", "-failures", "1", "-test.cpu", "1")...); passed {
			t.Logf("seed %s no longer catches it, which costs a search: run this test with -update", t.bug.Seed)
		}
	}
	if passed {
		output, passed = t.run(t.bug.Name, catcher.flags...)
	}
	if passed {
		t.Fatalf("missed:\n%s", output)
	}
	findings := regexp.MustCompile(catcher.finding).FindAllString(output, 2)
	if findings == nil || !strings.Contains("\n"+output, "\n--- FAIL") || strings.Contains("\n"+output, "\npanic:") {
		t.Fatalf("the run failed without saying what it found:\n%s", output)
	}
	t.Logf("caught: %.200s", strings.Join(findings, " "))
	if t.bug.Test == "" {
		t.checkSeed(output)
	}
}

// checkSeed shows that the seed which has failed passes without the bug. For a named test, the package's own run shows that.
func (t trial) checkSeed(output string) {
	seed := failedSeed.FindStringSubmatch(output)
	if seed == nil {
		t.Fatalf("the run failed, but no seed did:\n%s", output)
	}
	if output, passed := t.run("", exactly(seed[1], "-seeds", "1")...); !passed {
		t.Fatalf("seed %s fails without the bug too:\n%s", seed[1], output)
	}
	if *update {
		name := filepath.Join(root, t.bug.File)
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		lines := slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool { return strings.HasPrefix(line, "Seed: ") })
		lines = slices.Insert(lines, max(0, slices.Index(lines, "")), "Seed: "+seed[1])
		if err := os.WriteFile(name, []byte(strings.Join(lines, "\n")), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

// run runs the bug's test with the named bug turned on, or with none.
func (t trial) run(on string, flags ...string) (output string, passed bool) {
	cmd := exec.CommandContext(t.Context(), t.program, append([]string{"-test.run", "^" + cmp.Or(t.bug.Test, "TestSeeds") + "$"}, flags...)...)
	cmd.Dir, cmd.Env = filepath.Join(root, t.bug.Package), append(os.Environ(), Switch+"="+on)
	printed, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Fatal(err)
	}
	return string(printed), err == nil
}

// exactly adds the flags that play a seed at the version which its own bits name.
func exactly(seed string, flags ...string) []string {
	return append(flags, "-chain-version", "1", "-from", seed)
}
