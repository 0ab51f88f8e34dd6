package caller

import "testing"

func TestX342A32BitProgramsRenameIsSeen(t *testing.T) {
	for _, number := range []string{"38", "302", "353"} {
		if !parseCall([]byte(number + " 0x1 0x2 0x3 0x4 0x0 0x0 0xffd0c0a0 0xf7f10579\n")).FollowsTwoPaths() {
			t.Errorf("call %s is not taken for a rename", number)
		}
	}
}
