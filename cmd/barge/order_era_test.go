package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/storage/store"
)

const noKey = "--operator-key="

// signingDesk is the operator's machine, for a chain with two blocks.
type signingDesk struct {
	*chaintest.Network
	t             *testing.T
	genesis, key  string
	first, second chain.Block
}

func newSigningDesk(t *testing.T) *signingDesk { return newSigningDeskAfter(t, 10*time.Minute) }

// newSigningDeskAfter is for a chain that has stood still for some time.
func newSigningDeskAfter(t *testing.T, stall time.Duration) *signingDesk {
	dir, n := t.TempDir(), chaintest.New(1, func(p *chain.Params) { p.Time = now().Add(-stall) })
	d := &signingDesk{Network: n, t: t, genesis: filepath.Join(dir, home.GenesisFile), key: filepath.Join(dir, "operator.key")}
	d.first = n.Block(n.Anchor(), "a")
	d.second = n.Block(d.first.Header().Anchor(), "a")
	d.check(home.WriteJSON(d.genesis, n.Genesis), home.WriteKey(d.key, n.OperatorKey), home.NoteLaunch(d.key, n.Genesis))
	return d
}

func (d *signingDesk) check(errs ...error) {
	d.t.Helper()
	if err := errors.Join(errs...); err != nil {
		d.t.Fatal(err)
	}
}

// draft returns the file of one that was written some time ago.
func (d *signingDesk) draft(kept chain.Block, age time.Duration) string {
	path, at := filepath.Join(d.t.TempDir(), "draft.json"), time.Now().Add(-age)
	o := forks.NewOrder(d.Charter, chain.Era(at.Unix()), kept.Certified, 0, nil)
	o.Drafted = chain.TimeOf(at)
	data, err := home.EncodeOrder(d.Genesis, o)
	d.check(err, os.WriteFile(path, data, 0o600))
	return path
}

func (d *signingDesk) signTo(output, draft string, flags ...string) error {
	return execute(d.t.Context(), append([]string{"order", "--genesis", d.genesis, "--operator-key", d.key, "--output", output, "--draft", draft}, flags...)...)
}

func (d *signingDesk) sign(draft string, flags ...string) (o chain.Order) {
	path := filepath.Join(d.t.TempDir(), home.OrderFile)
	d.check(d.signTo(path, draft, flags...), home.ReadJSON(path, &o))
	return o
}

func (d *signingDesk) wantRefusal(words, draft string, flags ...string) {
	d.t.Helper()
	if err := d.signTo(filepath.Join(d.t.TempDir(), home.OrderFile), draft, flags...); err == nil || !strings.Contains(err.Error(), words) {
		d.t.Errorf("want a refusal with %q: %v", words, err)
	}
}

func (d *signingDesk) forgetOrders() {
	d.check(os.RemoveAll(d.key+signedSuffix), os.RemoveAll(d.genesis+signedSuffix), home.NoteLaunch(d.key, d.Genesis))
}

func (d *signingDesk) homeWith(blocks ...chain.Block) *home.Home {
	h := &home.Home{Dir: home.Dir(d.t.TempDir()), Config: home.DefaultConfig(), Genesis: d.Genesis, Key: d.Keys[0]}
	h.Config.Name, h.Config.P2P.Advertise = "v000", "node.example:7000"
	h.Config.Signer.Address = "127.0.0.1:1" // It lacks that signer's key, which ends a start that gets past the order.
	d.check(h.Create())
	s, err := store.Open(vfs.Default, h.Dir.Store(), d.Genesis, store.Options{})
	d.check(err)
	d.check(s.Commit(blocks...), s.Close())
	return h
}

func TestTheOrderThatIsSignedLastWins(t *testing.T) {
	for _, age := range []time.Duration{time.Minute, -time.Hour} { // The nodes' clocks may be ahead of the operator's.
		d := newSigningDesk(t)
		long, short := d.draft(d.second, age+time.Minute), d.draft(d.first, age)
		var wrong chain.Order
		file := filepath.Join(t.TempDir(), home.OrderFile)
		d.check(d.signTo(file, short), home.ReadJSON(file, &wrong))
		d.wantRefusal("another --draft", long)
		right := d.sign(long, "--draft", file)
		d.wantRefusal("write new drafts", short)
		if last := d.sign(d.draft(d.first, age-time.Second), "--draft", short); right.Era <= wrong.Era || right.Hash != d.second.Hash() || last.Era <= right.Era {
			t.Fatalf("order %d is followed by %+v and order %d", wrong.Era, right, last.Era)
		}
	}
}

