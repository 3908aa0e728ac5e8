package node

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
)

func TestDamageToTheEvidenceOfASettledForkKeepsNoNodeDown(t *testing.T) {
	h, log := &home.Home{Genesis: chaintest.New(1).Genesis, Dir: home.Dir(t.TempDir())}, slog.New(slog.DiscardHandler)
	fork := Fork{Height: 76}
	fork.Known.Commit.Height = 76
	whole, err := json.Marshal(fork)
	if err = errors.Join(err, os.MkdirAll(h.Dir.Data(), 0o755), os.WriteFile(h.Dir.Fork(76), whole, 0o644)); err != nil {
		t.Fatal(err)
	}
	if err := refuseIfForked(h, orderOf(80), log); err != nil {
		t.Fatalf("the order does not settle the fork: %v", err)
	}
	paths, err := h.Dir.Forks()
	for _, path := range paths {
		err = errors.Join(err, os.Truncate(path, 9))
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := refuseIfForked(h, orderOf(80), log); err != nil || len(paths) != 1 {
		t.Errorf("with %v damaged: %v", paths, err)
	}
	if err := refuseIfForked(h, orderOf(0), log); !errors.Is(err, ErrFork) {
		t.Errorf("once it has lost the order: %v", err)
	}
}
