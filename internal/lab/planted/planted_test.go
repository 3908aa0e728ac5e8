package planted

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const program = `package main

func main() { say(counter{2}.next(3)) }

type counter struct{ n int }

func (c counter) next(step int) int {
	if step > 0 && // a comment
		c.n < 10 {
		return c.n + step
	}
	return c.n
}

func say(n int) { print(n) }
`

// plant writes a repository with one program and these bugs, and returns its overlay.
func plant(t *testing.T, bugs map[string]string) (root, overlay string, err error) {
	root = t.TempDir()
	files := map[string]string{"go.mod": "module example\n", "internal/count/main.go": program}
	for name, text := range bugs {
		files["internal/lab/sim/testdata/planted/"+name+".bug"] = text
	}
	for name, text := range files {
		name = filepath.Join(root, name)
		if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	loaded, err := Load(os.DirFS(root))
	if err == nil {
		overlay, _, err = Overlay(root, loaded, t.TempDir())
	}
	return root, overlay, err
}

func TestOneBuildHasEveryBugAndTurnsOnOne(t *testing.T) {
	root, overlay, err := plant(t, map[string]string{
		"minus":  "It counts down.\n\nfunc counter.next\n- c.n+step\n+ c.n - step\n",
		"lines":  "func next\n- step > 0 && c.n < 10\n+ false\n",
		"twice":  "func main.say\n+ n *= 2\n",
		"spread": "func next\n- step > 0\n+ step > 1\nfunc next\n- + step\nfunc say\n- print(n)\n+ print(-n)\n",
	})
	if err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("go", "-C", root, "build", "-overlay", overlay, "./internal/count").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for on, want := range map[string]string{"": "5", "sim/minus": "-1", "sim/lines": "2", "sim/twice": "10", "sim/spread": "-2"} {
		t.Setenv(Switch, on)
		if got, err := exec.Command(filepath.Join(root, "count")).CombinedOutput(); string(got) != want || err != nil {
			t.Errorf("with %q it printed %s, want %s: %v", on, got, want, err)
		}
	}
}

func TestABugThatDoesNotApplySaysWhy(t *testing.T) {
	for text, want := range map[string]string{
		"func say\n- c.n + step\n":                       "it may have moved to main.counter.next",
		"func next\n- c.n * step\n":                      "make the same mistake",
		"func next\n- ste\n":                             "make the same mistake",
		"func ext\n+ return 0\n":                         "there is no function ext",
		"func next\n- c.n\n":                             "fits 3 places",
		"func next\n- step > 0\nfunc next\n- 0 && c.n\n": "b.bug:3: the edit overlaps",
		"func next\n-step > 0\n":                         "b.bug:2: a line of an edit",
		"--- a/a.go\n+++ b/a.go\n":                       `no "func" line`,
	} {
		if _, _, err := plant(t, map[string]string{"b": text}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
