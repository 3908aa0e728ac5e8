package api_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func randomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

// slots returns how many blobs each block has, from the first that has any to the last.
func slots(n *apitest.Network) string {
	var counts strings.Builder
	for _, block := range n.Blocks() {
		fmt.Fprint(&counts, len(block.Blobs()))
	}
	return strings.Trim(counts.String(), "0")
}

// masked returns the blobs that a payload is posted as.
func masked(data []byte) []chain.Blob {
	var pieces []chain.Blob
	for piece, err := range chain.CutPayload(bytes.NewReader(data)) {
		pieces = append(pieces, must(piece, err))
	}
	return chain.MaskPayload(pieces).Pieces
}

func payloadPointer(height uint64, commitment chain.Hash) string {
	return fmt.Sprintf("0x016270%016x%s", height, commitment)
}

func wantPayload(t *testing.T, node *apitest.Node, r chain.PayloadReceipt, data []byte) {
	t.Helper()
	if got, err := node.Payload(t.Context(), r.Commitment); err != nil || !bytes.Equal(got, data) || r.Size != len(data) {
		t.Errorf("got %d other bytes for %+v, %v", len(got), r, err)
	}
	if got, err := node.PayloadReceipt(t.Context(), r.Commitment); got != r {
		t.Errorf("the receipt is %+v, not %+v: %v", got, r, err)
	}
}

func TestAPayloadFillsBlocksAndARetryTakesNoSlot(t *testing.T) {
	for want, data := range map[string][]byte{
		"6666666666666666666663": randomBytes(chain.MaxPayloadSize),
		"3":                      randomBytes(chain.MaxBlobSize + 1),
		"2":                      make([]byte, chain.MaxPayloadSize),
		"4":                      slices.Concat(full(1), full(2), full(1), []byte{1}),
	} {
		run(t, func(t *testing.T, n *apitest.Network) {
			node, other := n.Add(), n.Add()
			r := must(node.PostPayload(t.Context(), "a", data))
			wantPayload(t, other, r, data)
			if again := must(other.PostPayload(t.Context(), "a", data)); again != r || slots(n) != want {
				t.Errorf("got %+v and then %+v, in blocks of %s, not %s", r, again, slots(n), want)
			}
		}, longRetention)
	}
}

func TestTooMuchForABlobIsPointedToPayloads(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, data := n.Add(), string(make([]byte, chain.MaxBlobSize+1))
		for _, refusal := range []answer{
			ask(node, "POST /v1/namespaces/a/blobs", []byte(data)),
			ask(node, "POST /v1/namespaces/a/batches", []byte("--b\r\n\r\n"+data+"\r\n--b--\r\n"), "Content-Type", "multipart/form-data; boundary=b"),
		} {
			if !bytes.Contains(refusal.want(t, http.StatusRequestEntityTooLarge).body, []byte("/payloads")) {
				t.Errorf("the refusal is %s", refusal.body)
			}
		}
	})
}

func TestABadPayloadAcceptsNothing(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, tooLong := n.Add(), randomBytes(chain.MaxPayloadSize+1)
		for _, path := range []string{"/v1/namespaces/a/payloads", "/altda/a/put"} {
			ask(node, "POST "+path, nil).want(t, http.StatusBadRequest)
			ask(node, "POST "+path, tooLong).want(t, http.StatusRequestEntityTooLarge)
			resp := must(n.HTTP.Post(node.URL+path, "", io.MultiReader(bytes.NewReader(tooLong)))) // of unknown length
			if resp.Body.Close(); resp.StatusCode != http.StatusRequestEntityTooLarge {
				t.Errorf("%s: %s", path, resp.Status)
			}
			conn := open(node, attacker, head("POST "+path, "Content-Length: 1000000")+string(tooLong[:4*chain.MaxBlobSize]))
			conn.Close()
		}
		store := call("store", fmt.Sprintf("%#x", tooLong[:3*chain.MaxBlobSize]), "0x0")
		for _, body := range [][]byte{
			store[:len(store)/2], store[:len(store)-1], append(slices.Clone(store), 'x'),
			bytes.Replace(store, []byte("_store"), []byte("_other"), 1), bytes.Replace(store, []byte(`","0x0"`), []byte(`0","0x0"`), 1),
			bytes.Replace(store, []byte(`]}`), []byte(`],"params":["0x01","0x0"]}`), 1),
		} {
			if e := nitro(node, body).Error; e == nil || e.Data.Code != client.ErrInvalid {
				t.Errorf("...%s: %+v", body[len(body)-40:], e)
			}
		}
		wantNoBlobs(t, n)
	})
}

