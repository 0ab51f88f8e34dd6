package storeclient

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestTheLongFieldsHaveTheProtocolsNumbers(t *testing.T) {
	part := new(wire.UploadPart).ProtoReflect().Descriptor().Fields().ByName("data").Number()
	chunk := new(wire.Chunk).ProtoReflect().Descriptor().Fields().ByName("data").Number()
	if part != partData || chunk != chunkData {
		t.Errorf("they are %d and %d", part, chunk)
	}
}
