package home_test

import (
	"os"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
)

func TestAMarkIsKeptOnlyInMemoryThatNobodyElseCanWrite(t *testing.T) {
	h := &home.Home{Genesis: chaintest.New(1).Genesis}
	for _, c := range []struct {
		in      string
		mode    os.FileMode
		refusal string
	}{{"/dev/shm", 0o755, ""}, {"/dev/shm", 0o777, "can write there"}, {".", 0o700, "not in memory"}} {
		dir, err := os.MkdirTemp(c.in, "mark")
		if err != nil {
			t.Fatal(err)
		}
		defer os.Remove(dir)
		if err := os.Chmod(dir, c.mode); err != nil {
			t.Fatal(err)
		}
		t.Setenv("RUNTIME_DIRECTORY", dir+":/another")
		mark, err := h.Mark()
		if c.refusal == "" && (err != nil || !strings.HasPrefix(mark.Path, dir+"/")) || c.refusal != "" && (mark.FS != nil || err == nil || !strings.Contains(err.Error(), c.refusal)) {
			t.Errorf("in %s with mode %o: %+v, %v", c.in, c.mode, mark, err)
		}
	}
}
