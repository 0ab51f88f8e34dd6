package accounts

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX905OldAccountsAreShownWithAWarningAndNothingIsDecidedByThem(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	passwd, group := filepath.Join(t.TempDir(), "passwd"), filepath.Join(t.TempDir(), "group")
	succeed(t, os.WriteFile(passwd, []byte("ada:x:2001:2001::/:/bin/sh\n"), 0o600))
	succeed(t, os.WriteFile(group, []byte("ada:x:2001:\n"), 0o600))
	sync := "user sync campus --passwd " + passwd + " --group " + group
	g.Run(strings.Fields(sync)...)
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.North, gridtest.South)
	g.WaitFor("single-site mode", func(r *status.Report) bool { return r.Mode == status.SingleSite })

	for name, test := range map[string]struct{ command, want string }{
		"users": {"user list", "possibly stale"},
		"keys":  {"s3 key list --user ada", "possibly stale"},
		"sync":  {sync, "may be out of date"},
	} {
		cmd := g.Command(append(strings.Fields(test.command), "--site=southmere")...)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output, err := cmd.CombinedOutput()
			wantPhrases(t, fmt.Sprint(string(output), err), test.want)
		})
	}
}
