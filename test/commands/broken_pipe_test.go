package commands

import (
	"io"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A command that dies with a file open leaves its session for ten minutes.
func TestX973ACommandWhosePipeBreaksEndsItsSession(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	succeed(t, g.Client(gridtest.North).WriteFile(t.Context(), "f", noise(4<<20), 0o644))
	for range 5 {
		cmd := g.Command("cp", "twinfs:/f", "-")
		pipe, err := cmd.StdoutPipe()
		succeed(t, err)
		succeed(t, cmd.Start())
		_, err = io.ReadFull(pipe, make([]byte, 1))
		succeed(t, err)
		succeed(t, pipe.Close())
		wantPhrases(t, cmd.Wait().Error(), "broken pipe")
	}
	ended := 0.0
	for _, server := range g.Config().Metas() {
		ended += g.Metric(server.Name, `twinfs_requests_total{kind="close_session",outcome="ok"}`)
	}
	if ended == 0 { // on a busy machine some may have had none
		t.Error("none of them ended its session")
	}
}
