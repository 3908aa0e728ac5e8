package proxy

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/proxy/archive"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// putElsewhere puts frames through a proxy that has another archive.
func (w *world) putElsewhere() []frame {
	p := w.start(func(c *Config) { c.Archive = must(objects.OpenFolder(vfs.NewMem(), "other")) })
	defer p.stop()
	return p.putSome()
}

func TestTheArchiveAnswersAfterPruningWithEveryNodeDead(t *testing.T) {
	run(t, func(w *world) {
		frames := w.putElsewhere() // before its first start
		p := w.start()
		frames = append(frames, p.putSome()...)
		p.stop()
		frames = append(frames, w.putElsewhere()...) // while it is down
		p = w.start()
		w.prune()
		p.wantWhole(w.Network)
		p.stop()
		w.fail(dead, 0, 1, 2)
		w.start().wantFrames(0, frames...)
	})
}

// The client waits for a dead node before it believes that a block has expired, since that node may be an archive.
func TestADeadNodeDoesNotHoldAnArchiveAtAnExpiredBlock(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		before := p.putSome()
		p.stop()
		lost := w.putElsewhere()
		w.prune()
		kept := w.putElsewhere()
		w.fail(dead, 0)
		p = w.start()
		kept = append(kept, p.putSome()...)
		w.prune()
		p.wantFrames(0, slices.Concat(before, kept)...)
		p.wantUnavailable("has a gap at the heights", lost...)
		if gaps := p.report().Gaps; len(gaps) == 0 || gaps[0].From < 10 || gaps[len(gaps)-1].To > 40 { // It has the headers, so only heights with blobs are gaps.
			t.Errorf("the gaps are %v", gaps)
		}
	})
}

func TestAGapThatLiarsCausedIsFilled(t *testing.T) {
	run(t, func(w *world) {
		frames := w.putElsewhere()
		w.fail(refusing(client.ErrExpired), 0, 1, 2)
		p := w.start()
		time.Sleep(10 * time.Second)
		w.fail(nil, 0, 1, 2)
		w.prune()
		p.wantWhole(w.Network)
		p.wantFrames(0, frames...)
	})
}

func TestAnUnreachableArchiveCostsNothingInsideTheWindow(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		t.Run(map[bool]string{false: "down", true: "hanging"}[hangs], func(t *testing.T) {
			run(t, func(w *world) {
				p := w.start()
				old := p.putSome()
				w.prune()
				recent := p.putSome()
				w.store.isDown.Store(true)
				w.store.hangs.Store(hangs)
				p.wantFrames(3*time.Second, recent...)
				recent = append(recent, p.putSome()...)
				p.wantUnavailable("", old...)
				time.Sleep(5 * time.Second)
				p.want(503, "cannot be used", p.do("GET", "/readyz", nil))
				w.store.isDown.Store(false)
				w.store.hangs.Store(false)
				w.prune()
				p.wantWhole(w.Network)
				p.wantFrames(0, slices.Concat(old, recent)...)
			})
		})
	}
}

var damages = map[string]func(w *world, key string){
	"a flipped bit": func(w *world, key string) {
		data := w.load(key)
		data[len(data)-1] ^= 1
		w.overwrite(key, data)
	},
	"cut short": func(w *world, key string) { w.overwrite(key, w.load(key)[:20]) },
	"removed":   func(w *world, key string) { must(0, w.disk.Remove("archive/"+key)) },
}

func TestDamageIsRefusedAndReportedUntilACopyRepairsIt(t *testing.T) {
	for name, damage := range damages {
		for _, kind := range []string{"/a/blobs/", "/a/headers/"} {
			t.Run(name+" in "+kind, func(t *testing.T) {
				run(t, func(w *world) {
					p := w.start()
					frames := p.putSome()
					w.prune()
					p.stop()
					copies := map[string][]byte{}
					for _, key := range w.objects(kind) {
						copies[key] = w.load(key)
						damage(w, key)
					}
					w.fail(dead, 0, 1, 2) // or they would supply the headers
					p = w.start()
					p.wantUnavailable("has a gap at the heights", frames...)
					if r := p.report(); len(r.Gaps) == 0 || r.Damaged == 0 {
						t.Errorf("the archive reports %+v", r)
					}
					for key, data := range copies {
						w.overwrite(key, data)
					}
					w.fail(nil, 0, 1, 2)
					time.Sleep(time.Minute)
					p.wantFrames(0, frames...)
					if gaps := p.report().Gaps; len(gaps) > 0 {
						t.Errorf("the gaps are %v", gaps)
					}
				})
			})
		}
	}
}

func TestOneDamagedPieceRefusesThePayloadBeforeItsFirstByte(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		f := p.put(3 * chain.MaxBlobSize)
		w.prune()
		stored := w.packed()
		if len(stored) != 4 {
			t.Fatalf("the archive has %d blobs", len(stored))
		}
		for commitment, at := range stored {
			key, whole := at.key, w.load(at.key)
			w.damageBlob(commitment, blobDamages["a flipped bit"])
			p.wantUnavailable("", f)
			w.overwrite(key, whole)
			p.wantFrames(time.Second, f)
		}
	})
}

