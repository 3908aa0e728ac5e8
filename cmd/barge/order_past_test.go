package main

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/restorenote"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// order signs a draft, and returns the order as a node reads it that knows only the genesis.
func (d *signingDesk) order(draft string, flags ...string) (forks.Order, *chain.Genesis) {
	d.t.Helper()
	path, g := filepath.Join(d.t.TempDir(), home.OrderFile), d.Copy()
	d.check(d.signTo(path, draft, flags...))
	o, err := home.ReadOrder(g, path)
	d.check(err)
	return o, g
}

func TestAnOrderHasTheChartersOfTheOperatorsCheckpointThatItUndoes(t *testing.T) {
	d := newSigningDesk(t)
	draft := d.draft(d.first, time.Minute)
	_, later := d.Amend(d.second.Header().Anchor(), chaintest.ReplaceAll("heir"))
	d.check(home.WriteJSON(d.key+proposedSuffix, proposed{d.Hash(), 1, 0}))
	d.wantRefusal("has proposed charter 1", draft)
	d.wantRefusal("charter 1, which neither", draft, "--last-charter", "1")

	d.check(os.WriteFile(checkpointBeside(d.genesis, d.Genesis), d.Checkpoint().Append(nil), 0o600))
	o, atNode := d.order(draft)
	atPeer := d.Copy()
	passedOn, err := forks.VerifyOrder(atPeer.NewestCharter(), o.Message())
	d.check(err)
	for g, o := range map[*chain.Genesis]forks.Order{atNode: o, atPeer: passedOn} {
		o.Impose(g)
		if awaited := g.Outrunning(o.Order); len(awaited) != 1 || awaited[0].ID != later.ID || len(o.Later) != 1 || g.NewestCharter().Number != 0 {
			t.Errorf("under charter %d the era waits for %d charters", g.NewestCharter().Number, len(awaited))
		}
	}
}

func TestAnOrderFromALiarStillWaitsForTheChartersThatItUndoes(t *testing.T) {
	d := newSigningDesk(t)
	draft := d.draft(d.first, time.Minute)
	d.Amend(d.second.Header().Anchor(), chaintest.ReplaceAll("heir"))
	d.check(home.KeepCheckpoint(d.genesis, d.Genesis))
	o, _ := d.order(draft)
	for lie, tell := range map[string]func(*wire.Order){
		"none":           func(*wire.Order) {},
		"no links":       func(m *wire.Order) { m.Links = nil },
		"neither":        func(m *wire.Order) { m.Links, m.Annex = nil, nil },
		"a shorter list": func(m *wire.Order) { m.Links, m.Annex = nil, &chain.Annex{Signature: m.Annex.Signature} },
	} {
		m, g := o.Message(), d.Copy()
		tell(m)
		taken, err := forks.VerifyOrder(g.NewestCharter(), m)
		if (err != nil) != (lie == "a shorter list") {
			t.Fatalf("with %s: %v", lie, err)
		} else if err != nil {
			continue
		}
		data, err := home.EncodeOrder(g, taken)
		path, restarted := filepath.Join(t.TempDir(), home.OrderFile), d.Copy()
		d.check(err, os.WriteFile(path, data, 0o600))
		stored, err := home.ReadOrder(restarted, path)
		d.check(err)
		stored.Impose(restarted)
		if waits := len(restarted.Outrunning(stored.Order, stored.Undone...)) > 0; waits != (lie == "none") || stored.IsPartial == waits {
			t.Errorf("with %s, the era waits for the charter: %v, and for the rest of the order: %v", lie, waits, stored.IsPartial)
		}
	}
}

func TestAValidatorThatHasLostItsHomeTakesNoDraftForAnOrder(t *testing.T) {
	d := newSigningDesk(t)
	h := d.homeWith(d.first)
	file := h.Dir.Path(home.OrderFile)
	start := func(want string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := execute(ctx, "node", "--home", string(h.Dir)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q: %v", want, err)
		}
	}
	d.check(execute(t.Context(), "order", "--home", string(h.Dir), "--output", file))
	start(home.LinkKeyFile)
	d.check(h.RestoreNote().Write(restorenote.Note{Since: 1}))
	start("only a draft")
	d.check(execute(t.Context(), "order", "--home", string(h.Dir), "--in-force", "--output", file))
	start("only a draft")
	d.check(d.signTo(file, file, noKey))
	start(home.LinkKeyFile)

	h.Config.Signer.Address = ""
	if d.check(h.RestoreNote().Write(restorenote.Note{})); !h.MayHaveForgotten() {
		t.Error("a home without a signing record passes for one that has run")
	}
}

func TestABlankRecordFromBeforeTheRestoreLetsNoDraftPass(t *testing.T) {
	d := newSigningDesk(t)
	h := d.homeWith(d.first)
	h.Config.Signer.Address = ""
	log, _, err := h.OpenSigningLog(vfs.Default, wal.Mark{})
	d.check(err)
	if d.check(log.Close(), h.RestoreNote().Write(restorenote.Note{Since: 1, StoreOnly: true})); !h.MayHaveForgotten() {
		t.Error("a blank record passes for one that has survived")
	}
	if d.draftBesideALock(d.homeWith(d.first), h); h.MayHaveForgotten() {
		t.Error("a record that has survived passes for a blank one")
	}
}

