package proxy

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/proxy/archive"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// post is something that the proxy has confirmed.
type post struct {
	namespace chain.Namespace
	first     uint64         // No read of it needs an earlier block,
	last      chain.Ancestor // or a later one than this.
	reads     []probe
	isPeriod  bool          // It is found by a search, which gaps on both sides can stop.
	savedIn   objects.Store // if the proxy's report promised it at once
}

// probe is a request, and bytes that its answer must have.
type probe struct {
	method, path string
	body, want   []byte
}

// dataOf gives each record its bytes. Some are equal, and some need several blobs.
func (s *storm) dataOf(m chain.Mark) []byte {
	random := rand.New(rand.NewPCG(s.seed^uint64(m.Epoch)<<16, m.Number))
	switch kind := random.IntN(40); {
	case kind == 0:
		return bytes.Repeat([]byte("same"), chain.MaxBlobSize/3)
	case kind < 8:
		return []byte("same")
	}
	return someData(random)
}

func someData(random *rand.Rand) []byte {
	data := make([]byte, 20+random.IntN(200))
	if random.IntN(20) == 0 {
		data = make([]byte, chain.MaxBlobSize+len(data))
	}
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], random.Uint64())
	must(rand.NewChaCha8(key).Read(data))
	return data
}

// startWriters starts a sequencer in the ordered namespace a, and the batchers of each protocol in b.
func (s *storm) startWriters() (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var all sync.WaitGroup
	for i, write := range []func(context.Context, *rand.Rand){s.sequence(), s.batch, s.batch} {
		random := rand.New(rand.NewPCG(s.seed, 10+uint64(i)))
		all.Go(func() {
			for ctx.Err() == nil {
				write(ctx, random)
				if monotonic.Sleep(ctx, between(random, 0, 4*time.Second)); s.isRestful.Load() {
					monotonic.Sleep(ctx, 10*time.Second)
				}
			}
		})
	}
	return func() { cancel(); all.Wait() }
}

// confirm notes an answer, unless the proxy that gave it had been killed.
func (s *storm) confirm(by *life, p *post) {
	if r := by.reports()[p.namespace]; r.Unchecked == 0 && !p.isPeriod && r.promises(p.first, p.last.Height) {
		p.savedIn = by.store
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !by.isKilled.Load() {
		s.posts = append(s.posts, p)
	}
}

// standing returns the confirmed posts that have not been given up.
func (s *storm) standing() []*post {
	now := s.chain()
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.posts), func(p *post) bool { return !now.has(p.last) })
}

// sequence returns a function that posts the next few records side by side. It repeats them until all are saved, or opens another epoch.
func (s *storm) sequence() func(context.Context, *rand.Rand) {
	var at client.Position
	return func(ctx context.Context, random *rand.Rand) {
		l := s.alive.Load()
		if at.Epoch == 0 {
			at, _ = client.Node{URL: "http://localhost", HTTP: &http.Client{Transport: s}}.OpenEpoch(ctx, "a") // It tries again.
			return
		}
		errs := make([]error, 1+random.IntN(3))
		var posts sync.WaitGroup
		for i := range errs {
			posts.Go(func() { errs[i] = s.postRecord(ctx, l, chain.Mark{Epoch: at.Epoch, Number: at.Next + uint64(i)}) })
		}
		posts.Wait()
		for ; len(errs) > 0 && errs[0] == nil; errs = errs[1:] {
			at.Next++
		}
		if err := errors.Join(errs...); errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrInvalid) {
			s.t.Errorf("the only sequencer is refused at %+v: %v", at, err)
		} else if errors.Is(err, client.ErrFenced) || errors.Is(err, client.ErrExpired) || random.IntN(30) == 0 {
			at.Epoch = 0
		}
	}
}

func (s *storm) postRecord(ctx context.Context, l *life, m chain.Mark) error {
	data, host := s.dataOf(m), client.Node{URL: "http://localhost", HTTP: &http.Client{Transport: l.linkTo(l.running)}}
	r, err := host.PostRecord(ctx, "a", m.Epoch, m.Number, data)
	if err != nil {
		return err
	}
	p := &post{namespace: "a", first: r.Height, last: chain.Ancestor{Height: r.Height, Hash: r.BlockHash}}
	path := fmt.Sprint("/v1/namespaces/a/records/", m.Number)
	p.reads = []probe{
		{"GET", path, nil, data},
		{"GET", path + "/receipt", nil, []byte(r.BlockHash.String())},
		{"GET", fmt.Sprintf("/v1/blocks/%d?namespace=a", r.Height), nil, []byte(r.Commitment.String())},
	}
	if r.Manifest {
		p.first = 1 // Its pieces may be from an earlier try.
	} else {
		p.reads = append(p.reads,
			probe{"GET", fmt.Sprintf("/v1/blobs/%s?height=%d", r.Commitment, r.Height), nil, data},
			probe{"GET", fmt.Sprintf("/v1/blocks/%d/blobs/%d", r.Height, r.Index), nil, data})
	}
	s.confirm(l, p)
	return nil
}

func rpcCall(method string, params ...any) []byte {
	return must(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params}))
}

func heightIn(pointer []byte) uint64 { return binary.BigEndian.Uint64(pointer[len(pointer)-40:]) }