func TestDamageInsideTheWindowIsRepairedFromTheNodes(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		frames := p.putSome()
		p.stop()
		for _, key := range slices.Concat(w.objects("/a/blobs/"), w.objects("/a/headers/")) {
			damages["a flipped bit"](w, key)
		}
		p = w.start()
		p.wantFrames(time.Second, frames...)
		w.prune()
		p.wantWhole(w.Network)
		p.wantFrames(0, frames...)
	})
}

func TestLostProgressIsRebuiltByCheckingEverything(t *testing.T) {
	all := map[string]func(*world, string){
		"removed": damages["removed"],
		"another number": func(w *world, key string) {
			w.overwrite(key, bytes.Replace(w.load(key), []byte(`"through":`), []byte(`"through":9`), 1))
		},
	}
	for name, damage := range all {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				p := w.start()
				frames := p.putSome()
				w.prune()
				p.stop()
				damage(w, w.objects("/a/progress")[0])
				damages["removed"](w, w.keyOf(frames[1]))
				p = w.start()
				if r := p.report(); len(r.Gaps) != 1 || r.Gaps[0].Len() != 1 || int(r.Through) > len(w.Blocks()) {
					t.Errorf("the archive reports %+v", r)
				}
				p.wantFrames(0, frames[0], frames[2])
			})
		})
	}
}

// The disk keeps a random part of what had not been synced.
func TestAfterAPowerCutAtAnyWriteTheArchiveHasWhatItClaims(t *testing.T) {
	run(t, func(w *world) {
		var mu sync.Mutex
		var disks []*vfs.MemFS
		w.store.beforePut = func() {
			mu.Lock()
			defer mu.Unlock()
			disks = append(disks, w.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, uint64(len(disks))))}))
		}
		p := w.start(func(c *Config) { c.Namespaces = c.Namespaces[:1] })
		p.putSome()
		p.stop()
		w.fail(dead, 0, 1, 2)
		blocks, blobs := w.Blocks(), 0
		for _, disk := range disks {
			p := w.start(func(c *Config) { c.Archive = must(objects.OpenFolder(disk, "archive")) })
			a := p.archives["a"]
			if r := a.Report(); r.Damaged > 0 { // The check at its start has then taken a false claim back.
				t.Errorf("the archive reports %+v", r)
			}
			for _, block := range blocks {
				if h := block.Header(); a.Offers(h.Height) {
					must(a.Blocks(w.t.Context(), h.Height))
					for _, ref := range h.Blobs {
						must(a.Blob(w.t.Context(), h.Height, ref.Commitment))
						blobs++
					}
				}
			}
			p.stop()
		}
		if blobs < 20 {
			t.Errorf("%d disks have only %d blobs", len(disks), blobs)
		}
	})
}

// The two branches are the same until something is posted.
func TestBlocksThatAreGivenUpStayBesideTheNewOnes(t *testing.T) {
	for name, halt := range map[string]time.Duration{"longer": 0, "shorter": 45 * time.Second} {
		for when, restarts := range map[string]bool{"running": false, "stopped": true} {
			t.Run(name+", "+when, func(t *testing.T) {
				run(t, func(w *world) {
					kept := w.newChain()
					p := w.start()
					time.Sleep(35500 * time.Millisecond)
					kept.Enter(1000)
					kept.Halt(halt)
					lost := p.putSome()
					time.Sleep(40 * time.Second)
					old := w.Blocks()[:p.report().Through]
					if restarts {
						p.stop()
					}
					w.Network = kept
					w.connect(kept)
					if time.Sleep(15 * time.Second); restarts {
						p = w.start()
					}
					frames := p.putSome()
					w.prune()
					p.wantWhole(kept)
					p.wantFrames(0, slices.Concat(frames, lost)...)
					a, b := p.archives["a"], backend{p.Proxy, "a", p.archives["a"]}
					for i, block := range old {
						height := block.Header().Height
						if got := must(b.Block(w.t.Context(), "a", height)); got.Header().Hash() != kept.Blocks()[i].Hash() {
							t.Errorf("block %d is of the old branch", height)
						}
						if !slices.ContainsFunc(must(a.Blocks(w.t.Context(), height)), func(b archive.Block) bool { return b.Hash() == block.Hash() }) {
							t.Errorf("the old block %d has been dropped", height)
						}
						for _, ref := range block.Header().Blobs {
							must(a.Blob(w.t.Context(), height, ref.Commitment))
						}
					}
					w.fail(dead, 0, 1, 2)
					p.stop()
					w.start().wantFrames(0, lost...)
				})
			})
		}
	}
}

