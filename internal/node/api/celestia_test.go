package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// test/rollups drives the same route with ev-node's own client.

type celestiaBlob struct {
	Data         []byte `json:"data"` // before the namespace, as an encoder that sorts would have it
	Namespace    []byte `json:"namespace"`
	Commitment   []byte `json:"commitment,omitempty"`
	ShareVersion uint8  `json:"share_version"`
	Signer       []byte `json:"signer,omitempty"`
}

func celestiaNamespace(last byte) []byte { return append(make([]byte, 28), last) }

func celestiaBlobOf(namespace byte, size int) celestiaBlob {
	return celestiaBlob{Data: randomBytes(size), Namespace: celestiaNamespace(namespace), Commitment: randomBytes(32)}
}

type celestiaError struct {
	Code    int
	Message string
	Data    client.Problem
}

func (e *celestiaError) Error() string { return e.Message }
func (e *celestiaError) Unwrap() error { return e.Data.Code }

func celestiaCall(method string, params ...any) []byte {
	return must(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 7, "method": method, "params": params}))
}

func celestia[T any](node *apitest.Node, method string, params ...any) (T, error) {
	var reply struct {
		ID     int
		Result T
		Error  *celestiaError
	}
	body := ask(node, "POST /celestia/a", celestiaCall(method, params...)).body
	if err := json.Unmarshal(body, &reply); err != nil || reply.ID != 7 { // Its client reports nothing but a wrong id.
		panic(fmt.Sprintf("%.200s: %v", body, err))
	}
	if reply.Error != nil {
		return reply.Result, reply.Error
	}
	return reply.Result, nil
}

func submit(node *apitest.Node, blobs ...celestiaBlob) (uint64, error) {
	return celestia[uint64](node, "blob.Submit", blobs, map[string]any{"gas_price": 0.002})
}

func wantBlobs(t *testing.T, node *apitest.Node, height uint64, namespaces []byte, want ...celestiaBlob) {
	t.Helper()
	var asked [][]byte
	for _, last := range namespaces {
		asked = append(asked, celestiaNamespace(last))
	}
	if got, err := celestia[[]celestiaBlob](node, "blob.GetAll", height, asked); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("block %d has %d blobs in %v, and not these %d: %v", height, len(got), namespaces, len(want), err)
	}
}

func TestASubmitIsOnePostAndComesBackAtOneHeight(t *testing.T) {
	const fillsABlob = chain.MaxBlobSize - 17 - 66
	for _, c := range []struct{ count, size, slots int }{
		{1, 1, 1}, {200, 500, 1}, {1, fillsABlob - 1, 1}, {1, fillsABlob, 3}, {2000, 300, 7}, {1, chain.MaxPayloadSize - 17 - 66, 129},
	} {
		run(t, func(t *testing.T, n *apitest.Network) {
			node, other := n.Add(), n.Add()
			var blobs []celestiaBlob
			for range c.count {
				blobs = append(blobs, celestiaBlobOf(1, c.size))
			}
			height := must(submit(node, blobs...))
			for lower := range height {
				wantBlobs(t, other, lower, []byte{1})
			}
			wantBlobs(t, other, height, []byte{1}, blobs...)
			if again := must(submit(other, blobs...)); again != height {
				t.Errorf("%+v: a retry got height %d, not %d", c, again, height)
			}
			if page := must(node.List(t.Context(), "a", 1, 0)); len(page.Receipts) != c.slots {
				t.Errorf("%+v took %d slots", c, len(page.Receipts))
			}
		}, func(p *chain.Params) { p.Retention.Duration = time.Minute })
	}
}

func TestCelestiasNamespacesLiveInsideThePaths(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		first, second, signed, bare := celestiaBlobOf(1, 10), celestiaBlobOf(2, 20), celestiaBlobOf(1, 30), celestiaBlobOf(3, 40)
		signed.ShareVersion, signed.Signer, bare.Commitment = 1, randomBytes(20), nil
		go ask(node, "POST /celestia/b", celestiaCall("blob.Submit", []celestiaBlob{celestiaBlobOf(1, 50)}))
		height := must(submit(node, first, second, signed, bare))
		sum := chain.Sum(bare.Data)
		bare.Commitment = sum[:]
		wantBlobs(t, node, height, []byte{1}, first, signed)
		wantBlobs(t, node, height, []byte{3, 2, 1}, bare, second, first, signed)
		wantBlobs(t, node, height, []byte{4})

		if got, err := celestia[celestiaBlob](node, "blob.Get", height, signed.Namespace, signed.Commitment); !reflect.DeepEqual(got, signed) {
			t.Errorf("got %+v and %v", got, err)
		}
		if _, err := celestia[celestiaBlob](node, "blob.Get", height, second.Namespace, signed.Commitment); err == nil || !strings.Contains(err.Error(), "blob: not found") {
			t.Errorf("in another namespace: %v", err)
		}
	})
}

