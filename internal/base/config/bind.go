package config

import (
	"net"
	"os"
	"slices"
	"strings"
)

// Bindable returns what to listen on, so that other machines reach this one at address.
// That is the address itself, unless it has this machine's own name and the name leads
// to loopback here, as Debian's /etc/hosts makes it. Then it is the port on every interface.
func Bindable(address string) string {
	own, _ := os.Hostname()
	return bindable(address, own, net.LookupIP)
}

func bindable(address, own string, lookUp func(string) ([]net.IP, error)) string {
	host, port, err := net.SplitHostPort(address)
	name, _, _ := strings.Cut(host, ".")
	own, _, _ = strings.Cut(own, ".")
	if err != nil || net.ParseIP(host) != nil || name == "localhost" || !strings.EqualFold(name, own) {
		return address
	}
	if ips, _ := lookUp(host); slices.ContainsFunc(ips, net.IP.IsLoopback) {
		return net.JoinHostPort("", port)
	}
	return address
}