func TestAProxyThatNeverHadAGivenUpBlockServesItsFramesOnceTheyArePutAgain(t *testing.T) {
	run(t, func(w *world) {
		kept := w.newChain()
		kept.Enter(1000)
		lost := w.putElsewhere()
		w.Network = kept
		w.connect(kept)
		p := w.start()
		p.wantUnavailable("given blocks up", lost...)
		for _, f := range lost {
			p.want(200, "", p.do("POST", "/altda/a/put", f.data))
			p.wantUnavailable("restore its pointer", f)
			p.want(200, "", p.do("POST", fmt.Sprintf("/altda/a/restore/%#x", f.pointer), nil))
		}
		time.Sleep(3 * time.Second)
		p.wantFrames(time.Second, lost...)
		w.prune()
		p.wantFrames(time.Second, lost...)
	})
}

func TestASecondOrderCanGoBackToTheFirstBranch(t *testing.T) {
	run(t, func(w *world) {
		first, second := w.Network, w.newChain()
		second.Enter(1000)
		p := w.start()
		p.putSome()
		w.connect(second)
		time.Sleep(30 * time.Second)
		p.wantWhole(second)
		first.Enter(2000)
		w.connect(first)
		w.prune()
		p.wantWhole(first)
		for _, block := range first.Blocks()[:40] {
			if got, err := (backend{p.Proxy, "a", p.archives["a"]}).Block(w.t.Context(), "a", block.Header().Height); err != nil || got.Header().Hash() != block.Hash() {
				t.Errorf("block %d is of the other branch: %v", block.Header().Height, err)
			}
		}
	})
}

func TestDamagedHeadersAreFetchedAgainAfterTheirBlocksHaveExpired(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		frames := p.putSome()
		w.prune()
		w.prune()
		p.stop()
		w.fail(garbling, 0)
		w.store.beforePut = func() { time.Sleep(time.Millisecond) } // Or the repair may end in the instant of the read.
		p = w.start()
		for _, key := range append(w.objects(firstSegment), w.objects("/a/headers/0000000/000000000032")...) { // The start would have found and mended it.
			damages["a flipped bit"](w, key)
		}
		p.wantUnavailable("gap", frames[0])
		time.Sleep(time.Minute)
		p.wantWhole(w.Network)
		p.stop()
		w.fail(dead, 0, 1, 2)
		w.start().wantFrames(0, frames...)
	})
}

func TestAStartMendsExpiredHeadersThatWereDamagedMeanwhile(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		frames := p.putSome()
		w.prune()
		w.prune()
		p.stop()
		for _, key := range append(w.objects(firstSegment), w.objects("/a/headers/0000000/000000000032")...) {
			damages["a flipped bit"](w, key)
		}
		w.fail(garbling, 0)
		p = w.start()
		time.Sleep(time.Minute)
		p.wantWhole(w.Network)
		p.stop()
		w.fail(dead, 0, 1, 2)
		w.start().wantFrames(0, frames...)
	})
}

func TestALongGapOfExpiredHeadersIsFetchedAgain(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		frames := p.putSome()
		time.Sleep(8 * retention)
		p.stop()
		for _, key := range w.objects("/a/headers/") {
			damages["removed"](w, key)
		}
		p = w.start()
		time.Sleep(time.Minute)
		p.wantWhole(w.Network)
		w.wantInStore(p, frames...)
	})
}

// The proxy has begun an archive in the bare mount point, which the disk then covers.
func TestAProxyThatStartsBeforeItsDiskIsMountedMovesToIt(t *testing.T) {
	run(t, func(w *world) {
		folder := filepath.Join(w.t.TempDir(), "archive")
		inFolder := func(c *Config) { c.Archive, c.Namespaces = must(objects.Open(folder)), c.Namespaces[:1] }
		p := w.start(inFolder)
		frames := []frame{p.put(100)}
		p.stop()
		must(0, os.Rename(folder, folder+".disk"))
		p = w.start(inFolder)
		frames = append(frames, p.put(100))
		time.Sleep(time.Second / 3) // between two saves
		must(0, errors.Join(os.Rename(folder, folder+".covered"), os.Rename(folder+".disk", folder)))
		frames = append(frames, p.put(100))
		w.prune()
		p.wantWhole(w.Network)
		w.restartAlone(p, inFolder).wantFrames(0, frames...)
	})
}

// The progress lists every gap, and is put once a second.
func TestALongGapIsNotSplitWithoutBound(t *testing.T) {
	run(t, func(w *world) {
		w.start().stop()
		for range 400 {
			must(w.links[0].node.Load().Post(w.t.Context(), "a", randomBytes(10)))
			time.Sleep(1500 * time.Millisecond)
		}
		p := w.start(func(c *Config) { c.Namespaces = c.Namespaces[:1] })
		time.Sleep(time.Minute)
		if gaps := len(p.report().Gaps); gaps < 100 || gaps > 300 {
			t.Errorf("there are %d gaps", gaps)
		}
	})
}
