package transport

import (
	"net"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
)

func TestX1166APulseTellsOfRefusals(t *testing.T) {
	for name, stop := range map[string]func(net.Listener){
		"by the kernel": func(l net.Listener) { l.Close() },
		"by a proxy": func(l net.Listener) {
			for c, err := l.Accept(); err == nil; c, err = l.Accept() {
				c.Close()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTwoBuilds(t)
			defer b.listener.Close()
			go stop(b.listener)
			var pulse Pulse
			d := &Dialer{Grid: &config.Grid{ID: "grid"}, Cred: b.user}
			channel, err := d.Feeling(&pulse).Dial(config.Node{Name: "meta", Role: config.RoleMeta, Address: b.listener.Addr().String()})
			if err != nil {
				t.Fatal(err)
			}
			defer channel.Close()
			for began := time.Now(); pulse.Refused().IsZero(); time.Sleep(10 * time.Millisecond) {
				if channel.Connect(); time.Since(began) > time.Minute {
					t.Fatal("no refusal was noted")
				}
			}
		})
	}
}
