package main

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/monitor"
)

// observe serves a node's metrics and health checks, until stop is called.
func observe(credential, address string, log *slog.Logger) (stop func()) {
	if cred, err := auth.Load(credential); err == nil { // the node itself reports a bad one
		monitor.New.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "twinfs_credential_expiry_timestamp_seconds", Help: "When this node's credential ends.",
		}, func() float64 { return float64(cred.Certificate().Leaf.NotAfter.Unix()) }) // a renewed one's, too
	}
	return monitor.Serve(config.Bindable(address), log)
}
