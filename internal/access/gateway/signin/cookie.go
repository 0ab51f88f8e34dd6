package signin

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// A browser drops a cookie of more than 4 KiB, and a token that lists many groups is longer.
const (
	partLength = 3800
	maxParts   = 3
)

// A cookie is a value that is kept in as many of a browser's cookies as it needs.
type cookie struct {
	name string
	life time.Duration // zero is until the browser closes
}

var (
	tokenCookie   = cookie{name: "token"}
	refreshCookie = cookie{name: "refresh"}
	// outCookie is set by the page, which can sign out while the gateway is down.
	outCookie     = cookie{name: "out"}
	attemptCookie = cookie{name: "login", life: attemptLife}
)

// partName has the prefix with which no other host in the domain can set the cookie.
func (c cookie) partName(i int) string { return "__Host-twinfs-" + c.name + strconv.Itoa(i) }

func (c cookie) read(r *http.Request) string {
	var value strings.Builder
	for i := range maxParts {
		if part, err := r.Cookie(c.partName(i)); err == nil {
			value.WriteString(part.Value)
		}
	}
	return value.String()
}

// write sets the value. An empty one removes the cookie.
func (c cookie) write(w http.ResponseWriter, r *http.Request, value string) error {
	if len(value) > maxParts*partLength {
		return errors.New("the " + c.name + " is too long for a browser to keep")
	}
	for i := range maxParts {
		part := &http.Cookie{
			Name: c.partName(i), Value: value[min(i*partLength, len(value)):min((i+1)*partLength, len(value))],
			Path: "/", MaxAge: int(c.life.Seconds()), Secure: true, HttpOnly: true, SameSite: http.SameSiteLaxMode,
		}
		if part.Value == "" {
			part.MaxAge = -1
		}
		if _, absent := r.Cookie(part.Name); part.Value != "" || absent == nil {
			http.SetCookie(w, part)
		}
	}
	return nil
}
