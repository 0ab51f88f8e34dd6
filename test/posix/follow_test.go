package posix

import (
	"os"
	"testing"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX526SendfileFollowsAnotherMountsAppends(t *testing.T) {
	knownbug.Open(t, "X526")
	t.Parallel()
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t).join("log")
	save(t, file.there, "first")
	reader, writer := open(t, file.here, os.O_RDONLY), open(t, file.there, os.O_WRONLY|os.O_APPEND)
	_, err := bySendfile(int(reader.Fd()), 0)
	must(t, err)
	write(t, writer, ", more")
	must(t, writer.Sync())
	if got, err := bySendfile(int(reader.Fd()), 0); string(got) != "first, more" {
		t.Errorf("it sent %q, %v", got, err)
	}
}
