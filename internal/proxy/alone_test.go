package proxy

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// These tests are of what a proxy serves while its nodes are down, stalled or lying.

// serves fails unless a get gives a frame's bytes.
func (p *running) serves(f frame) error {
	if a := p.get(f); a.code == http.StatusServiceUnavailable || a.code == http.StatusTooManyRequests {
		return fmt.Errorf("the frame is refused: %v", a)
	} else if a.code != http.StatusOK || !bytes.Equal(a.body, f.data) {
		return fmt.Errorf("a wrong answer: %v", a)
	}
	return nil
}

// has fails unless an answer has some words.
func (a answer) has(words string) error {
	if !bytes.Contains(a.body, []byte(words)) {
		return fmt.Errorf("want %s, got %d: %.500s", words, a.code, a.body)
	}
	return nil
}

// restartAlone stops a proxy and all nodes, and starts another.
func (w *world) restartAlone(p *running, adjust ...func(*Config)) *running {
	p.stop()
	w.fail(dead, 0, 1, 2)
	return w.start(adjust...)
}

// moveTo has the nodes follow another branch.
func (w *world) moveTo(branch *apitest.Network) {
	w.Network = branch
	w.connect(branch)
}

func TestAnArchivedCelestiaHeightIsServedWithEveryNodeDead(t *testing.T) {
	run(t, func(w *world) { check(t, w.restartAlone(w.start()).stale().getAll(2).has(`"result":null`)) })
}

func TestAProxyThatStartsInAStallServesWhatItsNodesServe(t *testing.T) {
	run(t, func(w *world) {
		f := w.putElsewhere()[0]
		w.Halt(time.Hour)
		for i := range w.links {
			w.links[i].node.Load().Stall()
		}
		p := w.start()
		check(t, p.serves(f))
		time.Sleep(time.Minute)
		p = w.restartAlone(p)
		check(t, p.serves(f))
		check(t, p.stale().getAll(2).has("what it needs of block 2")) // No quorum has vouched for that height.
	})
}

// restored returns a frame whose block was given up, and a proxy that has archived only its copy.
func (w *world) restored() (*running, frame) {
	kept := w.newChain()
	kept.Enter(1000)
	f := w.putElsewhere()[0]
	w.moveTo(kept)
	p := w.start()
	p.want(200, "", p.do("POST", "/altda/a/put", f.data))
	p.want(200, "", p.do("POST", fmt.Sprintf("/altda/a/restore/%#x", f.pointer), nil))
	time.Sleep(3 * time.Second)
	p.wantFrames(time.Second, f)
	return p, f
}

func TestARestoredFrameIsServedWithEveryNodeDead(t *testing.T) {
	run(t, func(w *world) {
		p, f := w.restored()
		check(t, w.restartAlone(p).serves(f))
	})
}

func TestOneLiarDoesNotHideARestoredFrame(t *testing.T) {
	run(t, func(w *world) {
		p, f := w.restored()
		p.stop()
		w.fail(atLookups(func(*http.Request, func() (*http.Response, error)) (*http.Response, error) {
			return &http.Response{StatusCode: 410, Body: io.NopCloser(strings.NewReader(`{"status":410,"code":"expired","height":9999}`))}, nil
		}), 0)
		check(t, w.start().serves(f))
	})
}

func TestNothingIsSavedApartOnceAStallHasEnded(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		w.Halt(20 * time.Second)
		time.Sleep(2 * time.Minute)
		if p.wantWhole(w.Network); strings.Count(fmt.Sprint(w.objects("/a/headers/")), "unvouched") > 2 {
			t.Errorf("the archive has %d objects of headers", len(w.objects("/a/headers/")))
		}
	})
}

