package pool_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/poststest"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// newHarbor returns a pool on a chain of 4,096 blobs and 64 MiB, on which some names have 100 full blobs a second each.
func newHarbor(registered ...chain.Namespace) (*pool.Pool, *poststest.World) {
	n := chaintest.New(4, func(p *chain.Params) {
		p.Pace, p.MaxBlobs, p.BlockBytes = chain.Eager, 4096, 64<<20
		for _, name := range registered {
			p.FirstRegistry = p.FirstRegistry.With(chain.Registration{Name: name, Share: 100 * chain.BlobPerSecond, Writers: []chain.PublicKey{p.Validators[0].Key}})
		}
	})
	w := poststest.New(n)
	return pool.New(n.Charter, w.Key.Public()), w
}

// harborPool takes batches of 8 MiB, which share nearly all their bytes.
type harborPool struct {
	*pool.Pool
	w      *poststest.World
	blobs  []chain.Blob
	client pool.Client
}

func newHarborPool() *harborPool {
	h := &harborPool{}
	h.Pool, h.w = newHarbor("flood", "other-flood", "rollup")
	for i := range 64 {
		h.blobs = append(h.blobs, chaintest.Blob(fmt.Appendf(make([]byte, chain.MaxBlobSize-2), "%02d", i)))
	}
	return h
}

// submit reports whether a client's batch is taken.
func (h *harborPool) submit(ns chain.Namespace) bool {
	h.client++
	h.Submit(h.w, h.client, pool.Request{Namespace: ns, Blobs: append(h.w.NewBlobs(1), h.blobs...)})
	return h.Answers() == nil
}

// fill has a follower hand batches over until one is refused.
func (h *harborPool) fill(ns chain.Namespace) (mib int) {
	for ; ; mib += 8 {
		blobs := append(h.w.NewBlobs(1), h.blobs...)
		if h.Adopt(h.w, gateways[0], h.w.Signed(h.w.Key, 0, pool.Refs(ns, blobs)), &wire.Post{Blobs: blobs}) != nil {
			return mib
		}
	}
}

func TestAPoolsMemoryIsLimitedInBytesAndAFloodLeavesOthersTheirPart(t *testing.T) {
	h := newHarborPool()
	h.w.Wait(4 * time.Minute) // The ledgers have tokens for gigabytes.
	flood, other, rollup, newcomer := h.fill("flood"), h.fill("other-flood"), h.fill("rollup"), h.fill("newcomer")
	if flood < 200 || rollup < 25 || flood+other+rollup+newcomer > 448 {
		t.Errorf("they have %d, %d, %d and %d MiB", flood, other, rollup, newcomer)
	}
}

func TestClientsThatHangUpLeaveNoMoreThanAPoolsMemory(t *testing.T) {
	h := newHarborPool()
	h.w.Wait(4 * time.Minute)
	for i := range 90 {
		h.submit([]chain.Namespace{"flood", "other-flood", "rollup"}[i%3])
		if h.Forget(h.client); 8*h.Len() > 256+8 {
			t.Fatalf("it has %d MiB", 8*h.Len())
		}
	}
}

func TestABurstWithinAShareIsNotRefusedHoweverFullThePoolsAre(t *testing.T) {
	h := newHarborPool()
	for _, ns := range []chain.Namespace{"junk", "flood", "other-flood"} {
		h.fill(ns)
	}
	for mib := 0; mib < 2*64; mib += 8 {
		if !h.submit("rollup") {
			t.Fatalf("its entry node refuses it after %d MiB", mib)
		}
	}
	h.w.Shares().Commit(h.w.Header(pool.Refs("rollup", h.blobs)...), nil)
	refused := map[chain.Namespace]int{}
	for range 32 { // It hands over only a few posts for each block.
		handovers, _ := h.HandOver(h.w, gateways[:1], 1, timing.MaxLag)
		for _, m := range handovers {
			refused[m.Message.Signed.Refs[0].Namespace]++
			h.Refused(h.w, order.ID(m.Message.Signed.Author, m.Message.Signed.Refs), gateways[0], gateways[:1])
		}
		h.Renew(h.w)
	}
	if answers := h.Answers(); refused["rollup"] < 32 || answers != nil {
		t.Errorf("once its gateways have refused %v, its clients get %v", refused, answers)
	}
}

func TestInABacklogAFollowerHandsOverLittleAndDistrustsOnlyGatewaysThatServeNothing(t *testing.T) {
	for _, serves := range []bool{true, false} {
		h := newHarborPool()
		var refs, others []chain.BlobRef
		for i := range 400 {
			ns := chain.Namespace(fmt.Sprint("n", i))
			h.Submit(h.w, pool.Client(i), pool.Request{Namespace: ns, Blobs: h.blobs[:1]})
			refs, others = append(refs, h.blobs[0].Ref(ns)), append(others, h.blobs[1].Ref(ns))
		}
		if handovers, _ := h.HandOver(h.w, gateways, 1, 0); len(handovers) != 64 {
			t.Fatalf("at first it hands over %d full blobs", len(handovers))
		}
		distrusts := false
		for i := range 16 {
			taken := others[:256:256]
			if serves {
				taken = append(taken, refs[1+i])
			}
			h.w.Wait(500 * ms)
			header := h.w.Append(h.w.Header(taken...))
			h.w.Shares().Commit(header, h.Commit(h.w, header))
			distrusts = h.Buried() || distrusts
		}
		if distrusts == serves {
			t.Errorf("its gateways serve: %t; it doubts them: %t", serves, distrusts)
		}
	}
}

