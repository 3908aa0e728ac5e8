package api_test

import (
	"errors"
	"net/http"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestASavedBatchGetsItsReceiptsAgainAfterTheLimitsShrank(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		post := func() answer {
			return ask(node, "POST /v1/namespaces/a/batches", form("1", "2", "3", "4", "5", "6"), "Content-Type", formType)
		}
		post().want(t, http.StatusOK)
		n.Amend(func(m *chain.Motion) { m.MaxBlobs, m.BlockBytes = 2, 2*chain.MaxBlobSize })
		time.Sleep(margin)
		before := slots(n)
		if again := post(); again.StatusCode == http.StatusRequestEntityTooLarge {
			t.Errorf("a batch that is saved got 413: %s", again.body)
		} else if again.want(t, http.StatusOK); slots(n) != before {
			t.Errorf("the blocks have %s blobs", slots(n))
		}
	}, longRetention)
}

// repeatInABacklog posts the same again after the pool has refused a new blob. It returns the error if that is 429.
func repeatInABacklog(t *testing.T, node *apitest.Node, post func(data []byte) (any, error), data []byte) error {
	t.Helper()
	saved := must(post(data))
	node.RefusePosts(client.ErrOverloaded)
	wantCode(t, "a new blob", errOf(node.Post(t.Context(), "a", full(2))), client.ErrOverloaded)
	if len(data) == chain.MaxBlobSize {
		wantCode(t, "a new blob by the same route", errOf(post(full(2))), client.ErrOverloaded)
	}
	node.RefusePosts(nil)
	wantCode(t, "new data before the next block", errOf(post(randomBytes(len(data)))), client.ErrOverloaded)
	again, err := post(data)
	if errors.Is(err, client.ErrOverloaded) {
		return err
	} else if !reflect.DeepEqual(again, saved) {
		t.Errorf("got %+v, %v", again, err)
	}
	return nil
}

func TestASavedBlobGetsItsReceiptAgainInABacklogOfLargeBlocks(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, nodes := t.Context(), []*apitest.Node{n.Add(), n.Add(), n.Add(), n.Add()}
		err := errors.Join(
			repeatInABacklog(t, nodes[0], func(data []byte) (any, error) { return nodes[0].Post(ctx, "a", data) }, full(1)),
			repeatInABacklog(t, nodes[1], func(data []byte) (any, error) { return nodes[1].PostBatch(ctx, "a", data, data[1:]) }, full(3)),
			repeatInABacklog(t, nodes[2], func(data []byte) (any, error) { return nodes[2].PostPayload(ctx, "a", data) }, randomBytes(1<<20)),
			repeatInABacklog(t, nodes[3], func(data []byte) (any, error) {
				a := ask(nodes[3], "POST /v1/namespaces/a/blobs", data, pairs(signNow(n, nodes[3], n.Keys[1], "a", data))...)
				if a.StatusCode != http.StatusOK {
					return nil, problemIn(a).Code
				}
				return a.body, nil
			}, full(4)),
		)
		if err != nil {
			t.Errorf("a post that is saved got 429: %v", err)
		}
	}, withManyBlobs, longRetention)
}

func TestALongBatchGetsItsReceiptsAgainInABacklogOfLargeBlocks(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		post := func(data []byte) (any, error) {
			return node.PostBatch(t.Context(), "a", slices.Collect(slices.Chunk(data, chain.MaxBlobSize))...)
		}
		saved := randomBytes(2 << 20)
		if err := repeatInABacklog(t, node, post, saved); err != nil {
			t.Error(err)
		}
		wantCode(t, "new blobs behind a saved one", errOf(post(append(saved[:chain.MaxBlobSize], randomBytes(1<<20)...))), client.ErrOverloaded)
	}, withManyBlobs, longRetention)
}

func TestALargeUnsignedPostGetsItsReceiptAgainInABacklogOfLargeBlocks(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		bug, node := known.Open(t, 2308, "got 429"), n.Add()
		if err := repeatInABacklog(t, node, func(data []byte) (any, error) { return node.PostPayload(t.Context(), "a", data) }, randomBytes(2<<20)); err != nil {
			bug.Errorf("a payload that is saved got 429: %v", err)
		}
	}, withManyBlobs, longRetention)
}

func TestAnotherWriterDoesNotChooseAPayloadsFormat(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, payload := n.Add(), chain.NewPayload([][]byte{full(1), full(2)})
		pieces := must(node.PostBatch(t.Context(), "a", payload.Pieces[0].Bytes(), payload.Pieces[1].Bytes()))
		must(node.Post(t.Context(), "a", payload.Manifest(pieces).Blob().Bytes()))
		if r := must(node.PostPayload(t.Context(), "a", append(full(1), full(2)...))); r.Commitment != payload.ManifestIn("a").Blob().Commitment() {
			t.Errorf("the receipt is for another manifest: %+v", r)
		}
	}, longRetention, chaintest.Unstated)
}

// savedBeforeTheUpgrade returns a payload, the receipt of its manifest, and a node that has just been upgraded.
func savedBeforeTheUpgrade(n *apitest.Network) (chain.Payload, chain.Receipt, *apitest.Node) {
	payload := chain.NewPayload([][]byte{full(1), full(2)})
	saved := n.SealUnversioned("a", payload.Manifest(n.SealUnversioned("a", payload.Pieces...)).Blob())[0]
	node := n.Add()
	time.Sleep(3 * time.Second)
	return payload, saved, node
}

func TestAPayloadWithAnOlderManifestIsNotSavedAgainByANode(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		_, saved, node := savedBeforeTheUpgrade(n)
		if again := must(node.PostPayload(t.Context(), "a", append(full(1), full(2)...))); again.Commitment != saved.Commitment || again.Height != saved.Height {
			t.Errorf("the payload was saved twice: %+v and %+v", saved, again)
		}
	}, longRetention, chaintest.Unstated)
}

func TestAPayloadWithAnOlderManifestIsNotSavedAgainByTheGoClient(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		bug := known.Open(t, 2515, "was saved twice")
		payload, saved, node := savedBeforeTheUpgrade(n)
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{node.URL}, HTTP: n.HTTP}))
		if again := must(c.PostMasked(t.Context(), "a", payload)); again.Commitment != saved.Commitment {
			bug.Errorf("the payload was saved twice: %+v and %+v", saved, again)
		}
	}, longRetention, chaintest.Unstated)
}
