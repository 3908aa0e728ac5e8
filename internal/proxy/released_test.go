package proxy

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
)

// releasedWindow is that of the chain whose archive is in testdata.
func releasedWindow(p *chain.Params) { p.Retention.Duration, p.FirstVersion = 3*time.Minute, 0 }

// replayReleased makes that chain again, in 100 s.
func (w *world) replayReleased() (frames []frame) {
	node := w.links[0].node.Load()
	for i := range 20 {
		time.Sleep(4500 * time.Millisecond)
		f := frame{data: fmt.Append(nil, "frame ", i)}
		response := must(node.HTTP.Post(node.URL+"/altda/a/put", "", bytes.NewReader(f.data)))
		f.pointer = must(io.ReadAll(response.Body))
		response.Body.Close()
		frames = append(frames, f)
	}
	return frames
}

// The proxy of 18e90a58 wrote the archive, and reported no gap. A late put had cut its first file of headers short.
// And it was copied while in use, so it lacks the last blobs.
func TestTheHiddenHolesOfAReleasedArchiveAreFilledOrReported(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*world)
		lost      int
	}{
		"inside the window":    {func(*world) {}, 0},
		"after the window":     {func(*world) { time.Sleep(4 * time.Minute) }, 2},
		"with every node dead": {func(w *world) { w.fail(dead, 0, 1, 2) }, 8},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				frames, released := w.replayReleased(), must(zip.OpenReader("testdata/archive-18e90a58.zip"))
				defer released.Close()
				for _, file := range released.File {
					w.overwrite(file.Name, must(fs.ReadFile(released, file.Name)))
				}
				c.meanwhile(w)
				p := w.start()
				time.Sleep(30 * time.Second)
				report, lost := p.said(), 0
				p = w.restartAlone(p)
				for _, f := range frames {
					if err := p.serves(f); report.lacks(confirmed{frame: f}) != (err != nil) {
						w.t.Errorf("%s: %v, and the archive had said %+v", f.data, err, report)
					} else if err != nil {
						lost++
					}
				}
				if lost != c.lost {
					w.t.Errorf("%d frames are lost, want %d", lost, c.lost)
				}
			}, releasedWindow)
		})
	}
}

// The binary of b8d36700 wrote the archive, beside a real node. It has 30 small frames and a payload, each in an object of its own.
func TestAnArchiveOfLooseBlobsOpensWhole(t *testing.T) {
	run(t, func(w *world) {
		released := must(zip.OpenReader("testdata/archive-b8d36700.zip"))
		defer released.Close()
		for _, file := range released.File {
			if key, isObject := strings.CutPrefix(file.Name, "archive/"); isObject {
				w.overwrite(key, must(fs.ReadFile(released, file.Name)))
			}
		}
		w.fail(dead, 0, 1, 2)
		p := w.start(func(c *Config) {
			c.Client.Genesis, c.Namespaces = must(chain.ParseGenesis(must(fs.ReadFile(released, "genesis.json")))), c.Namespaces[:1]
		})
		if r := p.report(); r.Through < 32 || len(r.Gaps) > 0 || r.Unchecked > 0 || r.Damaged > 0 {
			t.Errorf("the archive reports %+v", r)
		}
		frames := strings.Split(strings.TrimSpace(string(must(fs.ReadFile(released, "frames.txt")))), "\n")
		for _, line := range frames {
			pointer, sum, _ := strings.Cut(line, " ")
			if a := p.do("GET", "/altda/a/get/0x"+pointer, nil); a.code != 200 || chain.Sum(a.body).String() != sum || len(frames) != 31 {
				t.Errorf("%s, one of %d: %v", pointer, len(frames), a)
			}
		}
	})
}