func TestAPostThatHasWaitedInABacklogLeavesWithAYoungSignature(t *testing.T) {
	h := newHarborPool()
	h.submit("a")
	var others []chain.BlobRef
	for i := range 4 {
		others = append(others, pool.Refs(chain.Namespace(fmt.Sprint("n", i)), h.blobs)...)
	}
	for range 25 {
		h.w.Wait(time.Second)
		header := h.w.Append(h.w.Header(others...))
		h.w.Shares().Commit(header, h.Commit(h.w, header))
		h.Renew(h.w)
	}
	handovers, _ := h.HandOver(h.w, gateways, 1, 0)
	if age := h.w.Tip().Elapsed - handovers[0].Message.Signed.Time; age > h.w.Net.PostLifetime()/4 {
		t.Errorf("it is %v old", age)
	}
}

func TestAClientSignsAgainBeforeItsPostLeavesABacklogWithAnOldSignature(t *testing.T) {
	h := newHarborPool()
	signed, _ := h.w.Sign(pool.Refs("a", h.blobs), 0)
	h.Submit(h.w, 1, pool.SignedRequest(signed, h.blobs))
	var others []chain.BlobRef
	for i := range 4 {
		others = append(others, pool.Refs(chain.Namespace(fmt.Sprint("n", i)), h.blobs)...)
	}
	for isOld := false; !isOld; {
		h.w.Wait(time.Second)
		header := h.w.Append(h.w.Header(others...))
		h.w.Shares().Commit(header, h.Commit(h.w, header))
		h.Renew(h.w)
		age, answers := h.w.Tip().Elapsed-signed.Time(), h.Answers()
		if isOld = age >= h.w.Net.PostLifetime()/2; isOld != (len(answers) == 1 && errors.Is(answers[0].Err, pool.ErrSignatureEnded)) {
			t.Errorf("after %v the answers are %v", age, answers)
		}
	}
}

func TestWaitingManifestsTakeNeitherRoomNorPlacesFromPieces(t *testing.T) {
	n := newNode(t)
	var err error
	for client := pool.Client(1000); err == nil; client++ {
		n.Submit(n, client, pool.Request{Namespace: "a", Blobs: []chain.Blob{chain.MaskPayload(n.NewBlobs(1)).ManifestIn("a").Blob()}})
		for _, answer := range n.Answers() {
			err = answer.Err
		}
	}
	n.Wait(time.Second)
	n.post("a", blobs...)
	if foremost := n.Foremost(n, 1); !errors.Is(err, pool.ErrOverloaded) || len(foremost) != 1+net.MaxBlobs || foremost[0].Refs[0].Manifest {
		t.Errorf("the manifests ended with %v, and %d posts are foremost", err, len(foremost))
	}
}

// BenchmarkABacklog takes on 300 small posts beside a backlog, ranks them all, and commits those 300.
func BenchmarkABacklog(b *testing.B) {
	for _, backlog := range []int{0, 1000, 10000} {
		b.Run(fmt.Sprint(backlog), func(b *testing.B) {
			p, w := newHarbor()
			client := pool.Client(0)
			post := func(count int) (refs []chain.BlobRef) {
				b.StopTimer()
				blobs, signed := w.NewBlobs(count), make([]chain.VerifiedPost, count)
				for i, blob := range blobs {
					refs = append(refs, blob.Ref(chain.Namespace(fmt.Sprint("app-", i%200))))
					signed[i] = w.Signed(w.Key, 0, refs[i:i+1])
				}
				b.StartTimer()
				for i := range blobs {
					client++
					p.Submit(w, client, pool.SignedRequest(signed[i], blobs[i:i+1]))
				}
				return refs
			}
			post(backlog)
			for b.Loop() {
				refs := post(300)
				p.Foremost(w, 2)
				p.Commit(w, w.Header(refs...))
				p.Answers()
			}
		})
	}
}

// handAll returns what some gateways are handed within the time for backups, and how many blobs that has.
func (h *harborPool) handAll(to ...chain.PublicKey) (all []pool.Handover, blobs int) {
	for range 2 {
		handovers, _ := h.HandOver(h.w, to, 1, 0)
		h.w.Wait(timing.BackupAfter)
		for _, m := range handovers {
			all, blobs = append(all, m), blobs+len(m.Message.Blobs)
		}
	}
	return all, blobs
}

