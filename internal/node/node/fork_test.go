package node

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
)

func TestAnOrderSettlesNoForkThatCameAfterIt(t *testing.T) {
	for eras, refused := range map[[2]chain.Era]bool{{0, 0}: false, {0, 40}: false, {30, 30}: false, {40, 40}: true} {
		h := &home.Home{Dir: home.Dir(t.TempDir())}
		h.Config.Fork.SettledThrough = 40
		fork := Fork{Height: 76}
		fork.Known.Commit.Height, fork.Known.Commit.Certificate.Era = 76, eras[0]
		fork.Other.Commit.Height, fork.Other.Commit.Certificate.Era = 76, eras[1]
		text, err := json.Marshal(fork)
		if err = errors.Join(err, os.MkdirAll(h.Dir.Data(), 0o755), os.WriteFile(h.Dir.Fork(76), text, 0o644)); err != nil {
			t.Fatal(err)
		}
		if err := refuseIfForked(h); errors.Is(err, ErrFork) != refused {
			t.Errorf("with branches of the eras %v: %v", eras, err)
		}
	}
}
