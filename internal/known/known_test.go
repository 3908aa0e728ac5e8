package known

import (
	"errors"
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
	bug := mark(t, 1, "the symptom")
	switch os.Getenv("ENDING") {
	case "pass":
		bug.Check(nil)
	case "another failure":
		bug.Error("a broken setup")
	case "another beside it":
		bug.Error("the symptom")
		t.Error("a lost blob")
	case "another joined to it":
		bug.Check(errors.Join(errors.New("the symptom"), errors.New("a lost blob")))
	default:
		bug.Error("the symptom")
	}
}

func TestAMarkExcusesOnlyItsOwnFailure(t *testing.T) {
	for _, c := range []struct {
		mark, ending, show string
		isExcused          bool
	}{
		{"open", "fail", "", true}, {"open", "fail", "1", false}, {"open", "pass", "", false},
		{"sometimes", "fail", "", true}, {"sometimes", "pass", "", true},
		{"open", "another failure", "", false}, {"sometimes", "another failure", "", false},
		{"open", "another beside it", "", false}, {"sometimes", "another joined to it", "", false},
	} {
		cmd := exec.Command(os.Args[0], "-test.run", "^TestMarked$")
		cmd.Env = append(os.Environ(), showBugs+"="+c.show, "MARK="+c.mark, "ENDING="+c.ending)
		if output, err := cmd.CombinedOutput(); (err == nil) != c.isExcused {
			t.Errorf("%+v: %v\n%s", c, err, output)
		}
	}
}