// addBacklog posts four full blobs to each of 40 names.
func (h *harborPool) addBacklog() (refs []chain.BlobRef) {
	for i := range 160 {
		ns := chain.Namespace(fmt.Sprint("n", i%40))
		h.client++
		h.Submit(h.w, h.client, pool.Request{Namespace: ns, Blobs: h.blobs[i/40:][:1]})
		refs = append(refs, h.blobs[i/40].Ref(ns))
	}
	return refs
}

func TestABacklogIsUploadedOnceAndItsNeighboursKeepTheirBackups(t *testing.T) {
	h := newHarborPool()
	h.Submit(h.w, 1001, pool.Request{Namespace: "alone", Blobs: h.blobs[:1]})
	h.Submit(h.w, 1002, pool.Request{Namespace: "rollup", Blobs: h.blobs[:1]})
	h.Submit(h.w, 1003, pool.Request{Namespace: "rollup", Blobs: h.blobs[1:2]})
	refs := h.addBacklog()
	handovers, _ := h.handAll(gateways...)
	copies := map[chain.BlobRef]int{}
	for _, m := range handovers {
		copies[m.Message.Signed.Refs[0]]++
	}
	for ref, count := range copies {
		if isBacklog := slices.Contains(refs, ref); isBacklog && count != 1 || !isBacklog && count != 3 {
			t.Errorf("a post of %s is uploaded %d times", ref.Namespace, count)
		}
	}
	if _, blobs := h.handAll(gateways[0], gateways[1], chain.PublicKey{9}); blobs != 3 {
		t.Errorf("a further gateway gets %d blobs", blobs)
	}
	if _, blobs := h.handAll(chain.PublicKey{10}); blobs != len(copies) {
		t.Errorf("the only gateway gets %d blobs", blobs)
	}
}

func TestAGatewayThatWithholdsABacklogOnlyDelaysIt(t *testing.T) {
	for trickles, want := range map[bool]int{false: 6, true: 16} {
		h := newHarborPool()
		refs := h.addBacklog()
		handovers, _ := h.handAll(gateways...)
		blocks := 0
		for ; !slices.ContainsFunc(handovers, func(m pool.Handover) bool { return m.To != gateways[0] }) && blocks < 100; blocks++ {
			taken := pool.Refs("other", h.w.NewBlobs(1))
			if trickles {
				taken = append(taken, refs[blocks])
			}
			h.w.Wait(300 * ms)
			header := h.w.Append(h.w.Header(taken...))
			h.w.Shares().Commit(header, h.Commit(h.w, header))
			handovers, _ = h.handAll(gateways...)
		}
		if blocks != want {
			t.Errorf("it lets a few through: %t; the others get the rest after %d blocks", trickles, blocks)
		}
	}
}

func TestBatchesOfTinyBlobsAreNoBacklog(t *testing.T) {
	h := newHarborPool()
	for range 2 {
		h.client++
		h.Submit(h.w, h.client, pool.Request{Namespace: "a", Blobs: h.w.NewBlobs(h.w.Net.MaxBlobs / 4)})
	}
	handovers, _ := h.handAll(gateways...)
	if len(handovers) != 2*len(gateways) || slices.ContainsFunc(handovers, func(m pool.Handover) bool { return m.Message.Pieces }) {
		t.Errorf("they go as pieces do, in %d messages", len(handovers))
	}
}

func TestALargeBurstWithinAShareKeepsItsBackupsWhileBlocksHaveRoom(t *testing.T) {
	h := newHarborPool()
	const burst = 20
	for i := range burst {
		h.client++
		h.Submit(h.w, h.client, pool.Request{Namespace: "rollup", Blobs: []chain.Blob{chaintest.Blob(append(make([]byte, chain.MaxBlobSize-1), byte(i)))}})
	}
	h.addBacklog()
	handovers, _ := h.handAll(gateways...)
	handovers = slices.DeleteFunc(handovers, func(m pool.Handover) bool { return m.Message.Signed.Refs[0].Namespace != "rollup" })
	if len(handovers) != burst*len(gateways) {
		t.Errorf("its %d posts are uploaded %d times", burst, len(handovers))
	}
}

func TestAfterAnOutageAFollowerDistrustsNoGatewaysThatServeItsOlderPosts(t *testing.T) {
	for _, serves := range []bool{true, false} {
		h := newHarborPool()
		blobs := h.w.NewBlobs(20)
		submit := func(first pool.Client) {
			for i, blob := range blobs {
				h.Submit(h.w, first+pool.Client(i), pool.Request{Namespace: "a", Blobs: []chain.Blob{blob}})
			}
		}
		submit(0)
		h.Dismiss(h.w)
		submit(100)
		h.HandOver(h.w, gateways, 1, 0)
		distrusts := false
		for i := range 12 {
			var taken []chain.BlobRef
			if serves {
				taken = append(taken, blobs[i].Ref("a"))
			}
			h.w.Wait(500 * ms)
			header := h.w.Append(h.w.Header(taken...))
			h.w.Shares().Commit(header, h.Commit(h.w, header))
			distrusts = h.Buried() || distrusts
		}
		if distrusts == serves {
			t.Errorf("its gateways serve: %t; it doubts them: %t", serves, distrusts)
		}
	}
}
