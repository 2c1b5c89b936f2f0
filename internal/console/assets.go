// Package console serves the web console at /_utils: static files that hold no data, and two
// summary endpoints for administrators. The pages get everything else from the public HTTP API.
package console

import (
	"embed"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"strings"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy allows only this server's own files, and makes the browser refuse to parse
// any string as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// NewAssetHandler serves GET /_utils and the files below it. It needs no authentication.
func NewAssetHandler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, found := strings.CutPrefix(r.URL.Path, "/_utils/")
		if !found {
			// A relative location also works behind a proxy that adds a path prefix.
			w.Header().Set("Location", "_utils/")
			w.WriteHeader(http.StatusMovedPermanently)
			return
		}
		if name == "" {
			name = "index.html"
		}
		content, err := fs.ReadFile(assets, "assets/"+name)
		if err != nil {
			writeError(w, http.StatusNotFound, "not_found", "missing")
			return
		}
		header := w.Header()
		header.Set("Content-Type", mime.TypeByExtension(path.Ext(name)))
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		w.Write(content)
	})
}
