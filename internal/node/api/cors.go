package api

import "net/http"

// allowOtherSites lets any site's page read the answer to a read, or its refusal. The headers
// do not depend on the page's origin, so a cache needs only one copy.
func allowOtherSites(w http.ResponseWriter, method string) {
	if method == http.MethodGet || method == http.MethodHead {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", "*")
	}
}

// preflight answers a browser that asks whether a page may send a read with headers of its own. It never allows a post.
func preflight(w http.ResponseWriter, r *http.Request) error {
	method := r.Header.Get("Access-Control-Request-Method")
	if method == "" {
		return unknownRoute(w, r)
	}
	allowOtherSites(w, method)
	w.Header().Set("Access-Control-Allow-Headers", "*, Authorization") // The wildcard does not cover that one.
	w.Header().Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
	return nil
}
