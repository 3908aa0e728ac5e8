// Package apidocs serves Swagger UI at /docs, as a viewer of the node's /openapi.json. All its files are in the binary.
package apidocs

import (
	_ "embed"
	"net/http"

	"github.com/swaggest/swgui/v5/static"
	"github.com/vearutop/statigz"
)

var (
	//go:embed index.html
	page []byte
	//go:embed start.js
	start []byte
)

// policy keeps the page from asking any other host.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Routes returns a handler for each of the viewer's files, by its pattern for an [http.ServeMux].
func Routes() map[string]http.HandlerFunc {
	viewer := http.StripPrefix("/docs", statigz.FileServer(static.FS))
	library := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-cache") // These files are large, and have an ETag.
		viewer.ServeHTTP(w, r)
	}
	return map[string]http.HandlerFunc{
		"GET /docs":                      serve("text/html; charset=utf-8", page),
		"GET /docs/{$}":                  http.RedirectHandler("/docs", http.StatusMovedPermanently).ServeHTTP,
		"GET /docs/start.js":             serve("text/javascript; charset=utf-8", start),
		"GET /docs/swagger-ui-bundle.js": library,
		"GET /docs/swagger-ui.css":       library,
	}
}

func serve(mediaType string, data []byte) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", mediaType)
		w.Header().Set("Content-Security-Policy", policy)
		_, _ = w.Write(data) // If the browser has left, there is nobody to tell.
	}
}
