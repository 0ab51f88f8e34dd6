package unsaved

import (
	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/files/spool"
)

// A long buffer has its start in the spool and its end in memory, and the two may overlap. Appends go to memory, and are sent from
// there. They are spooled behind the writer, and leave memory only after that. So a spool that fails loses nothing: the
// append that next needs the room tries again, and fails in its place. See journal/533-spooling-behind-the-writer.md.

// makeRoom reports whether memory can take n more bytes. If not, it is empty. The caller holds buf.mu, which may be released meanwhile.
func (buf *Buffer) makeRoom(n int) (made bool, err error) {
	for err == nil {
		switch {
		case buf.state == bufferFreed:
			return false, ErrFreed
		case buf.grow(n):
			return true, nil
		case buf.dropFirst(buf.spooled):
		case buf.spooled == buf.size:
			return false, nil
		default:
			err = buf.spoolNext()
		}
	}
	return false, err
}

// grow reserves memory for n more bytes, if the budget allows.
func (buf *Buffer) grow(n int) bool {
	want, have, limit, most := buf.memory.roomFor(n), buf.memory.room(), buf.pool.Memory, sizes.MostInMemory
	if want > sizes.InMemory || buf.spool != nil {
		limit /= 2
	}
	if buf.spool != nil { // a writer who is as far ahead of the stores as it may be is still sent from memory
		most += sizes.InMemory
	}
	return want == have || want <= most && buf.pool.reserve(want-have, limit)
}

// dropFirst frees the first piece of memory, if that ends by an offset.
func (buf *Buffer) dropFirst(upTo int64) bool {
	room := buf.memory.dropFirst(upTo)
	buf.pool.memory.Add(-room)
	return room > 0
}

// dropSent frees the whole parts that have been both spooled and taken by an upload.
func (buf *Buffer) dropSent() {
	for buf.state != bufferFreed && buf.memory.start+sizes.Part <= min(buf.spooled, buf.taken) {
		buf.dropFirst(buf.spooled)
	}
}

// spoolBehind starts to spool, if enough waits to be worth a goroutine. It stops at the buffer's end, whose save will soon free it all.
func (buf *Buffer) spoolBehind() {
	if buf.spool == nil || buf.spoolsBehind || buf.spoolFailed || buf.size-buf.spooled < 4*sizes.Part {
		return
	}
	buf.spoolsBehind = true
	buf.pool.closing.Go(func() {
		buf.mu.Lock()
		defer buf.mu.Unlock()
		for buf.state == bufferGrowing && buf.size-buf.spooled >= sizes.Part && buf.spoolNext() == nil {
			buf.dropSent()
		}
		buf.spoolsBehind = false
	})
}

// spoolNext spools a piece from memory. If another goroutine is doing so, it only waits for that.
func (buf *Buffer) spoolNext() error {
	if buf.spooling {
		buf.awaitSpool()
		return nil
	}
	bytes := buf.memory.lend(buf.spooled, sizes.Part)
	if bytes == nil {
		return buf.writeSpool(buf.memory.from(buf.spooled))
	}
	defer bytes.Free()
	return buf.writeSpool(bytes.ReadOnlyData())
}

func (buf *Buffer) awaitSpool() {
	changed := buf.nextChange()
	buf.mu.Unlock()
	defer buf.mu.Lock()
	<-changed
}

// writeSpool adds to the spool, without keeping readers waiting meanwhile.
func (buf *Buffer) writeSpool(p []byte) (err error) {
	pool := buf.pool
	if buf.spool == nil {
		if buf.spool, err = pool.disk.NewBuffer(); err != nil {
			return spool.Error(err)
		}
		pool.shares.add(buf, 0)
		pool.spools.Add(1)
	}
	b, at := buf.spool, buf.spooled
	buf.spooling = true
	buf.mu.Unlock()
	err = b.WriteAt(p, at)
	buf.mu.Lock()
	buf.spooling, buf.spoolFailed = false, err != nil
	buf.notify()
	switch {
	case buf.state == bufferFreed:
		return ErrFreed
	case err != nil:
		return spool.Error(err)
	}
	buf.spooled += int64(len(p))
	pool.spooled.Add(int64(len(p)))
	pool.shares.add(buf, int64(len(p)))
	return nil
}
