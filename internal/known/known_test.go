package known

import (
	"os"
	"os/exec"
	"testing"
)

// TestMarked ends as the environment says. By itself it shows a bug, as a marked test should.
func TestMarked(t *testing.T) {
	mark := Open
	if os.Getenv("MARK") == "sometimes" {
		mark = Sometimes
	}
	if mark(t, 1, "the symptom") {
		return
	}
	switch os.Getenv("ENDING") {
	case "pass":
	case "another failure":
		t.Error("a broken setup")
	case "exit":
		os.Exit(1)
	case "panic":
		panic("no verdict")
	default:
		t.Error("the symptom")
	}
}

func TestAMarkExcusesOnlyItsOwnFailure(t *testing.T) {
	for _, c := range []struct {
		mark, ending string
		isExcused    bool
	}{
		{"open", "fail", true}, {"open", "pass", false}, {"open", "exit", false}, {"open", "panic", false},
		{"sometimes", "fail", true}, {"sometimes", "pass", true}, {"sometimes", "panic", false},
		{"open", "another failure", false}, {"sometimes", "another failure", false},
	} {
		cmd := exec.Command(os.Args[0], "-test.run", "^TestMarked$")
		cmd.Env = append(os.Environ(), showBugs+"=", "MARK="+c.mark, "ENDING="+c.ending)
		if output, err := cmd.CombinedOutput(); (err == nil) != c.isExcused {
			t.Errorf("%+v: %v\n%s", c, err, output)
		}
	}
}
