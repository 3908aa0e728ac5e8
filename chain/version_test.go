package chain_test

import (
	"encoding/hex"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// These are the golden vectors of b930fe78, and stay for good.
func TestAHeaderOfVersion0KeepsItsBytesAndItsVotes(t *testing.T) {
	const encoded = "04746573749c6aa5aaa16911dcf04fd4665393f17fea5ab231cb0931afee779bab3718c534000000000000000142f0c85fa12f9106be105b047acddc0e364d9a335482ae8799bbc85c0c9a0f9b000001a2ce8bd7e8000001a2ce8bd7e8000000003b9aca00000000003b9aca00df89656972ed13ca50c7339a778c96be94c5468e088520035a4843dceabed45c00000000000000010f000206726f6c6c75707692c3ad3540bb803c020b3aee66cd8887123234ea0c6e7143c0add73ff431ed0000000306726f6c6c75703fc4ccfe745870e2c0d99f71f30ff0656c8dedd41cc1d7d3d376b0dbe685e2f300000003"
	const precommit = "0000000000000001000000000500185651d642662a874b7583b6c178cf1c485cd11b038809ace10a90217b1552b00000b28b1b6567bc0f1c6555fe47b767656d46ed520f84b381b79bedf5a83c1e6ccf99b46ba8886efb0d10baf75992d328c422d580a0d6c145f1b844819b87bbbb0a"
	net, _ := sample()
	data, _ := hex.DecodeString(encoded)
	h, err := chain.DecodeHeader(data)
	if err != nil {
		t.Fatal(err)
	}
	if got := hex.EncodeToString(h.Append(nil)); got != encoded || h.Version != 0 || h.Hash().String() != "185651d642662a874b7583b6c178cf1c485cd11b038809ace10a90217b1552b0" {
		t.Errorf("it is %s, with version %d and hash %s", got, h.Version, h.Hash())
	}
	if got := hex.EncodeToString(net.Certificate(h, 0, chain.Precommit).Votes()[0].Append(nil)); got != precommit {
		t.Errorf("the precommit is %s", got)
	}
	if err := net.ValidateHeader(net.Anchor(), h); err != nil {
		t.Error(err)
	}
}

func TestEachVersionKeepsTheRareFields(t *testing.T) {
	net, b := sample()
	for version := range chain.CurrentVersion + 1 {
		h := *chaintest.InVersion(version, b.Header())
		h.Pause, h.Doubt, h.Echo = time.Second, chain.Doubt{Date: net.Time, Left: time.Minute}, 1<<63+1
		if got, err := chain.DecodeHeader(h.Append(nil)); err != nil || !reflect.DeepEqual(*got, h) {
			t.Errorf("version %d gives %+v, %v", version, got, err)
		}
	}
}

func TestVersionsOnlyRise(t *testing.T) {
	net := chaintest.New(4)
	for parentVersion := range chain.CurrentVersion + 1 {
		parent := chaintest.InVersion(parentVersion, net.Header(net.Anchor(), "a")).Anchor()
		for version := range chain.CurrentVersion + 2 {
			err := net.ValidateHeader(parent, chaintest.InVersion(version, net.Header(parent, "a")))
			if (err == nil) != (parentVersion <= version && version <= net.Version) {
				t.Errorf("version %d after %d: %v", version, parentVersion, err)
			}
		}
	}
}

func TestALaterVersionAsksForANewerRelease(t *testing.T) {
	_, b := sample()
	if _, err := chain.DecodeHeader(chaintest.InVersion(chain.CurrentVersion+1, b.Header()).Append(nil)); !errors.Is(err, chain.ErrNewerVersion) {
		t.Error(err)
	}
}

func TestAHeaderOfVersion0IsCheckedByItsLinks(t *testing.T) {
	net, b := sample()
	for name, c := range map[string]struct {
		change func(*chain.Header)
		valid  bool
	}{
		"the uptime of another release": {func(h *chain.Header) { h.Uptime += 5 * time.Second }, true},
		"height":                        {func(h *chain.Header) { h.Height++ }, false},
		"parent":                        {func(h *chain.Header) { h.Parent[0]++ }, false},
		"chain":                         {func(h *chain.Header) { h.ChainID = "other" }, false},
		"validators":                    {func(h *chain.Header) { h.Validators[0]++ }, false},
		"registry":                      {func(h *chain.Header) { h.Registry.InForce[0]++ }, false},
		"proposer":                      {func(h *chain.Header) { h.Proposer = 4 }, false},
		"oversized":                     {func(h *chain.Header) { h.Blobs = make([]chain.BlobRef, 7) }, false},
	} {
		h := chaintest.InVersion(0, b.Header())
		c.change(h)
		if err := net.ValidateHeader(net.Anchor(), h); (err == nil) != c.valid {
			t.Errorf("%s: %v", name, err)
		}
	}
}
