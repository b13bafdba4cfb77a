// Package console serves the web console: a page that uses the HTTP API like any
// other client. Its sources are in /console, and `make console` builds dist from them.
package console

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"time"
)

// The bundle is committed, so that building Millrace takes nothing but Go.
//
//go:embed dist
var bundle embed.FS

// policy is the Content-Security-Policy. It keeps the content of a model or a variable from running
// as a script or being sent elsewhere, and other sites from framing the console. bpmn-js needs
// inline styles, and a form may embed images, and previews of the documents that it has fetched.
const policy = "default-src 'self'; img-src 'self' data: blob:; object-src blob:; frame-src blob:; style-src 'self' 'unsafe-inline'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Mount calls handle for each of the console's files, with a pattern of http.ServeMux.
func Mount(handle func(pattern string, serve http.HandlerFunc)) {
	files, _ := fs.ReadDir(bundle, "dist") // What is embedded cannot fail to be read.
	for _, file := range files {
		content, _ := bundle.ReadFile("dist/" + file.Name())
		pattern := "/console/" + file.Name()
		if file.Name() == "index.html" {
			pattern = "/{$}"
		}
		handle(pattern, serve(file.Name(), content))
	}
}

// serve has a browser ask each time whether its copy is current, so an upgrade shows at once.
func serve(name string, content []byte) http.HandlerFunc {
	tag := fmt.Sprintf(`"%.12x"`, sha256.Sum256(content))
	return func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Cache-Control", "private, no-cache")
		h.Set("ETag", tag)
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
	}
}
