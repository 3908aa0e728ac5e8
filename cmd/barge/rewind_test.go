package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/store"
)

func TestARewindPassesOverBlocksThatWereSkipped(t *testing.T) {
	n := chaintest.New(1)
	var blocks []chain.Block
	for parent := n.Anchor(); len(blocks) < 3; parent = blocks[len(blocks)-1].Header().Anchor() {
		blocks = append(blocks, n.Block(parent, "a", chaintest.Blob([]byte{byte(len(blocks))})))
	}
	s, err := store.Open(vfs.NewMem(), "store", n.Genesis, store.Options{Keep: n.Retention.Duration + time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	dir := t.TempDir()
	err = errors.Join(s.Commit(blocks[0]), s.Backfill(chaintest.Outlines([]*chain.Header{blocks[1].Header()})), s.FastForward(blocks[2]), saveBlobsAbove(t.Context(), s, 1, dir))
	if saved, _ := os.ReadDir(dir); err != nil || len(saved) != 1 {
		t.Errorf("it has saved %v: %v", saved, err)
	}
}

func execute(ctx context.Context, args ...string) error {
	root := newRoot()
	root.SetArgs(args)
	root.SetOut(io.Discard)
	return root.ExecuteContext(ctx)
}

// abandonedArchive returns the home of an archive that has the order of a fork, and a function that reads its tip.
// It holds blocks 1, 2, 5 and 6. It has skipped 3 and 4, and lacks the certificate of 5.
func abandonedArchive(t *testing.T) (dir string, tip func() uint64) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	net := filepath.Join(t.TempDir(), "net")
	check(execute(t.Context(), "init", "--dir", net, "--validators", "1", "--followers", "0"))
	own := home.Dir(filepath.Join(net, "v000"))
	h, err := home.Load(own)
	check(err)
	n := &chaintest.Network{Charter: h.Genesis.CharterAt(1), Keys: []chain.PrivateKey{h.Key}}
	config, err := os.ReadFile(own.Path("config.toml"))
	text := strings.Replace(string(config), "archive = false", "archive = true", 1) + "\n[fork]\nsettled_through = 9\nchosen_block = \"genesis.json\"\n"
	check(err, os.WriteFile(own.Path("config.toml"), []byte(text), 0o644))

	var blocks []chain.Block
	var headers []*chain.Header
	for parent := n.Anchor(); len(blocks) < 6; parent = headers[len(headers)-1].Anchor() {
		b := n.Block(parent, "a", chaintest.Blob([]byte{byte(len(blocks))}))
		blocks, headers = append(blocks, b), append(headers, b.Header())
	}
	open := func() *store.Store {
		s, err := store.Open(vfs.Default, own.Store(), n.Genesis, store.Options{Archive: true})
		check(err)
		return s
	}
	s := open()
	check(s.Commit(blocks[:2]...), s.Backfill(chaintest.Outlines(headers[2:5])))
	_, err = s.PutSome(blocks[4].Header().Height, blocks[4].Header(), blocks[4].Blobs())
	check(err, s.Bridge(5, blocks[5]), s.Close())
	return string(own), func() uint64 {
		s := open()
		defer s.Close()
		return s.Bounds().Tip.Height
	}
}

func TestARewindToASkippedBlockGoesToTheLastThatIsHeld(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	dir, tip := abandonedArchive(t)
	err := execute(t.Context(), "rewind", "--home", dir, "--to", "5")
	if err == nil || !strings.Contains(err.Error(), "is block 2") || tip() != 6 {
		t.Errorf("to a block without a certificate, it is at %d: %v", tip(), err)
	}
	if err := execute(t.Context(), "rewind", "--home", dir, "--to", "4"); err != nil || tip() != 2 {
		t.Errorf("to a skipped block, it is at %d: %v", tip(), err)
	}
}

func TestAnInterruptedCommandGivesNothingUp(t *testing.T) {
	dir, tip := abandonedArchive(t)
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	for _, args := range [][]string{{"rewind", "--to", "1"}, {"prune"}} {
		if err := execute(ctx, append(args, "--home", dir)...); !errors.Is(err, errInterrupted) || tip() != 6 {
			t.Errorf("%s leaves it at %d: %v", args[0], tip(), err)
		}
	}
	if err := execute(ctx, "recover", "--home", dir); err == nil || home.Dir(dir).IsRecoveryWaiting() {
		t.Errorf("recover leaves its order: %v", err)
	}
}
