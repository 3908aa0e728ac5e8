package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/store"
)

// homeWithRows returns one that has the first block, and the rows of some second one, which d.second then is.
func (d *signingDesk) homeWithRows(ns chain.Namespace, blob chain.Blob) *home.Home {
	d.second = d.Block(d.first.Header().Anchor(), ns, blob)
	h := d.homeWith(d.first)
	s, err := store.Open(vfs.Default, h.Dir.Store(), d.Genesis, store.Options{})
	d.check(err)
	d.check(s.StageRows(2, chaintest.Row(ns, blob)), s.Sync(), s.Close())
	return h
}

func (d *signingDesk) draftOf(h *home.Home) string {
	draft := filepath.Join(d.t.TempDir(), "draft.json")
	d.check(execute(d.t.Context(), "order", "--home", string(h.Dir), "--output", draft))
	return draft
}

func TestAnOrderCarriesALockedBlockOver(t *testing.T) {
	d := newSigningDesk(t)
	h := d.homeWithRows("a", chaintest.Blob([]byte("it has a receipt")))
	draft, file := d.draftBesideALock(h, h), h.Dir.Path(home.OrderFile)
	_, said, err := typeLine("order --draft %s --draft %s --genesis %s --operator-key %s --output %s", d.draft(d.first, 0), draft, d.genesis, d.key, file)
	d.check(err)
	o, err := home.ReadOrder(d.Copy(), file)
	if d.check(err); o.Height != 1 || o.CarriedHash() != d.second.Hash() || o.Locked != nil || !strings.Contains(said, "carries block 2") {
		t.Fatalf("it carries %s, gives up %v, and says %q", o.CarriedHash(), o.Locked, said)
	}

	other := d.Header(d.first.Header().Anchor(), "b")
	for lie, tell := range map[string]func(*wire.Order){
		"none":     func(*wire.Order) {},
		"no polka": func(m *wire.Order) { m.Carried = nil },
		"another": func(m *wire.Order) {
			m.Carried = &chain.Proof{Header: other, Certificate: d.Certificate(other, 0, chain.Prevote)}
		},
	} {
		m := o.Message()
		tell(m)
		taken, err := forks.VerifyOrder(d.Copy().NewestCharter(), m)
		if (err != nil) != (lie == "another") || taken.IsPartial != (lie == "no polka") && err == nil || lie == "none" && taken.CarriedHash() != d.second.Hash() {
			t.Errorf("with %s a peer's order carries %s, and is partial: %v: %v", lie, taken.CarriedHash(), taken.IsPartial, err)
		}
	}

	// The era has cleared the signing record, and the next order is made before its first block.
	for _, path := range h.SigningLogs() {
		d.check(os.Remove(path))
	}
	if next, _ := d.order(d.draftOf(h)); next.Era <= o.Era || next.CarriedHash() != d.second.Hash() {
		t.Errorf("the next order carries %s", next.CarriedHash())
	}
	empty := d.homeWith(d.first)
	d.check(os.Rename(file, empty.Dir.Path(home.OrderFile)))
	if next, _ := d.order(d.draftOf(empty)); !next.Carried.IsZero() || !slices.Equal(next.Locked, []signer.LockedBlock{{Height: 2, Hash: d.second.Hash()}}) {
		t.Errorf("without the blobs an order carries %s, and names %v", next.CarriedHash(), next.Locked)
	}
}

func TestAnOrderCarriesTheLockOfASignerOver(t *testing.T) {
	d := newSigningDesk(t)
	h := d.homeWithRows("a", chaintest.Blob([]byte("it has a receipt")))
	polka := chain.Proof{Header: d.second.Header(), Certificate: d.Certificate(d.second.Header(), 0, chain.Prevote)}
	d.check(h.Dir.NoteSignerLocks([]signer.Lock{{At: polka.Certificate.Position, Digest: d.second.Hash(), Polka: &polka}}))
	if o, _ := d.order(d.draftOf(h)); o.CarriedHash() != d.second.Hash() {
		t.Errorf("it carries %s", o.CarriedHash())
	}
}

func TestAnOrderCarriesALockedChangeOfTheRegistryOver(t *testing.T) {
	bug := known.Open(t, 13350, "it gives up")
	d := newSigningDesk(t)
	h := d.homeWithRows(chain.RegistryNamespace, chaintest.Blob([]byte("a change")))
	if o, _ := d.order(d.draftBesideALock(h, h)); o.Carried.IsZero() {
		bug.Errorf("it gives up %v", o.Locked)
	}
}
