// Package page is the gateway's file browser: one document, the same for every address and every user.
// Its script asks the gateway for all that it shows. See journal/112-the-file-browser.md.
//
// Invariants:
//   - Nothing from a request or from the grid is ever put in the document.
//   - Its policy lets only its own script and style run, and lets that script neither make markup
//     from text nor reach another origin.
package page

import (
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"time"
)

var (
	//go:embed index.html
	skeleton string
	//go:embed style.css
	style string
	//go:embed api.js
	api string
	//go:embed widgets.js
	widgets string
	//go:embed transfers.js
	transfers string
	//go:embed dialogs.js
	dialogs string
	//go:embed snapshots.js
	snapshots string
	//go:embed browser.js
	browser string

	script   = strings.Join([]string{api, widgets, transfers, dialogs, snapshots, browser}, "\n")
	document = strings.NewReplacer("/*STYLE*/", style, "/*SCRIPT*/", script).Replace(skeleton)
	policy   = fmt.Sprintf("default-src 'none'; script-src 'sha256-%s'; style-src 'sha256-%s'; connect-src 'self'; img-src data:; "+
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'", hash(script), hash(style))
	etag = `"` + hash(document) + `"`
)

func hash(text string) string {
	sum := sha256.Sum256([]byte(text))
	return base64.StdEncoding.EncodeToString(sum[:])
}

// Serve answers with the document.
func Serve(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	h.Set("Content-Security-Policy", policy)
	h.Set("Cross-Origin-Opener-Policy", "same-origin")
	h.Set("Content-Type", "text/html; charset=utf-8")
	h.Set("ETag", etag)
	http.ServeContent(w, r, "", time.Time{}, strings.NewReader(document))
}