func TestOtherPostsInItsNamespaceDoNotStopACelestiaReader(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node := t.Context(), n.Add()
		first, second := celestiaBlobOf(1, 100), celestiaBlobOf(1, 100)
		pack := must(node.BlobAt(ctx, must(submit(node, first, second)), 0))
		lie := chain.Manifest{Namespace: "a", Size: 1, Pieces: []chain.Piece{{Height: 1}}}.Blob().Bytes()
		others := must(node.PostBatch(ctx, "a", []byte("x"), lie, full(1), pack[:len(pack)-1], pack[:20], append(bytes.Clone(pack), "junk"...)))
		wantBlobs(t, node, others[0].Height, []byte{1}, first, first, second)
		wantBlobs(t, node, must(node.PostPayload(ctx, "a", randomBytes(200_000))).Height, []byte{1})
	})
}

func TestAManifestOfExpiredPiecesDoesNotStopACelestiaReader(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, b := t.Context(), n.Add(), celestiaBlobOf(1, 100)
		old := must(node.PostBatch(ctx, "a", []byte("junk")))
		pack := must(node.BlobAt(ctx, must(submit(node, b)), 0))
		time.Sleep(2 * retention)
		fresh := must(node.PostBatch(ctx, "a", chain.NewManifest(old).Blob().Bytes(), pack))
		wantBlobs(t, node, fresh[0].Height, []byte{1}, b)
	})
}

func TestASubmitGetsNoHeightAtWhichReadersPassItOver(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, b := n.Add(), celestiaBlobOf(1, 800_000)
		time.AfterFunc(time.Second, func() { n.Halt(retention * 3 / 4) }) // Between the first pieces and the last.
		wantCode(t, "a slow submit", errOf(submit(node, b)), client.ErrUnavailable)
		wantBlobs(t, node, uint64(len(n.Blocks())), []byte{1})
		time.Sleep(retention)
		wantBlobs(t, node, must(submit(node, b)), []byte{1}, b)
	})
}

func TestACelestiaReaderIsNeverToldThatAHeightIsEmptyWhenItIsNot(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, behind, archive, b := n.Add(), n.Add(), n.Add(func(c *api.Config) { c.Archive = true }), celestiaBlobOf(1, 100)
		time.Sleep(time.Second)
		behind.CutOff(client.Live)
		height := must(submit(node, b))
		want := func(node *apitest.Node, code client.Code) {
			t.Helper()
			began := time.Now()
			_, err := celestia[any](node, "blob.GetAll", height, [][]byte{b.Namespace})
			wantCode(t, "GetAll", err, code)
			if text := fmt.Sprint(err); strings.Contains(text, "blob: not found") || strings.Contains(text, "given height is from the future") || time.Since(began) > 0 {
				t.Errorf("got %s after %v", text, time.Since(began))
			}
		}
		for asked, height := range map[*apitest.Node]uint64{behind: height, node: height + 100} {
			_, err := celestia[any](asked, "blob.GetAll", height, [][]byte{b.Namespace})
			if wantCode(t, "a block that it lacks", err, client.ErrUnavailable); strings.Contains(fmt.Sprint(err), "blob: not found") || strings.Contains(fmt.Sprint(err), "from the future") != (asked == node) {
				t.Errorf("height %d gets %v", height, err)
			}
		}
		behind.Stall()
		want(behind, client.ErrUnavailable)
		wantCode(t, "a stalled node's head", errOf(celestia[any](behind, "header.NetworkHead")), client.ErrUnavailable)
		time.Sleep(2 * retention)
		want(node, client.ErrExpired)
		wantBlobs(t, archive, height, []byte{1}, b)

		// A rollup that starts late must be able to pass the empty blocks before its first.
		wantBlobs(t, node, 1, []byte{1})
		type header struct {
			Height uint64 `json:",string"`
			Header struct{ Time chain.Time }
		}
		blocks := n.Blocks()
		if got := must(celestia[header](node, "header.GetByHeight", 1)); got.Height != 1 || got.Header.Time != blocks[0].Header().Time {
			t.Errorf("header 1 is %+v", got)
		}
		if got := must(celestia[header](node, "header.NetworkHead")); got.Height != uint64(len(blocks)) {
			t.Errorf("the head is %+v, of %d blocks", got, len(blocks))
		}
	})
}

