package proxy

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

func (w *world) post(data []byte) chain.Receipt {
	return must(w.links[0].node.Load().PostBatch(w.t.Context(), "a", data))[0]
}

// postManifest posts a plain blob that reads as a manifest of the oldest format, and returns its height.
func (w *world) postManifest(piece chain.Receipt) int {
	defer time.Sleep(3 * time.Second)
	return int(w.post(chain.NewManifest([]chain.Receipt{piece}).Blob().Bytes()).Height)
}

func TestAManifestThatNamesAGapDoesNotStopACelestiaReader(t *testing.T) {
	for name, age := range map[string]time.Duration{"without headers": 6 * retention, "with headers": 2 * retention} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				piece := w.post([]byte("expired"))
				madeUp := piece
				madeUp.Commitment = chain.Hash{}
				time.Sleep(age)
				p := w.start()
				p.want(200, `"result":null`, p.getAll(w.postManifest(piece)))
				p.want(200, `"result":null`, p.getAll(w.postManifest(madeUp)))
			})
		})
	}
}

func TestAFalseManifestJustAboveAGapDoesNotStopACelestiaReader(t *testing.T) {
	run(t, func(w *world) {
		time.Sleep(5 * retention)
		madeUp := w.post([]byte("expired"))
		madeUp.Commitment = chain.Hash{}
		time.Sleep(retention / 3)
		height := w.postManifest(madeUp)
		time.Sleep(retention * 3 / 4)
		p := w.start()
		if gaps := p.report().Gaps; len(gaps) != 1 || gaps[0].To < madeUp.Height || int(gaps[0].To) >= height {
			w.t.Fatalf("the gaps are %v", gaps)
		}
		p.want(200, `"result":null`, p.getAll(height))
	})
}

func TestAManifestCountsNoPieceOfAnotherBranch(t *testing.T) {
	run(t, func(w *world) {
		kept := w.newChain()
		kept.Enter(1000)
		p := w.start()
		call := map[string]any{"jsonrpc": "2.0", "id": 1, "method": "blob.Submit", "params": []any{[]any{map[string]any{"namespace": make([]byte, 29), "data": "AAAB"}}, nil}}
		var submitted struct{ Result uint64 }
		must(0, json.Unmarshal(p.do("POST", "/celestia/a", must(json.Marshal(call))).body, &submitted))
		piece := w.Genesis.Receipt(w.Blocks()[submitted.Result-1].Header(), 0)
		p.want(200, `"data":"AAAB"`, p.getAll(w.postManifest(piece)))
		w.Network = kept
		w.connect(kept)
		time.Sleep(15 * time.Second) // The piece is not yet too old.
		p.want(200, `"result":null`, p.getAll(w.postManifest(piece)))
	})
}

func TestARepeatDoesNotHideAHeightThatTheProxyHasConfirmed(t *testing.T) {
	run(t, func(w *world) {
		time.Sleep(time.Second / 2) // The proxy then looks at the chain between two blocks.
		p := w.start()
		p.do("POST", "/altda/a/put", []byte("old"))
		pointer := p.do("POST", "/altda/a/put", []byte("new")).body
		p.want(200, "", p.do("POST", "/altda/a/put", []byte("old")))
		height := binary.BigEndian.Uint64(pointer[len(pointer)-40:])
		p.want(200, fmt.Sprintf(`"height":"%d"`, height), p.do("POST", "/celestia/a", []byte(`{"id":1,"method":"header.NetworkHead"}`)))
		p.want(200, `"result":null`, p.getAll(int(height)))
	})
}

func TestAProxyAnswersForEmptyHeightsFromLongBeforeItsFirstBlock(t *testing.T) {
	run(t, func(w *world) {
		time.Sleep(3 * time.Second)
		others := must(w.links[0].node.Load().Post(w.t.Context(), "b", []byte("another rollup's")))
		own := w.post([]byte("expired"))
		time.Sleep(400*time.Second + retention)
		p := w.start()
		time.Sleep(10 * time.Second)
		for _, height := range []int{1, int(others.Height)} {
			p.want(200, `"result":null`, p.getAll(height))
			p.want(200, fmt.Sprintf(`"height":"%d"`, height), p.do("POST", "/celestia/a", fmt.Appendf(nil, `{"id":1,"method":"header.GetByHeight","params":[%d]}`, height)))
		}
		p.want(200, "has a gap", p.getAll(int(own.Height)))
	})
}

