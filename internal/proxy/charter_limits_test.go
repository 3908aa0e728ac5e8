package proxy

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
)

func TestAProxysMemoryFollowsTheCharter(t *testing.T) {
	run(t, func(w *world) {
		p := w.start(withOnlyTheGenesis)
		for _, step := range []struct{ blockBytes, frames int }{{32 << 20, 16}, {1 << 20, 4}} {
			w.Amend(func(m *chain.Motion) { m.MaxBlobs, m.BlockBytes = step.blockBytes/chain.MaxBlobSize, step.blockBytes })
			time.Sleep(5 * time.Second)
			for _, b := range []*budget{p.smallPosts, p.posts, p.wholeFrames} {
				var held []func()
				for release, err := b.take(w.t.Context(), 8<<20); err == nil; release, err = b.take(w.t.Context(), 8<<20) {
					held = append(held, release)
				}
				if len(held) != step.frames {
					t.Errorf("with blocks of %d bytes it holds %d frames, want %d", step.blockBytes, len(held), step.frames)
				}
				for _, release := range held {
					release()
				}
			}
		}
	})
}

func TestTheSweepFollowsAShorterRetention(t *testing.T) {
	run(t, func(w *world) {
		p := w.start(withOnlyTheGenesis)
		w.Amend(func(m *chain.Motion) { m.Retention.Duration = time.Hour })
		time.Sleep(10 * time.Second)
		f := p.put(100)
		time.Sleep(5 * time.Second)
		damages["removed"](w, w.keyOf(f))
		w.Halt(20 * time.Minute)
		time.Sleep(21 * time.Minute)
		w.wantInStore(p, f)
	}, func(p *chain.Params) { p.Retention.Duration = 432 * time.Hour })
}

func TestNitroIsOfferedASizeThatTheChainCarries(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		var offer struct{ Result struct{ MaxSize int } }
		must(0, json.Unmarshal(p.do("POST", "/nitro/a", []byte(`{"id":1,"method":"daprovider_getMaxMessageSize","params":[]}`)).body, &offer))
		if size := offer.Result.MaxSize; size < 4<<20 {
			t.Errorf("it offers only %d bytes", size)
		}
		call := fmt.Appendf(nil, `{"id":1,"method":"daprovider_store","params":["%#x","0x0"]}`, randomBytes(offer.Result.MaxSize))
		p.want(200, "serialized-da-cert", p.do("POST", "/nitro/a", call))
	}, func(p *chain.Params) { p.Retention.Duration = 15 * time.Second })
}
