package chain_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestAKeyFileIsReadHoweverItWasSaved(t *testing.T) {
	key := chaintest.Key("writer")
	digits := fmt.Sprintf("%x", key.Seed())
	for _, file := range []string{digits, digits + "\n", "\ufeff" + digits + "\r\n"} {
		if got, err := chain.ParsePrivateKey([]byte(file)); err != nil || got.Public() != key.Public() {
			t.Errorf("%q: %v", file, err)
		}
	}
	for _, file := range []string{"", digits[:63], digits + "00", digits[:63] + "x"} {
		if _, err := chain.ParsePrivateKey([]byte(file)); err == nil || strings.Contains(err.Error(), digits[:8]) {
			t.Errorf("%q: %v", file, err)
		}
	}
}

func TestAGenesisSavedOnWindowsHasTheSameHash(t *testing.T) {
	g := chaintest.New(4).Genesis
	data, err := json.MarshalIndent(g, "", "  ")
	if err != nil {
		t.Fatal(err)
	}
	got, err := chain.ParseGenesis([]byte("\ufeff" + strings.ReplaceAll(string(data), "\n", "\r\n")))
	if err != nil || got.Hash() != g.Hash() {
		t.Errorf("it is read as another genesis: %v", err)
	}
}