func TestAPayloadIsRefusedOnlyBeforeAnyOfItHasLeft(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, data := t.Context(), n.Add(), randomBytes(4<<20)
		node.RefusePosts(client.ErrOverloaded)
		began := time.Now()
		if _, err := node.PostPayload(ctx, "a", data); !errors.Is(err, client.ErrOverloaded) || time.Since(began) > time.Second {
			t.Errorf("with a full queue: %v after %v", err, time.Since(began))
		}
		wantNoBlobs(t, n)

		node.RefusePosts(nil)
		time.AfterFunc(2*time.Second, func() { node.RefusePosts(client.ErrOverloaded) })
		if a := ask(node, "POST /v1/namespaces/a/payloads", data).want(t, http.StatusServiceUnavailable); a.Header.Get("Retry-After") == "" {
			t.Error("no Retry-After")
		}
		// A queue that has room again in time is waited for.
		node.RefusePosts(nil)
		time.AfterFunc(time.Second, func() { node.RefusePosts(client.ErrOverloaded) })
		time.AfterFunc(10*time.Second, func() { node.RefusePosts(nil) })
		wantPayload(t, node, must(node.PostPayload(ctx, "a", data)), data)
		if got := len(must(node.List(ctx, "a", 0, 0)).Receipts); got != 33 {
			t.Errorf("32 pieces and a manifest took %d slots", got)
		}
	}, longRetention)
}

func TestAPayloadKeepsWithinItsTokensShare(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node, data := n.Add(option), randomBytes(5*chain.MaxBlobSize)
		node.Token = must(tokens.Add(grant("seq", "a", 2)))
		if wantPayload(t, node, must(node.PostPayload(t.Context(), "a", data)), data); slots(n) != "222" {
			t.Errorf("in blocks of %s", slots(n))
		}
	})
}

func TestPayloadsThatWaitKeepNoOtherSenderOut(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node := n.Add(option)
		greedy, modest := node.Node, node.Node
		greedy.Token, modest.Token = must(tokens.Add(grant("greedy", "a", 1000))), must(tokens.Add(grant("modest", "b", 6)))
		n.Halt(5 * time.Second)
		var posts sync.WaitGroup
		for range 2 {
			posts.Go(func() { _, _ = greedy.PostPayload(t.Context(), "a", make([]byte, 8<<20)) })
			synctest.Wait()
		}
		wantCode(t, "a payload that leaves small posts too little", errOf(greedy.PostPayload(t.Context(), "a", make([]byte, 13<<20))), client.ErrOverloaded)
		var saved atomic.Int32
		for range 128 { // These leave less of the memory for posts than a blob needs.
			posts.Go(func() {
				if _, err := greedy.Post(t.Context(), "a", full(2)); err == nil {
					saved.Add(1)
				}
			})
			synctest.Wait()
		}
		wantCode(t, "more of the same sender's", errOf(greedy.Post(t.Context(), "a", full(1))), client.ErrOverloaded)
		if _, err := modest.Post(t.Context(), "b", full(1)); err != nil {
			t.Error(err)
		}
		if posts.Wait(); saved.Load() < 100 {
			t.Errorf("only %d blobs were taken beside the same sender's payloads", saved.Load())
		}
	})
}