func TestAProxyGivesTheNodesPeriodsAlsoFromItsArchiveAlone(t *testing.T) {
	run(t, func(w *world) {
		time.Sleep(400 * time.Second) // So the archive lacks the first blocks.
		p, node := w.start(), w.links[0].node.Load()
		call := func(method string, params ...any) []byte {
			return must(json.Marshal(map[string]any{"id": 1, "method": method, "params": params}))
		}
		const path = "/celestia/a/every/3s"
		var submitted struct{ Result uint64 }
		must(0, json.Unmarshal(p.do("POST", path, call("blob.Submit", []any{map[string]any{"namespace": make([]byte, 29), "data": "AAAB"}}, nil)).body, &submitted))
		p.want(200, fmt.Sprintf(`"height":"%d"`, submitted.Result), p.do("POST", path, call("header.NetworkHead")))
		getAll := call("blob.GetAll", submitted.Result, [][]byte{make([]byte, 29)})
		p.want(200, `"data":"AAAB"`, p.do("POST", path, getAll))
		p.want(200, "from the future", p.do("POST", path, call("header.GetByHeight", submitted.Result+2)))
		atNode := map[string]string{}
		for _, read := range [][]byte{getAll, call("header.GetByHeight", submitted.Result), call("blob.GetAll", submitted.Result-1, [][]byte{make([]byte, 29)})} {
			response := must(node.HTTP.Post(node.URL+path, "application/json", bytes.NewReader(read)))
			atNode[string(read)] = string(must(io.ReadAll(response.Body)))
			response.Body.Close()
		}
		w.prune()
		for read, want := range atNode {
			p.want(200, want, p.do("POST", path, []byte(read)))
		}
		p = w.restartAlone(p)
		for read, want := range atNode {
			p.want(200, want, p.do("POST", path+"?stale=true", []byte(read)))
		}
		p.want(200, `"unavailable"`, p.do("POST", path, getAll))
	})
}

func TestAConfirmedPeriodIsServedAfterAKillWithEveryNodeDead(t *testing.T) {
	run(t, func(w *world) {
		store := &farStore{Store: w.store, delay: 100 * time.Millisecond}
		p := w.start(store.use)
		call := func(p *running, method string, params ...any) answer {
			return p.do("POST", "/celestia/a/every/5s", must(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params})))
		}
		var submitted struct{ Result uint64 }
		must(0, json.Unmarshal(call(p, "blob.Submit", []any{map[string]any{"namespace": make([]byte, 29), "data": "AAAB"}}, nil).body, &submitted))
		killed := must(objects.OpenFolder(w.disk.CrashClone(vfs.CrashCloneCfg{}), "archive"))
		p = w.restartAlone(p, func(c *Config) { c.Archive = killed })
		p.want(200, `"data":"AAAB"`, call(p.stale(), "blob.GetAll", submitted.Result, [][]byte{make([]byte, 29)}))
	})
}

func TestAGapJustAfterAPeriodDoesNotHideItWithEveryNodeDead(t *testing.T) {
	run(t, func(w *world) {
		w.Halt(3 * time.Second) // Uptime and heights then differ, so the search's first guess misses.
		p := w.start()
		time.Sleep(27 * time.Second)
		p.stop()
		time.Sleep(20 * time.Second)
		w.fail(withholding(1, 49), 0, 1, 2)
		p = w.restartAlone(w.start())
		gaps := p.report().Gaps
		if time.Sleep(5 * time.Second); len(gaps) != 1 {
			w.t.Fatalf("the gaps are %v", gaps)
		}
		period := (w.Blocks()[gaps[0].From-2].Header().Uptime / (100 * time.Millisecond)) // The last that the block before the gap ends.
		p.want(200, `"result":null`, p.stale().do("POST", "/celestia/a/every/100ms", rpcCall("blob.GetAll", int(period), [][]byte{make([]byte, 29)})))
	})
}
