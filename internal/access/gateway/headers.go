package gateway

import (
	"net/http"
	"slices"
	"strings"
)

// A headerRule says which requests that change something heed a header. Any other is refused if it has the
// header, since its sender relies on what would not be done.
type headerRule struct {
	methods []string
	advice  string
}

var (
	conditional = []string{http.MethodPut, http.MethodDelete, "MKCOL", "COPY", "MOVE"}
	digested    = []string{http.MethodPut, "COPY"} // a COPY within the grid refuses them by itself
)

const wholeFile = "a PUT must bring the whole file"

var headerRules = map[string]headerRule{
	"If-Match":            {methods: conditional},
	"If-None-Match":       {methods: conditional},
	"If-Unmodified-Since": {advice: "two generations can have the same time; use If-Match"},
	"Lock-Token":          {advice: "there are no WebDAV locks; use If-Match"},
	"Overwrite":           {methods: conditional},
	"Digest":              {methods: digested},
	"Repr-Digest":         {methods: digested},
	"Oc-Checksum":         {methods: digested},
	"Range":               {advice: wholeFile},
	"X-Update-Range":      {advice: wholeFile},
	"Oc-Chunked":          {advice: wholeFile},
}

// checkHeaders refuses a request if any part of it would be ignored.
func checkHeaders(r *http.Request) error {
	switch {
	case r.Header.Get("If") != "":
		return refuse(http.StatusNotImplemented, "there are no WebDAV locks; use If-Match")
	case !IsStaleWish(r.Header.Get(staleHeader)):
		return refuse(http.StatusBadRequest, staleHeader+" is either refuse or accept")
	case isEncoded(r.Header) && r.Method == http.MethodPut:
		return refuse(http.StatusUnsupportedMediaType, "a file is kept as it is sent, and would be served with no Content-Encoding; send none")
	case reads(r):
		return nil
	}
	for name := range r.Header {
		rule, ruled := headerRules[name]
		if name == "If-Unmodified-Since" && r.Header.Get("If-Match") != "" { // which HTTP puts in its place
			continue
		}
		if ruled && !slices.Contains(rule.methods, r.Method) {
			return refuse(http.StatusNotImplemented, strings.TrimSuffix("a "+r.Method+" takes no "+name+": "+rule.advice, ": "))
		}
	}
	return nil
}

// IsStaleWish reports whether a request may have this value in Twinfs-Stale. Some clients send the
// headers of an answer back, so 0 and 1 are taken too, and ask for nothing.
func IsStaleWish(value string) bool {
	return slices.Contains([]string{"", "0", "1", "refuse", "accept"}, value)
}

func isEncoded(h http.Header) bool {
	return slices.ContainsFunc(h.Values("Content-Encoding"), func(e string) bool { return e != "" && !strings.EqualFold(e, "identity") })
}

// wholeTree refuses a DELETE or a MOVE of a directory that asks for less than all that is in it.
func (x *exchange) wholeTree() error {
	if depth := x.Header.Get("Depth"); depth != "" && !strings.EqualFold(depth, "infinity") {
		return refuse(http.StatusBadRequest, "a "+x.Method+" takes all that is in a directory; send Depth: infinity, or none")
	}
	return nil
}
