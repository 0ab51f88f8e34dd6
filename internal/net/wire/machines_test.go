package wire

import (
	"net"
	"os"
	"testing"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

func TestK2TheSpellingsOfAnAddressAreOneMachine(t *testing.T) {
	for a, b := range map[string]string{"10.0.0.5:1": "[::ffff:10.0.0.5]:2", "[fd00::1]:1": "[FD00:0::01]:2", "Store.example:1": "store.example.:2"} {
		if MachineOf("a", a) != MachineOf("b", b) {
			t.Errorf("%s and %s pass for two machines", a, b)
		}
	}
}

func TestX134AHostsNameAndItsAddressAreOneMachine(t *testing.T) {
	knownbug.Open(t, "X134")
	name, err := os.Hostname()
	if err != nil {
		t.Fatal(err)
	}
	addresses, err := net.LookupHost(name)
	if err != nil {
		t.Skip(err)
	}
	if MachineOf("a", net.JoinHostPort(name, "1")) != MachineOf("b", net.JoinHostPort(addresses[0], "2")) {
		t.Errorf("%s and %s pass for two machines", name, addresses[0])
	}
}