func TestAManifestNeedsTheRightTokenAndHasAShareOfItsOwn(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		ctx, node, p := t.Context(), n.Add(option), chain.NewPayload([][]byte{full(1), []byte("end")})
		right, other := must(tokens.Add(grant("right", "a", 1))), must(tokens.Add(grant("other", "b", 1)))
		for token, code := range map[string]client.Code{"": client.ErrUnauthorized, other: client.ErrForbidden} {
			node.Token = token
			wantCode(t, "with another token", errOf(node.PostManifest(ctx, p.ManifestIn("a"))), code)
		}
		node.Token = right
		for _, body := range [][]byte{[]byte("x"), p.ManifestIn("b").Blob().Bytes(), chain.NewManifest([]chain.Receipt{{BlobRef: p.Pieces[0].Ref("a")}}).Blob().Bytes()} {
			ask(node, "POST /v1/namespaces/a/manifests", body, "Authorization", "Bearer "+right).want(t, http.StatusBadRequest)
		}
		plain := must(node.Post(ctx, "a", p.ManifestIn("a").Blob().Bytes())) // It neither is the payload nor stands in its way.
		wantCode(t, "a plain copy", errOf(node.Payload(ctx, plain.Commitment)), client.ErrNotFound)

		saved := make(chan chain.Receipt)
		go func() { saved <- must(node.PostManifest(ctx, p.ManifestIn("a"))) }()
		synctest.Wait()
		wantCode(t, "a second manifest", errOf(node.PostManifest(ctx, chain.NewPayload([][]byte{{1}}).ManifestIn("a"))), client.ErrOverloaded)
		must(node.Post(ctx, "a", p.Pieces[0].Bytes()))
		last := must(node.Post(ctx, "a", p.Pieces[1].Bytes()))
		r := <-saved
		if page := must(node.List(ctx, "a", 0, 0)); r.Height != last.Height || !r.Manifest || !slices.Equal(page.Manifests, []chain.Hash{r.Commitment}) || page.Receipts[3] != r {
			t.Errorf("the manifest has %+v, its last piece %+v, and the list %+v", r, last, page)
		}
		if got := must(node.Payload(ctx, r.Commitment)); !bytes.Equal(got, append(full(1), "end"...)) {
			t.Errorf("got %d other bytes", len(got))
		}
	})
}

// The first piece leaves the retry window while the manifest is still a repeat.
func TestARetryWhosePiecesAreCommittedAnewGetsANewManifest(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, data := t.Context(), n.Add(), slices.Concat(full(1), full(2))
		must(node.Post(ctx, "a", masked(data)[0].Bytes()))
		time.Sleep(retention / 2)
		first := must(node.PostPayload(ctx, "a", data))
		time.Sleep(retention/2 + margin)
		second := must(node.PostPayload(ctx, "a", data))
		if wantPayload(t, node, second, data); second.Commitment == first.Commitment || second != must(node.PostPayload(ctx, "a", data)) {
			t.Errorf("%+v and then %+v", first, second)
		}
	})
}

// Anybody in the commons can post a true manifest with any salt. Those here name the heights at which the retry may commit the first piece anew.
func TestARetryIsNotGivenAManifestThatAStrangerHasSaltedBeforehand(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, data := t.Context(), n.Add(), slices.Concat(full(1), full(2))
		old := must(node.Post(ctx, "a", masked(data)[0].Bytes()))
		time.Sleep(retention / 4)
		first := must(node.PostPayload(ctx, "a", data))
		m := must(chain.DecodeManifest(must(node.Blob(ctx, first.Commitment))))
		for late := range uint64(6) {
			m.Salt = old.Height + uint64(retention/n.Genesis.BlockInterval.Duration) + late
			must(node.PostManifest(ctx, m))
		}
		time.Sleep(time.Until(old.ExpiresAt.Std()) + margin)
		wantPayload(t, node, must(node.PostPayload(ctx, "a", data)), data)
	})
}

func TestAPayloadEndsWithItsConnectionAndIsResumedElsewhere(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, other, data := n.Add(), n.Add(), randomBytes(4<<20)
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = node.PostPayload(brief, "a", data)
		time.Sleep(5 * time.Second)
		if wantPayload(t, node, must(other.PostPayload(t.Context(), "a", data)), data); slots(n) != "666000663" {
			t.Errorf("in blocks of %s", slots(n))
		}
	})
}

// The retention here is also the retry window, so the pieces that keep their receipts are about to expire.
func TestARetryThatStraddlesTheWindowsEndGetsAWholePayload(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for late := -time.Second; late <= 5*time.Second; late += time.Second {
		run(t, func(t *testing.T, n *apitest.Network) {
			node, data := n.Add(), randomBytes(3<<20)
			first := must(node.PostPayload(t.Context(), "a", data))
			time.Sleep(time.Until(first.ExpiresAt.Std()) + late - time.Second/2)
			again := must(node.PostPayload(t.Context(), "a", data))
			if wantPayload(t, node, again, data); (again == first) != (late <= 0) || again.ExpiresAt.Std().Before(time.Now()) {
				t.Errorf("%v after the window: %+v and then %+v", late, first, again)
			}
		})
	}
}

