package gridtest

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

func Succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func WantPhrases(t *testing.T, text string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Errorf("%q is missing from:\n%s", phrase, text)
		}
	}
}

func WantRefusal(t *testing.T, g *Grid, words string, args ...string) {
	t.Helper()
	_, err := g.Try(args...)
	if err == nil || !strings.Contains(err.Error(), words) || strings.Contains(err.Error(), "\n") {
		t.Errorf("twinfs %s gave %q, want one line with %q", strings.Join(args, " "), err, words)
	}
}

func InMode(mode status.Mode) func(*status.Report) bool {
	return func(r *status.Report) bool { return r.Mode == mode }
}

func NodeIn(r *status.Report, name string) status.Node {
	return r.Nodes[slices.IndexFunc(r.Nodes, func(n status.Node) bool { return n.Name == name })]
}

func ProcessOf(g *Grid, name string) lab.ProcessState {
	all := g.State().Processes
	return all[slices.IndexFunc(all, func(p lab.ProcessState) bool { return p.Name == name })]
}

func HTTPGet(url string) (string, error) {
	response, err := http.Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", url, response.Status, body)
	}
	return string(body), err
}

func ProjectAt(t *testing.T, c *client.Client, dir string) client.Quota {
	t.Helper()
	projects, err := c.Projects(t.Context(), dir)
	if Succeed(t, err); len(projects) != 1 {
		t.Fatalf("the projects at %s are %+v", dir, projects)
	}
	return projects[0]
}

// StaleFlagOf returns the flag, or why there is none.
func StaleFlagOf(path string) string {
	flag := make([]byte, 1)
	if _, err := unix.Getxattr(path, "user.twinfs.stale", flag); err != nil {
		return err.Error()
	}
	return string(flag)
}
