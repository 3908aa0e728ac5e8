package history_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/history"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/internal/storage/wal"
)

func create(t *testing.T, h history.Options) (*devnet.Network, error) {
	o := devnet.DefaultOptions()
	o.History, o.Pace = h, chain.Steady
	return devnet.Init(t.TempDir(), o)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func lastSigned(t *testing.T, dir home.Dir) uint64 {
	h, err := home.Load(dir)
	check(t, err)
	log, frames, err := wal.Open(vfs.Default, dir.SigningLog())
	check(t, err)
	defer log.Close()
	s, err := signer.Open(h.Charter(), h.Key, log, frames)
	check(t, err)
	return s.Height()
}

func TestNodesHoldAValidChainThatEndsNow(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	before := chain.TimeOf(time.Now())
	n, err := create(t, history.Options{Blocks: 100, Blobs: 6, BlobSize: 1, Behind: []string{"v001", "f000"}})
	check(t, err)
	for _, node := range n.Nodes {
		dir := n.Home(node)
		if node.Name == "v001" || node.Name == "f000" {
			if files, _ := os.ReadDir(dir.Data()); len(files) > 0 {
				t.Errorf("%s is behind, but has %v", node.Name, files)
			}
			continue
		}
		check(t, store.Verify(vfs.Default, dir.Store(), n.Genesis, func(_ uint64, _ store.Bounds, damage error) { check(t, damage) }))
		s, err := store.Open(vfs.Default, dir.Store(), n.Genesis, store.Options{})
		check(t, err)
		defer s.Close()
		if tip := s.Bounds().Tip; tip.Height != 100 || tip.Time < before || tip.Time > chain.TimeOf(time.Now()) {
			t.Errorf("%s ends with %+v", node.Name, tip)
		}
		posts := map[chain.BlobRef]bool{}
		for height := uint64(1); height <= 100; height++ {
			proof, err := s.Proof(height)
			check(t, err)
			if proof.Certificate.Signers.Has(1) {
				t.Fatalf("v001 signed block %d without having a record of it", height)
			}
			for _, ref := range proof.Header.Blobs {
				posts[ref] = true
			}
		}
		if len(posts) != 600 {
			t.Errorf("only %d of 600 one-byte posts differ", len(posts))
		}
		if node.Role == home.Validator && lastSigned(t, dir) != 100 {
			t.Errorf("the signing record of %s does not reach the tip", node.Name)
		}
	}
}

func TestAValidatorThatIsBehindButWasNeededRemembersSigning(t *testing.T) {
	n, err := create(t, history.Options{Blocks: 5, BlobSize: 1, Behind: []string{"v000", "v001"}})
	check(t, err)
	if needed, spare := lastSigned(t, n.Home(n.Nodes[0])), lastSigned(t, n.Home(n.Nodes[1])); needed != 5 || spare != 0 {
		t.Fatalf("the records reach %d and %d", needed, spare)
	}
}

func TestSenselessHistoriesAreRefused(t *testing.T) {
	for want, h := range map[string]history.Options{
		"no node is called": {Blocks: 1, BlobSize: 1, Behind: []string{"v9"}},
		"add --history":     {Behind: []string{"v000"}},
		"leave one out":     {Blocks: 1, BlobSize: 1, Behind: []string{"v000", "v001", "v002", "v003", "f000", "f001"}},
		"0 to 6 blobs":      {Blocks: 1, Blobs: 7, BlobSize: 1},
		"1 to 131072 bytes": {Blocks: 1},
		"before 1970":       {Blocks: 1 << 62, BlobSize: 1},
	} {
		if _, err := create(t, h); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", h, err, want)
		}
	}
}
