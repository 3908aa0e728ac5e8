package home

import (
	"os"
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
)

func TestASignersSpareKeyIsTheOneThatItsNodeHas(t *testing.T) {
	h, dir := firstHome(t, chaintest.New(2), ""), Dir(t.TempDir()+"/signer")
	succeed(t, h.SplitOffSigner(dir, "127.0.0.1:7100"))
	signer, err := Load(dir)
	succeed(t, err)
	_, _, err = signer.FreshNetworkKey()
	succeed(t, err)
	for _, path := range dir.keyFiles(Network) { // Either may sort first.
		fresh, err := ReadKey(path)
		succeed(t, err)
		succeed(t, WriteJSON(dir.Path(freshKeyFile), fresh.Public()))
		if spare, found := signer.SpareNetworkKey(); !found || spare.Public() == fresh.Public() {
			t.Error("it takes the key that was made at the signer")
		}
	}
}

func TestAnInterruptedSplitCanBeRepeated(t *testing.T) {
	const address = "127.0.0.1:7100"
	h, dir := firstHome(t, chaintest.New(2), ""), Dir(t.TempDir()+"/signer")
	succeed(t, h.SplitOffSigner(dir, address))
	succeed(t, os.Remove(dir.Path(ConfigFile)))
	h, err := Load(h.Dir)
	if succeed(t, err); h.SplitOffSigner(Dir(t.TempDir()), address) == nil || h.SplitOffSigner(h.Dir, address) == nil {
		t.Fatal("it makes a second signer")
	}
	succeed(t, h.SplitOffSigner(dir, address))
	signer, err := Load(dir)
	if succeed(t, err); signer.Config.Signer != (Signer{Listen: ListenAddress(address)}) {
		t.Errorf("the signer's settings are %+v", signer.Config.Signer)
	}
}