func TestCelestiaErrors(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, good := n.Add(), celestiaBlobOf(1, 10)
		for _, size := range []int{chain.MaxPayloadSize, 2 * chain.MaxPayloadSize * 5 / 8} {
			if _, err := submit(node, celestiaBlobOf(1, size)); err == nil || !strings.Contains(err.Error(), "blob: over size limit") {
				t.Errorf("%d bytes: %v", size, err)
			}
		}
		for name, spoil := range map[string]func(*celestiaBlob){
			"no data":            func(b *celestiaBlob) { b.Data = nil },
			"a short namespace":  func(b *celestiaBlob) { b.Namespace = b.Namespace[1:] },
			"a short commitment": func(b *celestiaBlob) { b.Commitment = b.Commitment[1:] },
			"no signer":          func(b *celestiaBlob) { b.ShareVersion = 1 },
			"another version":    func(b *celestiaBlob) { b.ShareVersion, b.Signer = 2, make([]byte, 40) },
		} {
			bad := good
			spoil(&bad)
			wantCode(t, name, errOf(submit(node, good, bad)), client.ErrInvalid)
		}
		wantCode(t, "no blobs", errOf(submit(node)), client.ErrInvalid)
		wantCode(t, "a long read", errOf(celestia[any](node, "blob.GetAll", []celestiaBlob{celestiaBlobOf(1, 9999)})), client.ErrInvalid)
		wantCode(t, "a height as text", errOf(celestia[any](node, "blob.GetAll", "1", [][]byte{good.Namespace})), client.ErrInvalid)
		wantCode(t, "a short namespace", errOf(celestia[any](node, "blob.GetAll", 1, [][]byte{{1}})), client.ErrInvalid)
		if _, err := celestia[any](node, "blob: not found"); err.(*celestiaError).Code != -32601 || strings.Contains(err.Error(), "not found") {
			t.Errorf("an unknown method: %+v", err)
		}
		whole := celestiaCall("blob.Submit", []celestiaBlob{celestiaBlobOf(1, 9999)})
		for _, body := range [][]byte{whole[:len(whole)-1], whole[:5000], slices.Concat(whole, whole)} {
			if a := ask(node, "POST /celestia/a", body); !bytes.Contains(a.body, []byte(`"id":7,"error":{"code":-32602`)) {
				t.Errorf("%d bytes of a call got %s", len(body), a.body)
			}
		}
		closed := n.Add(func(c *api.Config) { c.OpenPosts = false })
		ask(closed, "POST /celestia/a", whole).want(t, http.StatusUnauthorized)
		time.Sleep(time.Second)
		wantBlobs(t, closed, 1, []byte{1})
		wantNoBlobs(t, n)
	})
}

func TestAListMarksTrueManifests(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node := t.Context(), n.Add()
		payload := must(node.PostPayload(ctx, "a", randomBytes(200_000)))
		manifest := must(node.Blob(ctx, payload.Commitment))
		pieces := must(node.PostBatch(ctx, "a", []byte("x"), randomBytes(len(manifest)), slices.Concat(manifest[:len(manifest)-32], unknown[:])))
		plain := must(node.Post(ctx, "a", chain.NewManifest(pieces[:1]).Blob().Bytes()))
		must(node.Post(ctx, "b", manifest))
		if got := must(node.List(ctx, "a", 1, 0)).Manifests; !slices.Equal(got, []chain.Hash{payload.Commitment, plain.Commitment}) {
			t.Errorf("the list marks %v", got)
		}
		if got := must(node.List(ctx, "b", 1, 0)).Manifests; got != nil {
			t.Errorf("a copy in another namespace is marked: %v", got)
		}
	})
}

func TestANodeThatLagsCallsNoConfirmedHeightFuture(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, behind, b := n.Add(), n.Add(), celestiaBlobOf(1, 10)
		time.Sleep(3 * time.Second / 2)
		behind.CutOff(client.Live)
		height := must(submit(node, b))
		time.AfterFunc(time.Second/4, behind.Heal)
		wantBlobs(t, behind, height, []byte{1}, b)
	})
}

