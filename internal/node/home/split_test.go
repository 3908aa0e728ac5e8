package home

import (
	"os"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestASignersSpareKeyIsTheOneThatItsNodeHas(t *testing.T) {
	h, dir := firstHome(t, chaintest.New(2), ""), Dir(t.TempDir()+"/signer")
	succeed(t, h.SplitOffSigner(dir, "127.0.0.1:7100"))
	signer, err := Load(dir)
	succeed(t, err)
	_, _, err = signer.FreshNetworkKey(func(string) {})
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

func TestASignerDoesNotTakeTheNetworkKeyOfAnAbandonedRotation(t *testing.T) {
	h, dir := firstHome(t, chaintest.New(2), ""), Dir(t.TempDir()+"/signer")
	succeed(t, h.SplitOffSigner(dir, "127.0.0.1:7100"))
	signer, err := Load(dir)
	succeed(t, err)
	atNode, _ := signer.SpareNetworkKey()
	for age, isTaken := range map[time.Duration]bool{time.Minute: true, 24 * time.Hour: false, -24 * time.Hour: false} {
		first, _, err := signer.FreshNetworkKey(func(string) {})
		succeed(t, err)
		keys, err := dir.freshKeys()
		succeed(t, err)
		keys[len(keys)-1].Made = chain.TimeOf(time.Now().Add(-age))
		succeed(t, WriteJSON(dir.Path(freshKeyFile), keys))
		next, isNew, err := signer.FreshNetworkKey(func(string) {})
		if succeed(t, err); isNew == isTaken || (next.Public() == first.Public()) != isTaken {
			t.Errorf("with a key that is %s old, the next is new: %t", age, isNew)
		}
		if spare, _ := signer.SpareNetworkKey(); spare.Public() != atNode.Public() {
			t.Error("a plain rotation would take a key that the node may lack")
		}
	}
}

func TestASignerKnowsWhichVotingKeysHaveBeenAtItsNode(t *testing.T) {
	h, dir := firstHome(t, chaintest.New(2), ""), Dir(t.TempDir()+"/signer")
	underWay, err := h.AddVotingKey()
	if succeed(t, err); h.MayHaveBeenAtNode(underWay.Public()) {
		t.Error("a validator without a signer would rotate twice")
	}
	succeed(t, h.SplitOffSigner(dir, "127.0.0.1:7100"))
	signer, err := Load(dir)
	succeed(t, err)
	own, err := signer.AddVotingKey()
	if succeed(t, err); !signer.MayHaveBeenAtNode(underWay.Public()) || signer.MayHaveBeenAtNode(own.Public()) {
		t.Error("it does not tell the key of a rotation that was under way at the split from its own")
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

func TestARepeatedSplitTakesTheKeysOffTheNode(t *testing.T) {
	const address = "127.0.0.1:7100"
	h, dir := firstHome(t, chaintest.New(2), ""), Dir(t.TempDir()+"/signer")
	key, err := h.Dir.AddKey(Voting)
	succeed(t, err, h.SplitOffSigner(dir, address))
	succeed(t, WriteKey(h.Dir.KeyPath(Voting, key.Public()), key), writeWhole(h.Dir.SigningLog(), []byte("old")), writeWhole(dir.SigningLog(), []byte("new")))
	h, err = Load(h.Dir)
	succeed(t, err)
	succeed(t, h.SplitOffSigner(dir, address))
	if _, err := os.Stat(h.Dir.SigningLog()); err == nil || h.Dir.keyFiles(Voting) != nil {
		t.Error("the node keeps its voting key or its record")
	}
	if record, _ := os.ReadFile(dir.SigningLog()); string(record) != "new" {
		t.Errorf("the signer's record is now %q", record)
	}
	_, err = h.Dir.AddKey(Voting)
	if succeed(t, err); h.SplitOffSigner(dir, address) == nil || h.Dir.keyFiles(Voting) == nil {
		t.Error("it erases a key that the signer lacks")
	}
}

// abandonSplit leaves what a kill does just before the node's settings are written.
func abandonSplit(t *testing.T, h *Home, dir Dir, address string) {
	obstacle := h.Dir.Path(ConfigFile + ".new")
	if succeed(t, os.MkdirAll(obstacle+"/full", 0o700)); h.SplitOffSigner(dir, address) == nil {
		t.Fatal("the split was not interrupted")
	}
	succeed(t, os.RemoveAll(obstacle))
}

func TestAnInterruptedCopyIsMadeAfresh(t *testing.T) {
	const address = "127.0.0.1:7100"
	h, dir := firstHome(t, chaintest.New(2), ""), Dir(t.TempDir()+"/signer")
	erased, err := h.Dir.AddKey(Voting)
	succeed(t, err, writeWhole(h.Dir.SigningLog(), []byte("old")))
	abandonSplit(t, h, dir, address)
	if firstHome(t, chaintest.New(2), "").SplitOffSigner(dir, address) == nil {
		t.Fatal("another home takes the folder")
	}
	succeed(t, os.Truncate(dir.Path(KeyFile), 0), os.Remove(h.Dir.KeyPath(Voting, erased.Public())), writeWhole(h.Dir.SigningLog(), []byte("new")))
	succeed(t, h.SplitOffSigner(dir, address))
	_, err = Load(dir)
	if record, _ := os.ReadFile(dir.SigningLog()); err != nil || string(record) != "new" || dir.keyFiles(Voting) != nil {
		t.Errorf("the signer has the record %q and the keys %v: %v", record, dir.keyFiles(Voting), err)
	}
	if succeed(t, os.Remove(dir.Path(ConfigFile))); h.SplitOffSigner(dir, address) == nil { // h has the settings from before the split.
		t.Error("it overwrites a signer that may have run")
	}
}

func TestAnAbandonedCopyBecomesNoSecondSigner(t *testing.T) {
	const address = "127.0.0.1:7100"
	h, abandoned := firstHome(t, chaintest.New(2), ""), Dir(t.TempDir())
	abandonSplit(t, h, abandoned, address)
	succeed(t, h.SplitOffSigner(Dir(t.TempDir()), address))
	h, err := Load(h.Dir)
	if succeed(t, err); h.SplitOffSigner(abandoned, address) == nil {
		t.Error("it makes a second signer")
	}
}

func TestASignerMakesNoKeyThatItHasNotNamed(t *testing.T) {
	h := firstHome(t, chaintest.New(2), "")
	obstacle := h.Dir.Path(freshKeyFile + ".new")
	succeed(t, os.MkdirAll(obstacle+"/full", 0o700))
	if _, _, err := h.FreshNetworkKey(func(string) {}); err == nil {
		t.Fatal("it was not interrupted")
	}
	if _, found := h.SpareNetworkKey(); found {
		t.Error("it has left a key that passes for one that the node has")
	}
	succeed(t, os.RemoveAll(obstacle))
	toldFirst := false
	_, isNew, err := h.FreshNetworkKey(func(string) { toldFirst = h.Dir.keyFiles(Network) == nil })
	if succeed(t, err); !isNew || !toldFirst {
		t.Error("the key was stored before the operator was told of it")
	}
}