func TestAPayloadExpiresWithItsOldestPiece(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, archive := t.Context(), n.Add(), n.Add(func(c *api.Config) { c.Archive = true })
		data := slices.Concat(full(1), full(2), full(3))
		piece := masked(data)[1].Bytes() // as an earlier try has left it
		old := must(node.Post(ctx, "a", piece))
		time.Sleep(retention/2 + time.Second/2)
		r := must(node.PostPayload(ctx, "a", data))
		if age := ask(node, "GET /v1/payloads/"+r.Commitment.String(), nil).Header.Get("Cache-Control"); r.ExpiresAt != old.ExpiresAt || !strings.Contains(age, "max-age=9,") {
			t.Errorf("%+v and %q, though a piece expires at %s", r, age, old.ExpiresAt)
		}
		time.Sleep(retention/2 + time.Second/2 + margin)
		must(node.Post(ctx, "a", piece)) // A new copy does not bring it back.
		must(node.Blob(ctx, r.Commitment))
		wantCode(t, "the payload", errOf(node.Payload(ctx, r.Commitment)), client.ErrExpired)
		wantMeaning(t, node, "a", payloadPointer(r.Height, r.Commitment), nil, client.ErrExpired)
		wantMeaning(t, archive, "a", payloadPointer(r.Height, r.Commitment), data, "")
	})
}

func TestAFalseManifestMeansNothingForAllTime(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node := t.Context(), n.Add(func(c *api.Config) { c.Archive = true })
		pieces, late := must(node.PostBatch(ctx, "a", full(1), []byte("end"))), []byte("fin")
		elsewhere := must(node.Post(ctx, "b", late))
		lies := map[string]func(*chain.Manifest){
			"too long":                    func(m *chain.Manifest) { m.Size++ },
			"too short":                   func(m *chain.Manifest) { m.Size-- },
			"a piece left out":            func(m *chain.Manifest) { m.Pieces = m.Pieces[:1] },
			"a short piece first":         func(m *chain.Manifest) { slices.Reverse(m.Pieces) },
			"of another namespace":        func(m *chain.Manifest) { m.Namespace = "b" },
			"a piece that is posted late": func(m *chain.Manifest) { m.Pieces[1].Commitment = chain.Sum(late) },
			"a piece in another namespace": func(m *chain.Manifest) {
				m.Pieces[1], m.LastBlock = chain.Piece{Height: elsewhere.Height, Commitment: elsewhere.Commitment}, elsewhere.BlockHash
			},
			"a piece in a later block": func(m *chain.Manifest) { m.Pieces[1] = chain.Piece{Height: 15, Commitment: chain.Sum(late)} },
			"a piece in block 0":       func(m *chain.Manifest) { m.Pieces[0].Height = 0 },
			"another last block":       func(m *chain.Manifest) { m.LastBlock[0]++ },
		}
		firstPieces := map[chain.Receipt]chain.Hash{}
		postLies := func() {
			for _, lie := range lies {
				m := chain.NewManifest(pieces)
				lie(&m)
				firstPieces[must(node.Post(ctx, "a", m.Blob().Bytes()))] = m.Pieces[0].Commitment
			}
		}
		wantNothing := func() {
			for r, first := range firstPieces {
				wantMeaning(t, node, "a", pointerTo(n, "a", r.Height, r.Commitment, first), nil, client.ErrNotFound)
				wantMeaning(t, node, "a", payloadPointer(r.Height, r.Commitment), nil, client.ErrUnavailable)
				wantCode(t, "by its commitment", errOf(node.Payload(ctx, r.Commitment)), client.ErrNotFound)
			}
		}
		postLies()
		time.Sleep(time.Duration(14-len(n.Blocks()))*time.Second + time.Second/2)
		if r := must(node.Post(ctx, "a", late)); r.Height != 15 {
			t.Fatalf("the late piece is in block %d, not where it was foretold", r.Height)
		}
		wantNothing()
		time.Sleep(2 * retention)
		postLies() // New copies, which now come after every piece.
		wantNothing()
		whole := must(node.Post(ctx, "a", chain.NewManifest(pieces).Blob().Bytes()))
		wantMeaning(t, node, "a", payloadPointer(whole.Height, whole.Commitment), append(full(1), "end"...), "")
	})
}

