package meta

import (
	"testing"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestARequestIsChargedForWhatItKeepsInMemory(t *testing.T) {
	const large = 1 << 16
	twice := &wire.Create{Name: make([]byte, large)}
	name := twice.ProtoReflect().Descriptor().Fields().ByName("name").Number()
	twice.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, name, protowire.BytesType), "f"))
	data, _ := (&wire.Requests{Echo: 7, Requests: []*wire.Request{
		{Op: &wire.Request_Create{Create: &wire.Create{Name: []byte("f")}}},
		{Op: &wire.Request_Create{Create: twice}},
		{Op: &wire.Request_Save{Save: &wire.Save{Edits: make([]*wire.Edit, large)}}},
	}}).MarshalVT()

	var batch weighedRequests
	if err := batch.UnmarshalVT(data); err != nil || batch.Echo != 7 || len(batch.weights) != 3 {
		t.Fatalf("decoded echo %d and weights %v: %v", batch.Echo, batch.weights, err)
	}
	requests := batch.GetRequests()
	if plain := int64(requests[0].SizeVT()); batch.weights[0].Stream != plain+2 {
		t.Errorf("a plain request of %d bytes weighs %d", plain, batch.weights[0].Stream)
	}
	if kept := cap(requests[1].GetCreate().Name); batch.weights[1].Stream < large {
		t.Errorf("a request that keeps %d bytes, with a size of %d, weighs %d", kept, requests[1].SizeVT(), batch.weights[1].Stream)
	}
	if batch.weights[2].Stream < 16*large {
		t.Errorf("a request with %d empty parts weighs %d", large, batch.weights[2].Stream)
	}
	if batch.weights[2].Account < 128*large {
		t.Errorf("a request with %d empty parts costs its account %d", large, batch.weights[2].Account)
	}
}

func TestX150AShortRequestIsChargedForItsPartsToo(t *testing.T) {
	for parts := 1; parts < 1024; parts++ {
		save := &wire.Request{Op: &wire.Request_Save{Save: &wire.Save{Edits: make([]*wire.Edit, parts)}}}
		data, _ := (&wire.Requests{Requests: []*wire.Request{save}}).MarshalVT()
		var batch weighedRequests
		if err := batch.UnmarshalVT(data); err != nil {
			t.Fatal(err)
		}
		kept := int64(parts) * int64(unsafe.Sizeof(wire.Edit{}))
		if charged := wire.ChangeCost + batch.weights[0].Account; charged < kept {
			t.Fatalf("a request of %d bytes keeps %d, and is charged %d", len(data), kept, charged)
		}
	}
}
