package commands

import (
	"os"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestSumGivesAManifestThatSha256sumAccepts(t *testing.T) {
	t.Parallel()
	if gridtest.NeedFUSE(t); os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as another user needs root")
	}
	const ok, failed = "exit 0", "!exit 0"
	g := gridtest.Start(t, "--stores=1", "--rtt=1ms", "--mounts=0")
	m, top := newMachine(t), g.AddMount(gridtest.North)
	m.expect(localAda, top, `mkdir -p t/d; cd t; head -c 700000 /dev/urandom >d/large; : >empty; truncate -s 1M sparse; echo 1 >'back\slash'
		echo 2 >"$(printf 'new\nline')"; echo 3 >./-; echo 4 >' *'; ln -s d link; mkfifo pipe`, ok)
	m.expect(localAda, top, "twinfs sum -r t/ >ours; find t -type f -print0 | LC_ALL=C sort -z | xargs -0 sha256sum | cmp - ours; sha256sum --strict -c ours", ok)
	m.expect(localAda, top+"/t", "twinfs sum -r . >SUMS; sha256sum --strict -c SUMS; rm SUMS", ok, "./d/large: OK", "!SUMS")
	m.expect(0, "/", "twinfs sum --config "+g.ConfigPath()+" -r --relative /t | (cd "+top+"/t; sha256sum --strict -c) | grep -c OK", ok, "7\n")
	m.expect(localAda, top, "twinfs sum --json t/link/large", ok, `"path":"t/link/large"`, `"size":700000`)
	m.expect(localAda, top, "twinfs sum t", failed, "give -r")
	m.expect(localAda, top, "chmod 0 t/empty t/d; twinfs sum -r t", failed, "t/sparse", "/t/empty: permission denied", "/t/d: permission denied")
}
