package access

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// sendThenListen is a client of HTTP/1 that reads nothing until it has sent all of its request.
func (v *visitor) sendThenListen(t *testing.T, request string) (int, http.Header) {
	conn, err := tls.Dial("tcp", strings.TrimPrefix(v.url, "https://"), v.tls)
	succeed(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, request)
	succeed(t, err)
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	succeed(t, err)
	defer answer.Body.Close()
	_, err = io.ReadAll(answer.Body)
	succeed(t, err)
	return answer.StatusCode, answer.Header
}

func testRefusalsAreHeard(t *testing.T, w *world) {
	const put = "PUT /f HTTP/1.1\r\nHost: x\r\nIf-Match: \"another\"\r\n"
	body := strings.Repeat("x", 16<<20) // more than the network holds
	for name, rest := range map[string]string{
		"a length":               fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body),
		"chunks":                 fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body),
		"a body that is waiting": fmt.Sprintf("Expect: 100-continue\r\nContent-Length: %d\r\n\r\n", len(body)),
	} {
		t.Run(name, func(t *testing.T) {
			status, _ := w.visit(t, gridtest.North, "ada").sendThenListen(t, put+rest)
			equal(t, "the status", status, http.StatusPreconditionFailed)
		})
	}
	t.Run("no proof", func(t *testing.T) {
		status, header := w.visit(t, gridtest.North, "").sendThenListen(t, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
		equal(t, "the status", status, http.StatusUnauthorized)
		if offered := fmt.Sprint(header.Values("WWW-Authenticate")); !strings.Contains(offered, "Bearer ") || !strings.Contains(offered, "Basic ") {
			t.Errorf("the ways to sign in are %s", offered)
		}
	})
}