func TestARestoredPayloadIsServedHoweverLateItsManifestComes(t *testing.T) {
	run(t, func(w *world) {
		kept := w.newChain(longWindow)
		kept.Enter(1000)
		node, f := w.links[0].node.Load(), frame{data: randomBytes(2 * chain.MaxBlobSize)}
		response := must(node.HTTP.Post(node.URL+"/altda/a/put", "", bytes.NewReader(f.data)))
		defer response.Body.Close()
		f.pointer = must(io.ReadAll(response.Body))
		firstPiece := must(node.Blob(w.t.Context(), chain.Hash(f.pointer[15:])))
		w.moveTo(kept)
		w.post(firstPiece)
		for range repostedBlocks + 1 { // These also fill a node's page.
			must(w.links[0].node.Load().PostBatch(w.t.Context(), "a", randomBytes(9), randomBytes(9), randomBytes(9), randomBytes(9)))
		}
		p := w.start()
		p.want(200, "", p.do("POST", "/altda/a/put", f.data))
		p.want(200, "", p.do("POST", fmt.Sprintf("/altda/a/restore/%#x", f.pointer), nil))
		check(t, p.serves(f))
		node = w.links[0].node.Load()
		response = must(node.HTTP.Get(fmt.Sprintf("%s/altda/a/get/%#x", node.URL, f.pointer)))
		defer response.Body.Close()
		if !bytes.Equal(must(io.ReadAll(response.Body)), f.data) {
			t.Errorf("a node says %d", response.StatusCode)
		}
	}, longWindow)
}

func TestACutOffProxyServesNoCelestiaHeightThatWasGivenUp(t *testing.T) {
	run(t, func(w *world) {
		kept := w.newChain()
		kept.Enter(1000)
		p := w.start()
		f := p.put(100)
		w.fail(dead, 0, 1, 2)
		time.Sleep(time.Minute)
		w.moveTo(kept)
		check(t, p.serves(f))
		for _, p := range []*running{p, w.restartAlone(p)} {
			p.want(200, "stale=true", p.getAll(2))
			p.want(200, "stale=true", p.do("POST", "/celestia/a", []byte(`{"id":1,"method":"header.GetByHeight","params":[2]}`)))
			p.want(200, `"result":null`, p.stale().getAll(2))
			check(t, p.serves(f))
		}
		p.want(400, "stale=true", p.do("POST", "/celestia/a?stale=yes", nil))
	})
}

func TestACutOffHostTakesNoCertificateOfABlockThatWasGivenUp(t *testing.T) {
	runAttested(t, func(w *world) {
		p := w.start()
		certificate := certificateOf(w.nitroAt(p))
		p.want(200, batchAsRead, w.nitroAtNode().recover(certificate))
		w.fail(dead, 0, 1, 2)
		w.links[0].node.Load().CutOff(client.Live)
		time.Sleep(timing.OrderWait) // The validators may be signing on another branch by now.
		for _, call := range []scoped{w.nitroAt(p), w.nitroAtNode()} {
			p.want(200, "stale=true", call.recover(certificate))
			p.want(200, "stale=true", call("generateCertificateValidityProof", certificate))
			p.want(200, "stale=true", call("generateReadPreimageProof", "0x0", certificate))
		}
		p.want(200, batchAsRead, w.nitroAt(p.stale()).recover(certificate))
	})
}

func TestAProxyServesAStaleHeightThatOnlyItsStalledNodesHave(t *testing.T) {
	run(t, func(w *world) {
		time.Sleep(5 * time.Second)
		w.Halt(time.Hour)
		for i := range w.links {
			w.links[i].node.Load().Stall()
		}
		p := w.start()
		p.want(200, "stale=true", p.getAll(2))
		p.want(200, `"result":null`, p.stale().getAll(2))
	})
}

// Two that are started in one folder do that by default.
func TestTwoProxiesThatShareAnArchiveLoseNoFrame(t *testing.T) {
	run(t, func(w *world) {
		p, other := w.start(), w.start()
		var frames []frame
		for range 5 {
			frames = append(frames, p.put(100), other.put(2*chain.MaxBlobSize))
			time.Sleep(20 * time.Second)
		}
		other.stop()
		frames = append(frames, p.put(100))
		w.prune()
		w.restartAlone(p).wantFrames(0, frames...)
	})
}

func TestInAStallOneNodeIsEnoughForAPointerAndTheArchive(t *testing.T) {
	run(t, func(w *world) {
		f := w.putElsewhere()[0]
		w.Halt(time.Hour)
		w.links[0].node.Load().Stall()
		w.fail(dead, 1, 2)
		p := w.start()
		check(t, p.serves(f))
		time.Sleep(time.Minute)
		w.fail(dead, 0)
		check(t, p.serves(f))
	})
}