func TestOnlyTheRouteOrThePointerSaysWhatIsAPayload(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, data := t.Context(), n.Add(), randomBytes(300_000)
		pointer := fmt.Sprintf("%#x", ask(node, "POST /altda/a/put", data).want(t, http.StatusOK).body)
		r := must(node.PostPayload(ctx, "a", data))
		stored := nitro(node, call("store", fmt.Sprintf("%#x", data), "0x0"))
		first := masked(data)[0].Commitment()
		if want := pointerTo(n, "a", r.Height, r.Commitment, first); pointer != want || stored.ID != 7 || stored.Result.Certificate != want {
			t.Errorf("put gave %s and store %+v, not %s", pointer, stored, want)
		}
		wantMeaning(t, node, "a", pointer, data, "")

		// A frame that is a manifest stays those bytes, and its copy changes nothing.
		manifest := must(node.Blob(ctx, r.Commitment))
		for _, ns := range []string{"a", "b"} {
			wantMeaning(t, node, ns, fmt.Sprintf("%#x", ask(node, "POST /altda/"+ns+"/put", manifest).body), manifest, "")
		}
		wantMeaning(t, node, "b", pointerTo(n, "b", must(node.Receipt(ctx, r.Commitment)).Height, r.Commitment, first), nil, client.ErrNotFound)
		wantMeaning(t, node, "a", pointerTo(n, "a", r.Height, r.Commitment, unknown), nil, client.ErrNotFound)
		wantPayload(t, node, r, data)
		wantCode(t, "a piece", errOf(node.Payload(ctx, masked(data)[0].Commitment())), client.ErrNotFound)
		ask(node, "GET /v1/payloads/"+r.Commitment.String(), nil, "If-None-Match", `"`+r.Commitment.String()+`"`).want(t, http.StatusNotModified)
	})
}

func TestAReadThatFailsOnTheWayNeverEndsCleanly(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, data := n.Add(), randomBytes(4*chain.MaxBlobSize)
		r := must(node.PostPayload(t.Context(), "a", data))
		segments := slices.DeleteFunc(must(node.FS.List("store/blobs")), func(name string) bool { return !strings.HasSuffix(name, ".seg") })
		file := must(node.FS.OpenReadWrite("store/blobs/"+segments[0], vfs.WriteCategoryUnspecified))
		defer file.Close()
		must(file.WriteAt([]byte("rot"), int64(bytes.Index(must(io.ReadAll(file)), data[len(data)-100:]))))

		node.CutOff(client.Live)
		pointer := payloadPointer(r.Height, r.Commitment)
		for name, resp := range map[string]*http.Response{
			"payload": must(n.HTTP.Get(node.URL + "/v1/payloads/" + r.Commitment.String())),
			"Alt-DA":  must(n.HTTP.Get(node.URL + "/altda/a/get/" + pointer)),
			"Nitro":   must(n.HTTP.Post(node.URL+"/nitro/a", "", bytes.NewReader(recoverCall("recoverPayload", pointer)))),
		} {
			if got, err := io.ReadAll(resp.Body); err == nil || len(got) == 0 {
				t.Errorf("%s: %s with %d bytes and %v", name, resp.Status, len(got), err)
			}
			resp.Body.Close()
		}
		node.Heal()
		wantPayload(t, node, r, data)
	})
}

func TestReadersWhoStallHoldOnePieceEach(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		r := must(node.PostPayload(t.Context(), "a", make([]byte, chain.MaxPayloadSize)))
		heap := func() int {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int(stats.HeapAlloc)
		}
		before, call := heap(), recoverCall("recoverPayloadAndPreimages", payloadPointer(r.Height, r.Commitment))
		hold(node, 30, head("GET /v1/payloads/"+r.Commitment.String()), sixtyFourAddresses)
		hold(node, 30, head("POST /nitro/a", fmt.Sprint("Content-Length: ", len(call)))+string(call), sixtyFourAddresses)
		if each := (heap() - before) / 60; each > 3*chain.MaxBlobSize {
			t.Errorf("each holds %d bytes", each)
		}
	})
}

func TestAPayloadStopsWhenItsTokenIsRevoked(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node := n.Add(option)
		node.Token = must(tokens.Add(grant("seq", "a", 2)))
		must(tokens.Add(grant("other", "a", 2)))
		time.AfterFunc(time.Second, func() { must(0, tokens.Revoke("seq")) })
		wantCode(t, "the payload", errOf(node.PostPayload(t.Context(), "a", randomBytes(12*chain.MaxBlobSize))), client.ErrUnavailable)
		if slots(n) != "22" {
			t.Errorf("it was posted in blocks of %s", slots(n))
		}
	})
}

