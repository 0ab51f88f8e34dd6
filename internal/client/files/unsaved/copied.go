package unsaved

import (
	"context"

	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Copy has the stores make a blob of bytes that they have already. It returns a buffer that is as one which has been evicted, and must be dropped.
func (pool *Pool) Copy(ctx context.Context, t Target, from *storeclient.Copied) (*Buffer, error) {
	buf := &Buffer{pool: pool, user: t.User, size: from.Size, state: bufferEvicting, copied: from}
	err := buf.Upload(t).Wait(ctx)
	if err == nil && !buf.isFreed() {
		err = wire.Errorf(wire.SessionExpired, "it ended during a copy")
	}
	if err != nil {
		buf.Drop()
		return nil, err
	}
	return buf, nil
}

func (buf *Buffer) source() storeclient.Source {
	if buf.copied != nil {
		return buf.copied
	}
	return bufferSource{buf}
}
