package monitor

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
)

// fromOwner reports whether a request over loopback comes from root, or from this process's
// own user. A machine with a shared mount has many others, and a profile shows what they do.
func fromOwner(r *http.Request) bool {
	client, err := netip.ParseAddrPort(r.RemoteAddr)
	server, ok := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if err != nil || !ok {
		return false
	}
	uid := socketOwner(client, server.AddrPort())
	return uid == "0" || uid == strconv.Itoa(os.Geteuid())
}

// socketOwner returns the uid of an open TCP socket on this machine, or "".
func socketOwner(from, to netip.AddrPort) string {
	const local, remote, uid, inode = 1, 2, 7, 9 // columns of the kernel's tables
	for _, name := range []string{"/proc/net/tcp", "/proc/net/tcp6"} {
		table, _ := os.ReadFile(name)
		for line := range strings.Lines(string(table)) {
			// A socket that has been closed has no inode, and shows as root's.
			if row := strings.Fields(line); len(row) > inode && row[inode] != "0" &&
				slices.Contains(spellings(from), row[local]) && slices.Contains(spellings(to), row[remote]) {
				return row[uid]
			}
		}
	}
	return ""
}

// spellings returns the ways in which those tables write an address.
func spellings(address netip.AddrPort) (all []string) {
	long := address.Addr().As16()
	for _, ip := range [][]byte{long[:], address.Addr().Unmap().AsSlice()} {
		var text strings.Builder
		for word := range slices.Chunk(ip, 4) {
			fmt.Fprintf(&text, "%08X", binary.NativeEndian.Uint32(word))
		}
		all = append(all, fmt.Sprintf("%s:%04X", &text, address.Port()))
	}
	return all
}
