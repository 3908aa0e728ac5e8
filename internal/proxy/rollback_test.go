package proxy

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func (w *world) goClient() *client.Client {
	return must(client.New(client.Config{Genesis: w.Genesis.Copy(), Nodes: []string{"http://0", "http://1", "http://2"}, HTTP: &http.Client{Transport: w}}))
}

func TestAGoReaderThatHasSeenNoBlockEndsAtARollback(t *testing.T) {
	for name, c := range map[string]struct{ halt, away time.Duration }{
		"a longer branch": {}, "a shorter branch": {halt: 40 * time.Second}, "away for the window": {away: 2 * retention},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				kept := w.newChain(apitest.Ordered("a"))
				kept.Enter(1000)
				kept.Halt(c.halt)
				node := w.links[0].node.Load().Node
				appendAll(w, node, must(node.OpenEpoch(w.t.Context(), "a")), []byte("given up"))
				time.Sleep(40 * time.Second)
				w.Halt(time.Hour)
				ctx, cancel := context.WithTimeout(w.t.Context(), c.away+2*time.Minute)
				defer cancel()
				reader := w.goClient()
				end := begin(func() error {
					for _, err := range reader.Records(ctx, "a", 2) {
						return err
					}
					return nil
				})
				time.Sleep(2 * time.Second)
				w.fail(dead, 0, 1, 2)
				time.Sleep(c.away)
				w.moveTo(kept)
				w.fail(nil, 0, 1, 2)
				node = w.links[0].node.Load().Node
				appendAll(w, node, must(node.OpenEpoch(w.t.Context(), "a")), []byte("in its place"), []byte("the second"))
				if err := end(); !errors.Is(err, client.ErrGivenUp) {
					w.t.Errorf("the reader first yields the error %v", err)
				}
			}, apitest.Ordered("a"))
		})
	}
}

func TestAnEpochIsFencedBeforeTheFirstBlockOfTheNextEra(t *testing.T) {
	run(t, func(w *world) {
		ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
		defer cancel()
		time.Sleep(3500 * time.Millisecond)
		node := w.links[0].node.Load().Node
		w.Halt(time.Hour)
		w.Enter(1000)
		w.Genesis.Obey(must(node.Status(ctx)).Order)
		const givenUp = 1 // The blocks that opened it are gone.
		if _, err := node.PostRecord(ctx, "a", givenUp, 2, []byte("x")); !errors.Is(err, client.ErrFenced) {
			w.t.Errorf("the node says: %v", err)
		}
	}, apitest.Ordered("a"))
}