// askAmong has two writers give one commitment to blobs of one block, and reads by that.
func askAmong(t *testing.T, node *apitest.Node, commitment chain.Hash, first, second celestiaBlob) (celestiaBlob, error) {
	first.Commitment, second.Commitment = commitment[:], commitment[:]
	go submit(node, first)
	time.Sleep(time.Millisecond)
	height := must(submit(node, second))
	wantBlobs(t, node, height, []byte{1}, first, second)
	return celestia[celestiaBlob](node, "blob.Get", height, first.Namespace, first.Commitment)
}

func getAmong(t *testing.T, node *apitest.Node, commitment chain.Hash, first, second celestiaBlob) []byte {
	got, err := askAmong(t, node, commitment, first, second)
	if err != nil {
		t.Error(err)
	}
	return got.Data
}

func wantDispute(t *testing.T, node *apitest.Node, commitment chain.Hash, first, second celestiaBlob) {
	if got, err := askAmong(t, node, commitment, first, second); !strings.Contains(fmt.Sprint(err), "none bears it out") {
		t.Errorf("it gives %d bytes: %v", len(got.Data), err)
	}
}

// Celestia's commitment is a Merkle root, so anybody can find other data whose SHA-256 it is.
func TestNoLaterBlobChangesWhatACommitmentMeans(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, mine, later := n.Add(), celestiaBlobOf(1, 10), celestiaBlobOf(1, 91)
		wantDispute(t, node, chain.Hash{1}, mine, later)
		wantDispute(t, node, chain.Sum(later.Data), mine, later)

		share := append(slices.Concat(mine.Namespace, []byte{1, 0, 0, 0, 10}, mine.Data), make([]byte, 468)...)
		leaf := chain.Sum(slices.Concat([]byte{0}, mine.Namespace, share))
		later.Data = slices.Concat([]byte{0}, mine.Namespace, mine.Namespace, leaf[:])
		if got := getAmong(t, node, chain.Sum(later.Data), mine, later); !reflect.DeepEqual(got, mine.Data) {
			t.Errorf("it gives %d other bytes", len(got))
		}
	})
}

func TestBlobsWithEqualDataShareAMadeUpCommitment(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, b := n.Add(), celestiaBlobOf(1, 10)
		b.Commitment = unknown[:]
		got, err := celestia[celestiaBlob](node, "blob.Get", must(submit(node, b, b)), b.Namespace, b.Commitment)
		if err != nil || !reflect.DeepEqual(got.Data, b.Data) {
			t.Errorf("it gives %d other bytes: %v", len(got.Data), err)
		}
	})
}

func TestAnotherWritersBlobIsNotServedUnderMyCommitment(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, mine, earlier := n.Add(), celestiaBlobOf(1, 10), celestiaBlobOf(1, 20)
		if got := getAmong(t, node, chain.Sum(mine.Data), earlier, mine); !reflect.DeepEqual(got, mine.Data) {
			t.Errorf("it gives %d other bytes", len(got))
		}

		for _, isPreimage := range []bool{false, true} {
			mine = celestiaBlobOf(1, 10)
			share := append(slices.Concat(mine.Namespace, []byte{1, 0, 0, 0, 10}, mine.Data), make([]byte, 468)...)
			leaf := chain.Sum(slices.Concat([]byte{0}, mine.Namespace, share))
			top := slices.Concat([]byte{0}, mine.Namespace, mine.Namespace, leaf[:])
			if isPreimage {
				earlier.Data = top
			}
			if got := getAmong(t, node, chain.Sum(top), earlier, mine); !reflect.DeepEqual(got, mine.Data) {
				t.Errorf("under Celestia's commitment it gives %d other bytes", len(got))
			}
		}
	})
}

func TestGetFindsTheTrueBlobAmongThoseOfOneSubmit(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, blobs := n.Add(), []celestiaBlob{celestiaBlobOf(1, 10), celestiaBlobOf(2, 10), celestiaBlobOf(1, 2*chain.MaxBlobSize), celestiaBlobOf(1, 10)}
		sum := chain.Sum(blobs[2].Data)
		for i := range blobs {
			blobs[i].Commitment = sum[:]
		}
		got, err := celestia[celestiaBlob](node, "blob.Get", must(submit(node, blobs...)), blobs[2].Namespace, sum[:])
		if err != nil || !reflect.DeepEqual(got.Data, blobs[2].Data) {
			t.Errorf("it gives %d other bytes: %v", len(got.Data), err)
		}
	})
}

func TestAnotherWritersBlobIsNotServedUnderTheSHA256OfAMerkleNodesSize(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		mine, earlier := celestiaBlobOf(1, 65), celestiaBlobOf(1, 20)
		wantDispute(t, n.Add(), chain.Sum(mine.Data), earlier, mine)
	})
}