func TestSigningTheSameDraftsAgainMakesNoNewOrder(t *testing.T) {
	d := newSigningDesk(t)
	long, short := d.draft(d.second, time.Minute), d.draft(d.first, time.Minute)
	order := d.sign(long, "--draft", short)
	if again := d.sign(long, "--draft", short, "--max-age", "1s"); again != order {
		t.Errorf("order %d is repeated as order %d", order.Era, again.Era)
	}
	if next := d.sign(d.draft(d.second, 0)); next.Era <= order.Era {
		t.Errorf("a new draft of the same block gives order %d after order %d", next.Era, order.Era)
	}
}

func TestAnOldDraftIsSignedOnlyOnRequest(t *testing.T) {
	d := newSigningDesk(t)
	old := d.draft(d.second, 24*time.Hour)
	if err := d.signTo(filepath.Join(t.TempDir(), home.OrderFile), old); err == nil || !strings.Contains(err.Error(), "write the draft again") {
		t.Errorf("a draft of yesterday: %v", err)
	}
	d.sign(old, "--max-age", "48h")
}

func TestANodeDoesNotStartWithAnOrderThatGivesUpBlocksFromAfterItsDraft(t *testing.T) {
	d := newSigningDesk(t)
	h := d.homeWith(d.first, d.second)
	for _, c := range []struct {
		kept chain.Block
		age  time.Duration
		want string
	}{{d.first, 20 * time.Minute, "after the order's draft"}, {d.second, 20 * time.Minute, home.LinkKeyFile}, {d.first, 0, home.LinkKeyFile}} {
		d.check(d.signTo(h.Dir.Path(home.OrderFile), d.draft(c.kept, c.age)))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		if err := execute(ctx, "node", "--home", string(h.Dir)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with a draft of block %d that is %s old: %v", c.kept.Header().Height, c.age, err)
		}
		cancel()
		d.forgetOrders()
	}
	d.check(d.signTo(h.Dir.Path(home.OrderFile), d.draft(d.first, 20*time.Minute)))
	if err := execute(t.Context(), "rewind", "--home", string(h.Dir)); err == nil || !strings.Contains(err.Error(), "after the order's draft") {
		t.Errorf("a rewind by such an order: %v", err)
	}
}

func TestADraftFromAFastClockIsRefused(t *testing.T) {
	d := newSigningDesk(t)
	d.wantRefusal("ahead of this machine's clock", d.draft(d.first, -24*time.Hour))
	for kept, want := range map[*chain.Block]string{&d.first: "ahead of this machine's clock", &d.second: home.LinkKeyFile} {
		h := d.homeWith(d.first, d.second)
		d.check(d.signTo(h.Dir.Path(home.OrderFile), d.draft(*kept, -24*time.Hour), "--max-age", "48h"))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		if err := execute(ctx, "node", "--home", string(h.Dir)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with a draft of block %d: %v", kept.Header().Height, err)
		}
		cancel()
		d.forgetOrders()
	}
}

// The draft was written yesterday, by a clock that was a day ahead. The chain then made one more block.
func TestADraftFromAFastClockGivesUpNoBlockAtItsFalseDate(t *testing.T) {
	d := newSigningDeskAfter(t, 24*time.Hour)
	h := d.homeWith(d.first, d.second)
	d.check(d.signTo(h.Dir.Path(home.OrderFile), d.draft(d.first, 0)))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := execute(ctx, "node", "--home", string(h.Dir)); err == nil || !strings.Contains(err.Error(), "only one clock") {
		t.Errorf("with the later block: %v", err)
	}
	d.check(execute(ctx, "rewind", "--home", string(h.Dir)))
	if err := execute(ctx, "node", "--home", string(h.Dir)); err == nil || !strings.Contains(err.Error(), home.LinkKeyFile) {
		t.Errorf("once the operator has given that block up: %v", err)
	}
}

func TestAnOrderFromTwoHomesGoesByTheChartersOfItsBlock(t *testing.T) {
	d := newSigningDesk(t)
	behind := d.homeWith(d.first)
	blocks, next := d.Amend(d.first.Header().Anchor(), chaintest.ReplaceAll("heir"))
	tip := next.Block(blocks[len(blocks)-1].Header().Anchor(), "a")
	ahead := d.homeWith(append(append([]chain.Block{d.first}, blocks...), tip)...)
	file := behind.Dir.Path(home.OrderFile)
	d.check(execute(t.Context(), "order", "--home", string(behind.Dir), "--home", string(ahead.Dir), "--operator-key", d.key, "--output", file))
	if order, err := home.ReadOrder(d.Copy(), file); err != nil || order.Hash != tip.Hash() {
		t.Errorf("it keeps block %d: %v", order.Height, err)
	}
}

