package transport

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"runtime"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A user sends the beginning of a message, within the account's limit on bytes, in frames of a given size.
func TestN3AnAccountHoldsNoMoreMemoryThanItsLimitHoweverItCutsItsFrames(t *testing.T) {
	const limit, sent = 4 << 20, 3 << 20
	for _, frame := range []int{16 << 10, 1} {
		t.Run(fmt.Sprint("frame=", frame), func(t *testing.T) {
			check := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			pool := func(each int64) *limits.Pool { return limits.NewPool(0, limits.ForAll(limits.Limit{Person: each})) }
			authority, err := auth.NewAuthority("grid")
			check(err)
			own, err := authority.Issue(auth.RoleMeta, "meta", "north", time.Hour)
			check(err)
			user, err := authority.Issue(auth.RoleUser, "mallory", "", time.Hour)
			check(err)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			check(err)
			server := newServer(own, &peerLimits{pool(4), pool(4), pool(limit)}, spoken())
			wire.RegisterMetaServer(server, sink{})
			go server.Serve(listener)
			defer server.Stop()

			c, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{
				InsecureSkipVerify: true, Certificates: []tls.Certificate{user.Certificate()}, NextProtos: spoken().offers(),
			})
			check(err)
			defer c.Close()
			out := bufio.NewWriterSize(c, 16<<10)
			framer, caughtUp := http2.NewFramer(out, c), make(chan struct{})
			go func() { // until the server answers a ping, or hangs up
				defer close(caughtUp)
				for {
					f, err := framer.ReadFrame()
					if ping, ok := f.(*http2.PingFrame); err != nil || ok && ping.IsAck() {
						return
					}
				}
			}()
			var headers bytes.Buffer
			encoder := hpack.NewEncoder(&headers)
			for _, field := range [][2]string{
				{":method", "POST"}, {":scheme", "https"}, {":path", wire.Meta_Calls_FullMethodName}, {":authority", "meta"},
				{"content-type", "application/grpc"}, {"te", "trailers"},
			} {
				check(encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
			}
			_, err = out.WriteString(http2.ClientPreface)
			check(err)
			check(framer.WriteSettings())
			check(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headers.Bytes(), EndHeaders: true}))
			check(framer.WriteData(1, false, binary.BigEndian.AppendUint32([]byte{0}, MaxMessage)))
			check(out.Flush())

			before, piece := liveHeap(), make([]byte, frame)
			for n := 0; n < sent && err == nil; n += frame {
				err = framer.WriteData(1, false, piece) // it is in order for the server to hang up
			}
			_, _ = framer.WritePing(false, [8]byte{}), out.Flush()
			<-caughtUp
			held := liveHeap() - before
			t.Logf("%d MiB were sent, and the server holds %d MiB", sent>>20, held>>20)
			if held > 4*limit {
				t.Errorf("an account whose limit is %d MiB makes the server hold %d MiB", limit>>20, held>>20)
			}
		})
	}
}
