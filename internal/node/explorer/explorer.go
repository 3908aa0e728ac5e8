// Package explorer is the web page that every node serves at its root.
//
// The page is plain HTML, CSS and JavaScript modules, embedded as they are
// written. It knows only what the public API tells any client, so it adds
// nothing to the node that could be wrong or abused. Start at assets/main.js.
package explorer

import (
	"embed"
	"io/fs"
	"mime"
	"net/http"
	"path"
)

//go:embed index.html assets
var files embed.FS

// policy allows the page's own files and the node's API, and nothing else.
// Blobs are anybody's bytes, so no text may ever become markup or script.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Routes returns a handler for each of the page's files, by its pattern for an [http.ServeMux].
func Routes() map[string]http.HandlerFunc {
	routes := map[string]http.HandlerFunc{"GET /{$}": serve("index.html")}
	assets, _ := fs.Glob(files, "assets/*") // It fails only on a malformed pattern.
	for _, name := range assets {
		routes["GET /"+name] = serve(name)
	}
	return routes
}

func serve(name string) http.HandlerFunc {
	data, _ := files.ReadFile(name) // The compiler has checked that it is there.
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", mime.TypeByExtension(path.Ext(name)))
		w.Header().Set("Content-Security-Policy", policy)
		_, _ = w.Write(data) // If the browser has left, there is nobody to tell.
	}
}
