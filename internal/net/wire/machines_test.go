package wire

import "testing"

func TestK2TheSpellingsOfAnAddressAreOneMachine(t *testing.T) {
	for a, b := range map[string]string{"10.0.0.5:1": "[::ffff:10.0.0.5]:2", "[fd00::1]:1": "[FD00:0::01]:2", "Store.example:1": "store.example.:2"} {
		if MachineOf("a", a) != MachineOf("b", b) {
			t.Errorf("%s and %s pass for two machines", a, b)
		}
	}
}