func TestSigningAnUnsignedOrderKeepsItsEra(t *testing.T) {
	d := newSigningDesk(t)
	for _, age := range []time.Duration{2 * time.Minute, time.Minute} { // The second time, the key has signed an earlier order.
		path := d.draft(d.second, age)
		unsigned, err := home.ReadOrder(d.Genesis, path)
		d.check(err)
		if signed := d.sign(path); signed.Era != unsigned.Era {
			t.Errorf("order %d is signed as order %d", unsigned.Era, signed.Era)
		}
	}
}

func TestWithoutTheKeyTheSameDraftsGiveTheSameOrderAndOthersALaterOne(t *testing.T) {
	d := newSigningDesk(t)
	long, short := d.draft(d.second, 2*time.Minute), d.draft(d.first, time.Minute)
	wrong := d.sign(short, noKey)
	order := d.sign(long, "--draft", short, noKey)
	again, signed := d.sign(long, "--draft", short, noKey), d.sign(long, "--draft", short)
	if order.IsSigned() || order.Era <= wrong.Era || again != order || signed.Era != order.Era {
		t.Errorf("order %d is corrected by %d, which is repeated as %d and signed as %d", wrong.Era, order.Era, again.Era, signed.Era)
	}
}

func TestAnUnusedOrderGivesNoEarlierOneANewEra(t *testing.T) {
	d := newSigningDesk(t)
	a, b, short := d.draft(d.second, 3*time.Minute), d.draft(d.second, 2*time.Minute), d.draft(d.first, time.Minute)
	d.sign(a, "--draft", b, noKey)
	for _, path := range []string{a, b} {
		unsigned, err := home.ReadOrder(d.Genesis, path)
		d.check(err)
		if signed := d.sign(path); signed.Era != unsigned.Era {
			t.Errorf("order %d is signed as order %d", unsigned.Era, signed.Era)
		}
	}
	d.wantRefusal("may be in force", short)
	d.sign(a, "--draft", short, noKey)
	d.wantRefusal("may be in force", a, "--draft", b)
}

func TestARunWithoutTheKeyLetsNoOldDraftBeSigned(t *testing.T) {
	d := newSigningDesk(t)
	long, short := d.draft(d.second, time.Minute), d.draft(d.first, time.Minute)
	unsigned := d.sign(long, "--draft", short, noKey)
	d.wantRefusal("write the draft again", long, "--draft", short, "--max-age", "1s")
	signed := d.sign(long, "--draft", short)
	if again := d.sign(long, "--draft", short, "--max-age", "1s"); signed.Era != unsigned.Era || again != signed {
		t.Errorf("order %d is signed as %d, and repeated as %d", unsigned.Era, signed.Era, again.Era)
	}
}

func TestARewindToANamedBlockGivesUpBlocksFromAfterTheDraft(t *testing.T) {
	d := newSigningDesk(t)
	h := d.homeWith(d.first, d.second)
	d.check(d.signTo(h.Dir.Path(home.OrderFile), d.draft(d.first, 20*time.Minute)))
	if err := execute(t.Context(), "rewind", "--home", string(h.Dir)); err == nil || !strings.Contains(err.Error(), "rewind --to") {
		t.Errorf("without a block: %v", err)
	}
	d.check(execute(t.Context(), "rewind", "--home", string(h.Dir), "--to", "1"))
	d.check(withStore(h, func(s *store.Store) error {
		if tip := s.Bounds().Tip.Height; tip != 1 {
			t.Errorf("the node is at block %d", tip)
		}
		return nil
	}))
}

func TestAnOrdersFileNamesTheNotedOrdersThatItUndoes(t *testing.T) {
	d, path := newSigningDesk(t), filepath.Join(t.TempDir(), home.OrderFile)
	first := d.sign(d.draft(d.first, 2*time.Minute))
	d.check(d.signTo(path, d.draft(d.second, time.Minute)))
	if o, err := home.ReadOrder(d.Genesis, path); err != nil || len(o.Undone) != 1 || o.Undone[0] != first {
		t.Errorf("it names %v: %v", o.Undone, err)
	}
}
