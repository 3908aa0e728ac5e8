package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/roster"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/internal/storage/wal"
)

func orderOf(era chain.Era) forks.Order { return forks.Order{Order: chain.Order{Era: era}} }

func TestAnOrderSettlesNoForkThatCameAfterIt(t *testing.T) {
	for eras, refused := range map[[2]chain.Era]bool{{0, 0}: false, {0, 40}: false, {30, 30}: false, {40, 40}: true} {
		h := &home.Home{Genesis: chaintest.New(1).Genesis, Dir: home.Dir(t.TempDir())}
		fork := Fork{Height: 76}
		fork.Known.Commit.Height, fork.Known.Commit.Certificate.Era = 76, eras[0]
		fork.Other.Commit.Height, fork.Other.Commit.Certificate.Era = 76, eras[1]
		text, err := json.Marshal(fork)
		if err = errors.Join(err, os.MkdirAll(h.Dir.Data(), 0o755), os.WriteFile(h.Dir.Fork(76), text, 0o644)); err != nil {
			t.Fatal(err)
		}
		if err := refuseIfForked(h, orderOf(40), slog.New(slog.DiscardHandler)); errors.Is(err, ErrFork) != refused {
			t.Errorf("with branches of the eras %v: %v", eras, err)
		}
	}
}

// A full disk or a kill leaves such a draft.
func TestADraftOfEvidenceKeepsANodeDownAndIsNamedWithItsRemedy(t *testing.T) {
	h, log := &home.Home{Genesis: chaintest.New(1).Genesis, Dir: home.Dir(t.TempDir())}, slog.New(slog.DiscardHandler)
	draft, fork := h.Dir.Fork(76)+".new", Fork{Height: 76}
	fork.Known.Commit.Height = 76
	whole, err := json.Marshal(fork)
	if err = errors.Join(err, os.MkdirAll(h.Dir.Data(), 0o755), os.WriteFile(draft, whole[:9], 0o644)); err != nil {
		t.Fatal(err)
	}
	if err := refuseIfForked(h, forks.Order{}, log); !errors.Is(err, ErrFork) || !strings.Contains(err.Error(), "move "+draft) {
		t.Errorf("with a part of the evidence: %v", err)
	}
	if err := os.WriteFile(draft, whole, 0o644); err != nil {
		t.Fatal(err)
	}
	if err := refuseIfForked(h, forks.Order{}, log); !errors.Is(err, ErrFork) {
		t.Errorf("with all of the evidence, and no order: %v", err)
	}
	if err := refuseIfForked(h, orderOf(80), log); err != nil {
		t.Errorf("with all of the evidence, and the order: %v", err)
	}
}

// The store has been moved away, so nothing else refuses the home first.
func TestASigningLogFromBeforeTheErasIsRefusedUnchanged(t *testing.T) {
	n := chaintest.New(1)
	h := &home.Home{Dir: home.Dir(t.TempDir()), Config: home.DefaultConfig(), Genesis: n.Genesis, Key: n.Keys[0]}
	h.Config.P2P.Listen, h.Config.API.Listen = "127.0.0.1:0", "127.0.0.1:0"
	log, _, err := wal.Open(vfs.Default, h.Dir.SigningLog())
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(log.Append([]byte{8, 0, 0, 0, 1, 1}), log.Close())
	before, errRead := os.ReadFile(h.Dir.SigningLog())
	if err = errors.Join(err, errRead); err != nil {
		t.Fatal(err)
	}
	err = runOnce(t.Context(), h, forks.Order{}, slog.New(slog.DiscardHandler), newSharedClock(n.Genesis), nil)
	after, _ := os.ReadFile(h.Dir.SigningLog())
	if files, _ := os.ReadDir(h.Dir.Data()); !errors.Is(err, diskerr.ErrFormat) || !bytes.Equal(before, after) || len(files) != 1 {
		t.Errorf("it ends with %v, and leaves %v and the log %x, which was %x", err, files, after, before)
	}
}

