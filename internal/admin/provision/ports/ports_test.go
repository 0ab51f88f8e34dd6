package ports

import (
	"net"
	"testing"
)

func TestPortIsKeptFromOthersWhileReservedOrBound(t *testing.T) {
	var mine, theirs Set
	defer theirs.Release()
	address, err := mine.Any()
	if err != nil {
		t.Fatal(err)
	}
	if theirs.Keep(address) {
		t.Error("two sets reserved", address)
	}
	l, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	mine.Release()
	if theirs.Keep(address) {
		t.Error("reserved", address, "although it is bound")
	}
}
