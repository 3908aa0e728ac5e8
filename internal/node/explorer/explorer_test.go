package explorer

import (
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
)

// What the page does is tested in a browser, in test/browser.
func TestEveryFileThatThePageLoadsIsServedUnderThePolicy(t *testing.T) {
	routes := Routes()
	reference := regexp.MustCompile(`(?:"assets/|from '\./)([\w.]+)`)
	reached := map[string]bool{}
	var load func(pattern string)
	load = func(pattern string) {
		if reached[pattern] {
			return
		}
		if reached[pattern] = true; routes[pattern] == nil {
			t.Fatalf("nothing serves %s", pattern)
		}
		w := httptest.NewRecorder()
		routes[pattern](w, nil)
		if w.Header().Get("Content-Type") == "" || !strings.HasPrefix(w.Header().Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%s has the headers %v", pattern, w.Header())
		}
		for _, match := range reference.FindAllStringSubmatch(w.Body.String(), -1) {
			load("GET /assets/" + match[1])
		}
	}
	load("GET /{$}")
	for pattern := range routes {
		if !reached[pattern] {
			t.Errorf("nothing loads %s", pattern)
		}
	}
}
