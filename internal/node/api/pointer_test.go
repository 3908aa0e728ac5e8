package api_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// issued is a frame, with its pointer in the form that is issued and in the short one.
type issued struct {
	data           []byte
	pointer, short string
}

// putFrames puts a blob and a payload in the namespace a.
func putFrames(t *testing.T, node *apitest.Node) (frames []issued) {
	for size, prefix := range map[int]string{999: "0x0162", 300_000: "0x016270"} {
		data := randomBytes(size)
		pointer := ask(node, "POST /altda/a/put", data).want(t, http.StatusOK).body
		frames = append(frames, issued{data, fmt.Sprintf("%#x", pointer), fmt.Sprintf("%s%x", prefix, pointer[len(pointer)-40:])})
	}
	return frames
}

// branch starts n's chain anew under an order that keeps no block.
func branch(n *apitest.Network) *apitest.Network {
	b := apitest.New(func(p *chain.Params) { *p = n.Params })
	b.Enter(1)
	return b
}

func TestAnIssuedPointerGetsNo404UnderAnotherNamespaceOrChain(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		other := apitest.New(func(p *chain.Params) { p.ChainID = "other" })
		defer other.Close()
		node, stranger := n.Add(), other.Add()
		for _, f := range putFrames(t, node) {
			wantMeaning(t, node, "a", f.pointer, f.data, "")
			wantMeaning(t, node, "a", f.short, f.data, "")
			wantMeaning(t, node, "b", f.pointer, nil, client.ErrInvalid)
			wantMeaning(t, node, "b", f.short, nil, client.ErrUnavailable)
			wantMeaning(t, stranger, "a", f.pointer, nil, client.ErrInvalid)
			wantMeaning(t, stranger, "a", f.short, nil, client.ErrUnavailable)
		}
	})
}

func TestAnIssuedPointerGetsNo404OnAnotherBranch(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		chosen := branch(n)
		defer chosen.Close()
		stale, current := n.Add(), chosen.Add()
		lost, fresh := putFrames(t, stale), putFrames(t, current)
		time.Sleep(time.Second)
		stale.CutOff(client.Stalled)
		for node, frames := range map[*apitest.Node][]issued{stale: fresh, current: lost} {
			for _, f := range frames {
				wantMeaning(t, node, "a", f.pointer, nil, client.ErrUnavailable)
				wantMeaning(t, node, "a", f.short, nil, client.ErrUnavailable)
			}
		}
	})
}

func TestAFrameThatIsPostedAgainServesThePointerOfItsGivenUpBlock(t *testing.T) {
	const window = 2 * time.Minute
	for name, lostAfter := range map[string]time.Duration{"below the tip": 0, "far above the tip": time.Minute} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, n *apitest.Network) {
				time.Sleep(lostAfter)
				lost := putFrames(t, n.Add())
				chosen := branch(n)
				defer chosen.Close()
				entry, other := chosen.Add(), chosen.Add()
				time.Sleep(5 * time.Second)
				for _, f := range lost {
					ask(entry, "POST /altda/a/restore/"+f.pointer, nil).want(t, http.StatusOK)
					ask(entry, "POST /altda/b/put", f.data).want(t, http.StatusOK)
					wantMeaning(t, other, "a", f.pointer, nil, client.ErrUnavailable)
					ask(entry, "POST /altda/a/put", f.data).want(t, http.StatusOK)
				}
				for _, f := range lost {
					if lostAfter > 0 { // The chain must first be as high again.
						wantMeaning(t, other, "a", f.pointer, nil, client.ErrUnavailable)
					}
				}
				time.Sleep(lostAfter)
				for _, f := range lost {
					wantMeaning(t, other, "a", f.pointer, f.data, "")
					wantMeaning(t, other, "a", f.short, nil, client.ErrUnavailable)
				}
				time.Sleep(2 * window)
				for _, f := range lost {
					wantMeaning(t, other, "a", f.pointer, nil, client.ErrExpired)
				}
			}, func(p *chain.Params) { p.Retention.Duration = window })
		})
	}
}

func TestNoOtherPayloadServesThePointerOfAGivenUpOne(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		data := randomBytes(chain.MaxBlobSize + 100)
		pointer := fmt.Sprintf("%#x", ask(n.Add(), "POST /altda/a/put", data).want(t, http.StatusOK).body)
		chosen := branch(n)
		defer chosen.Close()
		node := chosen.Add()
		ask(node, "POST /altda/a/restore/"+pointer, nil).want(t, http.StatusOK)

		// A true manifest with the same first piece and mask, and another end.
		pieces := must(node.PostBatch(t.Context(), "a", masked(data)[0].Bytes(), bytes.Repeat([]byte{1}, 100)))
		forged := chain.Payload{Size: len(data), Mask: chain.Sum(data)}.Manifest(pieces)
		must(node.Payload(t.Context(), must(node.Post(t.Context(), "a", forged.Blob().Bytes())).Commitment))
		wantMeaning(t, node, "a", pointer, nil, client.ErrUnavailable)

		ask(node, "POST /altda/a/put", data).want(t, http.StatusOK)
		wantMeaning(t, node, "a", pointer, data, "")
	})
}

