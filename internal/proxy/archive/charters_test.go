package archive

import (
	"log/slog"
	"net/http"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

type noNodes struct{}

func (noNodes) RoundTrip(*http.Request) (*http.Response, error) { return nil, http.ErrServerClosed }

func TestBlocksOfAVoidCharterStayReadable(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct{ signed, heir bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		old, n := chaintest.New(1), chaintest.New(1)
		store, err := objects.OpenFolder(vfs.NewMem(), "archive")
		check(err)
		start := func(told chain.Era) *Archive {
			reader, err := client.New(client.Config{Genesis: n.Copy(), Era: told, Nodes: []string{"http://node"}, HTTP: &http.Client{Transport: noNodes{}}})
			check(err)
			return New(reader, nil, "a", store, slog.New(slog.DiscardHandler))
		}
		save := func(a *Archive, blocks ...chain.Block) {
			for _, b := range blocks {
				if link, announces := b.Link(); announces {
					_, err := a.client.Genesis().Learn(link)
					check(err)
				}
				block, _ := withSection(b.Certified, "a", chain.NewSections(b.Header().Blobs).Of("a"))
				a.client.IsOverruled(b.Certified)
				check(a.saveBlocks(t.Context(), []Block{block}, source{}))
			}
		}

		a, kept := start(0), n.Block(n.Anchor(), "")
		givenUp, void := old.Amend(kept.Header().Anchor(), chaintest.ReplaceAll("gone"))
		more, _ := void.Amend(givenUp[len(givenUp)-1].Header().Anchor(), chaintest.ReplaceAll("gone-too"))
		givenUp = append(givenUp, more[:3]...)
		save(a, append([]chain.Block{kept}, givenUp...)...)

		var told chain.Era
		if n.Era = 5; c.signed {
			a.client.Genesis().Obey(n.SignOrder(n.OperatorKey, chain.Order{Era: n.Era, Height: 1, Hash: kept.Hash()}))
		} else {
			told = n.Era
			a = start(told)
		}
		later := []chain.Block{n.Block(kept.Header().Anchor(), "")}
		later = append(later, n.Block(later[0].Header().Anchor(), ""))
		if c.heir {
			more, _ = n.Amend(later[1].Header().Anchor(), chaintest.ReplaceAll("heir"))
			later = append(later, more[:3]...)
		}
		save(a, later...)

		for _, a := range []*Archive{a, start(told)} {
			for _, b := range slices.Concat(givenUp, later) {
				era, height := b.Certificate().Era, b.Header().Height
				held, err := a.Blocks(t.Context(), height)
				if i := slices.IndexFunc(held, func(h Block) bool { return h.Hash() == b.Hash() }); i < 0 {
					t.Fatalf("%+v: it lacks block %d of era %d: %v", c, height, era, err)
				} else if a.Proves(t.Context(), held[i]) != (era == n.Era) {
					t.Fatalf("%+v: it misjudges block %d of era %d", c, height, era)
				}
			}
		}
	}
}

func TestAVoidOperatorDoesNotJudgeTheStoredOrder(t *testing.T) {
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	old, n := chaintest.New(1), chaintest.New(1)
	store, err := objects.OpenFolder(vfs.NewMem(), "archive")
	check(nil, err)
	start := func(g *chain.Genesis, told chain.Era) *Archive {
		reader, err := client.New(client.Config{Genesis: g, Era: told, Nodes: []string{"http://node"}, HTTP: &http.Client{Transport: noNodes{}}})
		check(nil, err)
		return New(reader, nil, "a", store, slog.New(slog.DiscardHandler))
	}
	tip := n.Block(n.Anchor(), "")
	at := tip.Header().Anchor()
	old.Amend(at, func(m *chain.Motion) { m.Appoint(old.SignConsent(chaintest.Key("heir"), at)) })
	check(nil, start(old.Genesis, 0).saveCharters(t.Context()))

	n.Era = 5 // An unsigned order has undone that.
	tip = n.Block(n.Block(at, "").Header().Anchor(), "")
	n.Era = 6
	order := n.SignOrder(n.OperatorKey, chain.Order{Era: n.Era, Height: tip.Header().Height, Hash: tip.Hash(), Branch: 5})
	tip = n.Block(tip.Header().Anchor(), "")
	a := start(n.Copy(), 5)
	a.client.Genesis().Obey(order)
	block, _ := withSection(tip.Certified, "a", chain.NewSections(tip.Header().Blobs).Of("a"))
	check(nil, a.saveBlocks(t.Context(), []Block{block}, source{}))

	a = start(n.Copy(), 0)
	check(a.Blocks(t.Context(), tip.Header().Height))
	if obeyed, _ := a.client.Genesis().Obeyed(); obeyed != order {
		t.Errorf("it goes by order %d", obeyed.Era)
	}

	check(nil, start(old.Genesis, 0).loadCharters(t.Context(), false))
	if obeyed, _ := old.Obeyed(); obeyed.Era != 0 {
		t.Error("a store has made a client that knows the heir obey the replaced key")
	}
}
