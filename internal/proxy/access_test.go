package proxy

import (
	"net/http"
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
)

func TestAProxyWithoutATokenSignsNoPostThatWasForwarded(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		forward := func(r *http.Request) { r.Header.Set("X-Forwarded-For", "198.51.100.1") }
		p.want(http.StatusForbidden, "--post-token-file", p.do("POST", "/altda/a/put", []byte("forged"), forward))
		p.put(100)
	})
}

func TestARealProxyLendsItsKeyOrTokenOnlyForItsSecret(t *testing.T) {
	for name, lend := range map[string]func(*Config){
		"key":            func(c *Config) { c.Client.Key = new(chaintest.Key("writer")) },
		"token":          func(c *Config) { c.Client.Token, c.Client.PlainTokens = "acme.token", true },
		"token in a URL": func(c *Config) { c.Client.Nodes[1], c.Client.PlainTokens = "http://batcher:acme.token@1", true },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				keyless := w.start()
				saved := keyless.put(100)
				keyless.stop()
				p := w.start(lend)
				for _, minor := range []int{0, 1} {
					p.want(http.StatusForbidden, "--post-token-file", p.do("POST", "/altda/a/put", []byte("forged"), func(r *http.Request) { r.ProtoMinor = minor }))
				}
				p.wantFrames(0, saved)
			})
		})
	}
}
