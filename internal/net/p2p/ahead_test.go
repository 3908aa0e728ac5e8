package p2p

import (
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

func TestOnlyAKeyThatIsAheadIsLeftToThePeersToCheck(t *testing.T) {
	cfg := Config{Charter: chaintest.New(1).Genesis.CharterAt(1), Key: chaintest.New(2).Keys[1], Self: wire.Contact{Name: "v000", Region: "europe", Address: "node.example:7000"}}
	for _, cfg.KeyIsAhead = range []bool{false, true} {
		if _, err := helloOf(cfg); (err == nil) != cfg.KeyIsAhead {
			t.Errorf("ahead is %t, and the error is %v", cfg.KeyIsAhead, err)
		}
	}
}
