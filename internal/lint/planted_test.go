package lint

import (
	"os"
	"os/exec"
	"testing"

	"github.com/barge-chain/barge/internal/lab/planted"
)

// `go doc ./internal/lab/planted` says how to repair a bug that no longer applies.
func TestEveryPlantedBugApplies(t *testing.T) {
	bugs, err := planted.Load(os.DirFS("../.."))
	if err != nil || len(bugs) == 0 {
		t.Fatalf("%d bugs: %v", len(bugs), err)
	}
	overlay, packages, err := planted.Overlay("../..", bugs, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if testing.Short() {
		return
	}
	if output, err := exec.Command("go", append([]string{"-C", "../..", "build", "-overlay", overlay}, packages...)...).CombinedOutput(); err != nil {
		t.Errorf("a planted bug does not compile. Its lines count from the start of the function that it changes:\n%s", output)
	}
}