func TestANodesChartersBesideTheGenesisTellAnOrderWhatItUndoes(t *testing.T) {
	d := newSigningDesk(t)
	draft := d.draft(d.first, time.Minute)
	_, later := d.Amend(d.second.Header().Anchor(), chaintest.ReplaceAll("heir"))
	d.check(home.WriteJSON(d.key+proposedSuffix, proposed{d.Hash(), 1, 0}), home.KeepCheckpoint(d.genesis, d.Genesis))
	if o, _ := d.order(draft); len(o.Later) != 1 || !changesQuorums(d.Charter, later.Charter) || changesQuorums(later.Charter, later.Charter) {
		t.Errorf("it has %d links", len(o.Later))
	}
}

func TestAProposalThatWasNeverAnnouncedHoldsNoOrderUpOnceItIsTold(t *testing.T) {
	d := newSigningDesk(t)
	d.check(home.WriteJSON(d.key+proposedSuffix, proposed{d.Hash(), 1, 0}))
	d.sign(d.draft(d.first, time.Minute), "--last-charter", "0")
}

func TestWithoutItsNotesAnOrderMustBeToldWhatItUndoes(t *testing.T) {
	d, file := newSigningDesk(t), filepath.Join(t.TempDir(), home.OrderFile)
	var first chain.Order
	d.check(d.signTo(file, d.draft(d.first, 3*time.Minute)), home.ReadJSON(file, &first))
	d.check(os.Remove(d.key+signedSuffix), os.Remove(d.genesis+signedSuffix))
	draft := d.draft(d.second, 2*time.Minute)
	for _, flags := range [][]string{nil, {noKey}, {"--last-order", file}, {"--last-charter", "0"}} {
		d.wantRefusal("Put the notes back", draft, flags...)
	}
	second, _ := d.order(draft, "--last-order", file, "--last-charter", "0")
	third, _ := d.order(d.draft(d.second, time.Minute))
	if !slices.Equal(second.Undone, []chain.Order{first}) || !slices.Equal(third.Undone, []chain.Order{first, second.Order}) {
		t.Errorf("the second order undoes %v, and the third %v", second.Undone, third.Undone)
	}
}

// draftBesideALock returns the draft of a home with the first block. The record of a home, which may be that one, is locked on the second.
func (d *signingDesk) draftBesideALock(h, withRecord *home.Home) string {
	log, frames, err := withRecord.OpenSigningLog(vfs.Default, wal.Mark{})
	d.check(err)
	record, err := signer.Open(d.Charter, d.Keys[0], log, frames)
	d.check(err)
	polka, err := d.CertifyPolka(chain.Proof{Header: d.second.Header(), Certificate: d.Certificate(d.second.Header(), 0, chain.Prevote)})
	d.check(err)
	_, err = record.Precommit(polka)
	d.check(err, log.Close())

	draft := filepath.Join(d.t.TempDir(), "draft.json")
	d.check(execute(d.t.Context(), "order", "--home", string(h.Dir), "--output", draft))
	return draft
}

func TestAnOrderNamesTheBlockThatASignerHasLocked(t *testing.T) {
	d := newSigningDesk(t)
	h, want := d.homeWith(d.first), []signer.LockedBlock{{Height: 2, Hash: d.second.Hash()}}
	d.check(h.Dir.NoteSignerLocks([]signer.Lock{{At: chain.Position{Height: 1}, Digest: d.first.Hash()}, {At: chain.Position{Height: 2}, Digest: d.second.Hash()}}))
	if o, _ := d.order(d.draftBesideALock(h, d.homeWith(d.first))); !slices.Equal(o.Locked, want) {
		t.Errorf("it names %v", o.Locked)
	}
}

func TestAnOrderNamesTheLockedBlockThatItGivesUp(t *testing.T) {
	d := newSigningDesk(t)
	d.second = d.Block(d.first.Header().Anchor(), "a", chaintest.Blob([]byte("no store has it")))
	h := d.homeWith(d.first)
	draft := d.draftBesideALock(h, h)
	if o, _ := d.order(draft); !slices.Equal(o.Locked, []signer.LockedBlock{{Height: 2, Hash: d.second.Hash()}}) {
		t.Errorf("it names %v", o.Locked)
	}
	if o, _ := d.order(draft, "--draft", d.draft(d.second, 0)); o.Locked != nil {
		t.Errorf("an order that keeps the block names %v", o.Locked)
	}
}

func TestADraftSaysThatItMustBeFinished(t *testing.T) {
	d, draft := newSigningDesk(t), filepath.Join(t.TempDir(), "draft.json")
	_, ofDraft, errDraft := typeLine("order --home %s --output %s", d.homeWith(d.first).Dir, draft)
	_, ofOrder, errOrder := typeLine("order --draft %s --genesis %s", draft, d.genesis)
	if d.check(errDraft, errOrder); !strings.Contains(ofDraft, "finish it with --draft") || strings.Contains(ofOrder, "finish it") {
		t.Errorf("the draft says %q, and the order %q", ofDraft, ofOrder)
	}
}