func TestARebuildLastsUntilTheLoopHasSeenItEnd(t *testing.T) {
	g := chaintest.New(1)
	whole, err := store.Open(vfs.NewMem(), "store", g.Genesis, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer whole.Close()
	n := &node{home: &home.Home{Genesis: g.Genesis, Key: g.Keys[0]}, store: whole, clock: newSharedClock(g.Genesis), roster: roster.New(roster.Config{Genesis: g.Genesis, Now: time.Now})}
	for _, rebuilding := range []bool{true, false} {
		n.view.set(replica.Status{Blocks: replica.Blocks{Rebuilding: rebuilding}}, time.Now())
		if status := n.Status(); (status.Rebuild != nil) != rebuilding {
			t.Errorf("the loop is rebuilding: %t, and the status has %+v", rebuilding, status.Rebuild)
		}
	}
}

func TestNoClientIsServedBeforeTheLoopsFirstTurn(t *testing.T) {
	h := &home.Home{Dir: home.Dir(t.TempDir()), Config: home.DefaultConfig(), Genesis: chaintest.New(1).Genesis}
	h.Config.API.Listen = "no address"
	n := &node{home: h, log: slog.New(slog.DiscardHandler), metrics: &metrics{}, hasView: make(chan struct{})}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := n.serveAPI(ctx); err != nil {
		t.Errorf("it has tried to listen: %v", err)
	}
	if close(n.hasView); n.serveAPI(t.Context()) == nil {
		t.Error("it has not tried to listen after that turn")
	}
}

func TestANodeThatHasStoppedForAForkSaysWhichOrderItLacks(t *testing.T) {
	g := chaintest.New(4)
	h := &home.Home{Genesis: g.Genesis, Dir: home.Dir(t.TempDir())}
	if err := os.MkdirAll(h.Dir.Data(), 0o755); err != nil {
		t.Fatal(err)
	}
	branch := func(namespace chain.Namespace) forks.Branch {
		header := g.Header(g.Anchor(), namespace)
		return forks.Branch{Header: header, Commit: chain.Proof{Header: header, Certificate: g.Certificate(header, 0, chain.Precommit)}}
	}
	n := &node{home: h, log: slog.New(slog.DiscardHandler)}
	stopped := n.keepIfFork(&forks.Evidence{Known: branch("a"), Other: branch("b"), Lacks: 40})
	h.Genesis = chaintest.New(1).Genesis // The evidence is then not spread, which would take 2 s.
	for _, err := range []error{stopped, refuseIfForked(h, forks.Order{}, n.log)} {
		if !errors.Is(err, ErrFork) || !strings.Contains(err.Error(), "order 40, which this node lacks") {
			t.Errorf("it says: %v", err)
		}
	}
	if err := refuseIfForked(h, orderOf(40), n.log); err != nil {
		t.Errorf("with the order: %v", err)
	}
}

func TestEvidenceIsKeptOfABlockWhoseCharterDoesNotCount(t *testing.T) {
	for _, want := range []string{"", "c"} { // The proposer has a name only if the link is known.
		g := chaintest.New(1)
		blocks, void := g.Amend(g.Anchor(), chaintest.ReplaceAll("a", "b", "c"))
		header := void.Header(blocks[len(blocks)-1].Header().Anchor(), "a")
		header.Proposer = 2
		own := forks.Branch{Header: header, Commit: chain.Proof{Header: header, Certificate: void.Certificate(header, 0, chain.Precommit)}}
		h := &home.Home{Genesis: g.Copy(), Dir: home.Dir(t.TempDir())}
		if err := errors.Join(os.MkdirAll(h.Dir.Data(), 0o755), h.Genesis.Remember(g.Links()[:len(want)]...)); err != nil {
			t.Fatal(err)
		}
		n := &node{home: h, log: slog.New(slog.DiscardHandler)}
		if err := n.keepIfFork(&forks.Evidence{Known: own, Other: own}); !errors.Is(err, ErrFork) {
			t.Fatal(err)
		}
		if fork, err := ReadFork(h.Dir.Fork(header.Height)); err != nil || fork.Known.Commit.Proposer != want {
			t.Errorf("its proposer is %q, not %q: %v", fork.Known.Commit.Proposer, want, err)
		}
	}
}