// batch posts once, by one of the rollups' protocols.
func (s *storm) batch(_ context.Context, random *rand.Rand) {
	l, on, data := s.alive.Load(), s.chain(), someData(random)
	p, encoded := &post{namespace: "b", first: on.tip()}, base64.StdEncoding.AppendEncode(nil, data)
	var height uint64
	switch protocol := random.IntN(5); protocol {
	case 0, 1:
		if a := l.do("POST", "/altda/b/put", data); a.code == http.StatusOK {
			height, p.reads = heightIn(a.body), []probe{{"GET", fmt.Sprintf("/altda/b/get/0x%x", a.body), nil, data}}
		}
	case 2:
		const path = "/nitro/b?scope=none"
		var stored struct{ Result map[string]string }
		_ = json.Unmarshal(l.do("POST", path, rpcCall("daprovider_store", fmt.Sprintf("0x%x", data), "0x0")).body, &stored) // A refusal has no result.
		if certificate := stored.Result["serialized-da-cert"]; certificate != "" {
			height = heightIn(must(hex.DecodeString(certificate[2:])))
			p.reads = []probe{{"POST", path, rpcCall("daprovider_recoverPayload", "0x1", "0x", fmt.Sprintf("0x%080d%s", 0, certificate[2:])), encoded}}
		}
	default:
		path, namespace := []string{"/celestia/b", "/celestia/b/every/3s"}[protocol-3], make([]byte, 29)
		var submitted struct{ Result uint64 }
		_ = json.Unmarshal(l.do("POST", path, rpcCall("blob.Submit", []any{map[string]any{"namespace": namespace, "data": data}}, nil)).body, &submitted) // Likewise.
		if at := submitted.Result; at > 0 {
			p.reads = []probe{
				{"POST", path, rpcCall("blob.GetAll", at, [][]byte{namespace}), encoded},
				{"POST", path, rpcCall("header.GetByHeight", at), fmt.Appendf(nil, `"height":"%d"`, at)},
			}
			p.first, height = 1, at // A height has others' payloads too.
			if p.isPeriod = protocol == 4; p.isPeriod {
				height = uint64(1 + slices.IndexFunc(on.Blocks(), func(b chain.Block) bool { return b.Header().Uptime >= time.Duration(at)*3*time.Second }))
				if height == 0 || l.watch.stalledFor() > 0 { // In a stall the answer names a period that has yet to end.
					return
				}
			}
		}
	}
	if p.reads != nil && on == s.chain() {
		p.last = chain.Ancestor{Height: height, Hash: on.Blocks()[height-1].Hash()}
		s.confirm(l, p)
	}
}

func (p *running) reports() (all map[chain.Namespace]report) {
	must(0, json.Unmarshal(p.do("GET", "/v1/archive", nil).body, &all))
	return all
}

// promises reports whether a proxy that says so must serve some heights: they are not in a gap, and it has stored them or names nothing that it lacks.
func (r report) promises(first, last uint64) bool {
	return !r.hasGapIn(first, last) && (last <= r.Through || len(r.Gaps) == 0 && r.Behind == 0 && r.Failure == "")
}

func (r report) hasGapIn(first, last uint64) bool {
	return slices.ContainsFunc(r.Gaps, func(gap archive.Range) bool { return gap.From <= last && gap.To >= first })
}

// audit takes the nodes away, and may kill the proxy. It then reads by every route whatever the proxy has promised before or promises
// afterwards, and returns how many posts those were.
func (s *storm) audit(kills bool) (served int) {
	s.note("audit", kills)
	posts, before := s.standing(), s.alive.Load().reports()
	defer s.failAll(dead)()
	if kills {
		s.kill()
		s.startProxy()
	}
	s.bucketRecovers()
	time.Sleep(12 * time.Second) // Requests that hang have then ended.
	l := s.alive.Load()
	after := l.reports()
	s.t.Logf("the proxy has said %v, and says %v", before, after)
	if s.isRolledBack { // It may learn of the order between the two.
		before = after
	}
	// The manual says to rely on the gaps of a copy, or after an order, once all is checked. A block from before an order is proved by the later ones.
	isBinding := func(r report) bool {
		return (!s.isCopied || r.Unchecked == 0) && (!s.isRolledBack || r.Unchecked == 0 && r.Behind == 0) && (len(r.Gaps) == 0 || len(s.allBranches()) == 1)
	}
	posts = slices.DeleteFunc(posts, func(p *post) bool {
		if p.savedIn == l.store && !s.isCopied && len(s.allBranches()) == 1 && !(s.hasLied && after[p.namespace].hasGapIn(p.first, p.last.Height)) {
			return false
		}
		return !slices.ContainsFunc([]report{before[p.namespace], after[p.namespace]}, func(r report) bool {
			return isBinding(r) && r.promises(p.first, p.last.Height) && (!p.isPeriod || len(r.Gaps) == 0)
		})
	})
	var reads sync.WaitGroup
	turns := make(chan struct{}, 32)
	for _, p := range posts {
		for _, read := range p.reads {
			turns <- struct{}{}
			reads.Go(func() {
				defer func() { <-turns }()
				if a := l.stale().do(read.method, read.path, read.body); (a.code != http.StatusOK || !bytes.Contains(a.body, read.want)) && !s.t.Failed() {
					s.t.Errorf("a post at height %d: %s %.40s %.60s gets %v", p.last.Height, read.method, read.path, read.body, a)
				}
			})
		}
	}
	for ns, r := range after {
		var through uint64
		for _, p := range posts {
			if p.namespace == ns && isBinding(r) && r.promises(1, p.last.Height) {
				through = max(through, p.last.Height)
			}
		}
		reads.Go(func() { s.auditStreams(ns, through) })
	}
	reads.Wait()
	s.count("posts audited", len(posts))
	return len(posts)
}