func TestAnOrderGivesNoFalsePointerAMeaning(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		n.Enter(1)
		node, behind := n.Add(), n.Add()
		r := must(node.Post(t.Context(), "a", []byte("x")))
		behind.CutOff(client.Live)
		time.Sleep(3 * time.Second / 2)
		pointer := pointerTo(n, "a", r.Height+1, r.Commitment)
		wantMeaning(t, node, "a", pointer, nil, client.ErrNotFound)
		wantMeaning(t, node, "a", shortPointer(r.Height+1, r.Commitment), nil, client.ErrUnavailable)
		wantMeaning(t, behind, "a", pointer, nil, client.ErrUnavailable)
		wantMeaning(t, node, "a", pointerTo(n, "a", r.Height+100, r.Commitment), nil, client.ErrUnavailable)
	})
}

// Promise L4. No block of that height, kept or given up, ever had these bytes.
func TestAPointerThatNamesNoBlockNeverMeansBytes(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		n.Enter(1)
		node := n.Add()
		r := must(node.Post(t.Context(), "a", []byte("x")))
		madeUp := pointerTo(n, "a", r.Height+2, r.Commitment)
		time.Sleep(5 * time.Second)
		if a := ask(node, "GET /altda/a/get/"+madeUp, nil); a.StatusCode == http.StatusOK {
			t.Errorf("a made-up pointer gets the bytes of another height: %q", a.body)
		}
	})
}

func TestOnlyAWriterRestoresAPointerAndOnlyThatOne(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		lost := putFrames(t, n.Add())
		chosen := branch(n)
		defer chosen.Close()
		node, closed := chosen.Add(), chosen.Add(func(c *api.Config) { c.OpenPosts = false })
		time.Sleep(5 * time.Second) // A copy at the pointer's own height needs no restoring.
		for _, f := range lost {
			ask(node, "POST /altda/a/put", f.data).want(t, http.StatusOK)
			ask(closed, "POST /altda/a/restore/"+f.pointer, nil).want(t, http.StatusUnauthorized)
			ask(node, "POST /altda/b/restore/"+f.pointer, nil).want(t, http.StatusBadRequest)
			ask(closed, "POST /altda/a/restore/"+f.short, nil).want(t, http.StatusUnauthorized)
			wantMeaning(t, closed, "a", f.pointer, nil, client.ErrUnavailable)

			ask(node, "POST /altda/a/restore/"+f.pointer, nil).want(t, http.StatusOK)
			wantMeaning(t, closed, "a", f.pointer, f.data, "")
			ofAnotherBlock := f.pointer[:16] + strings.Repeat("0", 16) + f.pointer[32:]
			wantMeaning(t, closed, "a", ofAnotherBlock, nil, client.ErrUnavailable)
		}
	})
}

// One pointer is of a block that every node has lost, and the other is made up. The chosen branch
// has nothing of either, so it must take a writer's word for both or for neither. Both then get the frame whose hash they hold.
func TestNoNodeCanTellARestoredPointerFromAMadeUpOne(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		chosen := branch(n)
		defer chosen.Close()
		node, f := chosen.Add(), putFrames(t, n.Add())[0]
		time.Sleep(5 * time.Second)
		ask(node, "POST /altda/a/put", f.data).want(t, http.StatusOK)
		for _, pointer := range []string{f.pointer, f.pointer[:16] + strings.Repeat("0", 16) + f.pointer[32:]} {
			ask(node, "POST /altda/a/restore/"+pointer, nil).want(t, http.StatusOK)
			wantMeaning(t, node, "a", pointer, f.data, "")
		}
	})
}

func TestAltDAAsksForAFallbackOnlyAfterTheStallThatItsPathNames(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, base := n.Add(), " /altda/a/fallback_after/1m"
		pointer := ask(node, "POST"+base+"/put", []byte("x")).want(t, http.StatusOK).body
		ask(node, fmt.Sprintf("GET%s/get/%#x?l1_inclusion_block_number=7", base, pointer), nil).want(t, http.StatusOK)
		ask(node, "POST"+strings.TrimSuffix(base, "m")+"/put", []byte("x")).want(t, http.StatusBadRequest)

		node.Stall()
		time.Sleep(58 * time.Second)
		began := time.Now()
		ask(node, "POST"+base+"/put", []byte("y")).want(t, http.StatusGatewayTimeout)
		ask(node, "POST /altda/a/put", []byte("y")).want(t, http.StatusServiceUnavailable)
		if took := time.Since(began); took > 0 {
			t.Errorf("a node took %v to refuse", took)
		}
		time.Sleep(2 * time.Second)
		ask(node, "POST"+base+"/put", []byte("y")).want(t, http.StatusServiceUnavailable)
	})
}

