package console

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/twinfs/twinfs/internal/base/monitor"
)

// minPassword makes guessing hopeless without a lock-out, which would let anyone
// shut the operators out.
const minPassword = 16

// Login says who may see the console. The zero Login admits only this machine.
type Login struct {
	// Password is asked for by HTTP's basic scheme, with any user name.
	Password    string
	Certificate *tls.Certificate
}

// Check says why the console must not be served on an address, or returns nil.
func (l Login) Check(address string) error {
	switch {
	case l.Password != "" && len(l.Password) < minPassword:
		return fmt.Errorf("the password has under %d characters; `openssl rand -base64 18` makes a good one", minPassword)
	case !monitor.Loopback(address) && (l.Password == "" || l.Certificate == nil):
		return fmt.Errorf("other machines can reach %s, so it needs a login; give --password-file, --tls-cert and --tls-key, or listen on 127.0.0.1", address)
	}
	return nil
}

func (l Login) guard(next http.Handler, log *slog.Logger) http.Handler {
	want := sha256.Sum256([]byte(l.Password))
	complaints := &rate.Sometimes{Interval: 10 * time.Second}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		_, password, tried := r.BasicAuth()
		given := sha256.Sum256([]byte(password))
		switch {
		case l.Password == "" && !monitor.Local(r):
			http.Error(w, "this console has no login, so it answers only as localhost or 127.0.0.1", http.StatusForbidden)
		case l.Password != "" && subtle.ConstantTimeCompare(given[:], want[:]) != 1:
			if tried {
				complaints.Do(func() { log.Warn("refused a login to the console", "from", r.RemoteAddr) })
			}
			w.Header().Set("WWW-Authenticate", `Basic realm="twinfs", charset="UTF-8"`)
			http.Error(w, "the console needs its password", http.StatusUnauthorized)
		default:
			next.ServeHTTP(w, r)
		}
	})
}