func TestAPayloadWaitsForNoRoomInAStall(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, began := n.Add(), time.Now()
		time.AfterFunc(time.Second, func() { node.RefusePosts(client.ErrOverloaded) })
		time.AfterFunc(2*time.Second, node.Stall)
		wantCode(t, "the payload", errOf(node.PostPayload(t.Context(), "a", randomBytes(30*chain.MaxBlobSize))), client.ErrUnavailable)
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("the 503 came after %v", took)
		}
	})
}

func TestNitroReadersWhoWaitForATurnHoldNoBuffer(t *testing.T) {
	const readers = 200
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add(func(c *api.Config) { c.ReadsPerSecond = 2 })
		r := must(node.PostPayload(t.Context(), "a", randomBytes(4*chain.MaxBlobSize)))
		body := recoverCall("recoverPayload", payloadPointer(r.Height, r.Commitment))
		before := liveHeap()
		for i := range readers {
			conn := open(node, fmt.Sprint("203.0.113.", i), head("POST /nitro/a", fmt.Sprint("Content-Length: ", len(body)))+string(body))
			defer conn.Close()
			go io.Copy(io.Discard, conn)
			synctest.Wait()
		}
		if each := (liveHeap() - before) / readers; each > chain.MaxBlobSize/2 {
			t.Errorf("each reader holds %d bytes", each)
		}
	})
}

func TestAPayloadsRetryIsNotRefusedForItsOwnPieces(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node, data := n.Add(option), randomBytes(5*chain.MaxBlobSize)
		node.Token = must(tokens.Add(grant("seq", "a", 2)))
		time.AfterFunc(time.Second, func() { n.Halt(35 * time.Second) })
		wantCode(t, "the first try", errOf(node.PostPayload(t.Context(), "a", data)), client.ErrPending)
		if _, err := node.PostPayload(t.Context(), "a", data); err != nil {
			t.Error(err)
		}
	}, longRetention)
}

func TestANewPayloadLastsForTheRetentionWhateverItSharesWithAnOlderOne(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node := t.Context(), n.Add()
		must(node.PostPayload(ctx, "a", slices.Concat(full(1), full(0))))
		time.Sleep(retention * 3 / 4)
		r := must(node.PostPayload(ctx, "a", slices.Concat(full(2), full(0))))
		if left := time.Until(r.ExpiresAt.Std()); left < retention*3/4 {
			t.Errorf("it has %v left of %v", left, retention)
		}
	})
}

// A byte has only 256 values, however it is masked.
func TestPayloadsShareNoPieceHoweverShort(t *testing.T) {
	seen := map[chain.Hash]bool{}
	for i := range 300 {
		for _, piece := range masked(fmt.Appendf(full(0)[4:], "%04d.", i)) {
			if seen[piece.Commitment()] {
				t.Fatalf("payload %d repeats a piece of %d bytes", i, piece.Size())
			}
			seen[piece.Commitment()] = true
		}
	}
}

func TestShortPayloadsAndThoseOfTheFirstFormatAreReadOnEveryRoute(t *testing.T) {
	for _, size := range []int{1, 32, chain.MaxBlobSize, chain.MaxBlobSize + 1} {
		run(t, func(t *testing.T, n *apitest.Network) {
			ctx, node, data := t.Context(), n.Add(), randomBytes(size)
			pieces := must(node.PostBatch(ctx, "a", slices.Collect(slices.Chunk(data, chain.MaxBlobSize))...))
			plain := chain.NewManifest(pieces)
			c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{node.URL}, HTTP: n.HTTP}))
			for _, r := range []chain.PayloadReceipt{plain.Receipt(must(node.Post(ctx, "a", plain.Blob().Bytes())), pieces), must(node.PostPayload(ctx, "a", data))} {
				wantPayload(t, node, r, data)
				wantMeaning(t, node, "a", payloadPointer(r.Height, r.Commitment), data, "")
				if got := must(c.GetPayload(ctx, r.Commitment)); got.PayloadReceipt != r || !bytes.Equal(got.Data, data) {
					t.Errorf("the client read %d other bytes with %+v", len(got.Data), got.PayloadReceipt)
				}
			}
		})
	}
}