func TestAReceiptCanBeSoughtInOneNamespace(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node := t.Context(), n.Add()
		first := must(node.Post(ctx, "a", []byte("x")))
		must(node.Post(ctx, "b", []byte("x")))
		if got, err := node.ReceiptIn(ctx, "a", first.Commitment); got != first {
			t.Errorf("got %+v and %v, not %+v", got, err, first)
		}
		wantCode(t, "another namespace", errOf(node.ReceiptIn(ctx, "c", first.Commitment)), client.ErrNotFound)
		wantCode(t, "a malformed one", errOf(node.ReceiptIn(ctx, "A", first.Commitment)), client.ErrInvalid)
	})
}

func TestAShortPointerIsRestored(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		old, data := n.Add(), randomBytes(chain.MaxBlobSize+100)
		pieces := must(old.PostBatch(t.Context(), "a", masked(data)[0].Bytes(), masked(data)[1].Bytes()))
		manifest := chain.Payload{Size: len(data), Mask: chain.Sum(data)}.Manifest(pieces).Blob().Bytes()
		r := must(old.Post(t.Context(), "a", manifest))
		lost := map[string][]byte{shortPointer(r.Height, r.Commitment): manifest, fmt.Sprintf("0x016270%016x%s", r.Height, r.Commitment): data}
		chosen := branch(n)
		defer chosen.Close()
		node := chosen.Add()
		time.Sleep(5 * time.Second)
		for pointer, frame := range lost {
			wantMeaning(t, old, "a", pointer, frame, "")
			ask(node, "POST /altda/a/put", frame).want(t, http.StatusOK)
		}
		for pointer, frame := range lost {
			wantMeaning(t, node, "a", pointer, nil, client.ErrUnavailable)
			ask(node, "POST /altda/a/restore/"+pointer, nil).want(t, http.StatusOK)
			wantMeaning(t, node, "a", pointer, frame, "")
			wantMeaning(t, node, "b", pointer, nil, client.ErrUnavailable)
		}
	})
}

// The first release did not mask its pieces, so the guide has them put one by one.
func TestAShortPointerOfUnmaskedPiecesIsRestored(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		old, data := n.Add(), randomBytes(chain.MaxBlobSize+100)
		pieces := slices.Collect(slices.Chunk(data, chain.MaxBlobSize))
		manifest := chain.Payload{Size: len(data)}.Manifest(must(old.PostBatch(t.Context(), "a", pieces...))).Blob().Bytes()
		if !bytes.HasPrefix(manifest, []byte("barge/1/")) {
			t.Fatalf("the manifest is %.20q", manifest)
		}
		r := must(old.Post(t.Context(), "a", manifest))
		pointer := fmt.Sprintf("0x016270%016x%s", r.Height, r.Commitment)
		wantMeaning(t, old, "a", pointer, data, "")
		chosen := branch(n)
		defer chosen.Close()
		node := chosen.Add()
		time.Sleep(5 * time.Second)
		for _, frame := range [][]byte{data, manifest} {
			ask(node, "POST /altda/a/put", frame).want(t, http.StatusOK)
		}
		wantMeaning(t, node, "a", pointer, nil, client.ErrUnavailable)
		for _, piece := range pieces {
			ask(node, "POST /altda/a/put", piece).want(t, http.StatusOK)
		}
		ask(node, "POST /altda/a/restore/"+pointer, nil).want(t, http.StatusOK)
		wantMeaning(t, node, "a", pointer, data, "")
	})
}

func TestARestoredPayloadIsServedInABusyNamespace(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		data := randomBytes(chain.MaxBlobSize + 100)
		pointer := fmt.Sprintf("%#x", ask(n.Add(), "POST /altda/a/put", data).want(t, http.StatusOK).body)
		chosen := branch(n)
		defer chosen.Close()
		node := chosen.Add()
		must(node.Post(t.Context(), "a", masked(data)[0].Bytes()))
		for range 9 {
			must(node.PostBatch(t.Context(), "a", slices.Collect(slices.Chunk(randomBytes(128*16), 16))...))
		}
		ask(node, "POST /altda/a/put", data).want(t, http.StatusOK)
		ask(node, "POST /altda/a/restore/"+pointer, nil).want(t, http.StatusOK)
		wantMeaning(t, node, "a", pointer, data, "")
	}, func(p *chain.Params) { p.MaxBlobs = 2048 })
}
