// Package dashboard embeds the browser client. The files in static are served as
// they are: plain ES modules that call the public REST API with the user's token.
package dashboard

import (
	"embed"
	"net/http"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy allows nothing from outside and no inline script, so an
// id or a label could not run as code even if it reached the page as markup.
const contentSecurityPolicy = "default-src 'self'; frame-ancestors 'none'; form-action 'none'; base-uri 'none'"

// Register adds the page at / and its files under /static/. They hold no data,
// so they need no token.
func Register(mux *http.ServeMux) {
	serveFile := func(w http.ResponseWriter, r *http.Request, name string) {
		w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		http.ServeFileFS(w, r, files, "static/"+name)
	}
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { serveFile(w, r, "index.html") })
	mux.HandleFunc("GET /static/{name}", func(w http.ResponseWriter, r *http.Request) { serveFile(w, r, r.PathValue("name")) })
}
