package lab

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/twinfs/twinfs/internal/status"
)

// console serves the grid's status, for programs.
func (l *lab) console() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(metrics{l})
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /status.json", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(status.Collect(r.Context(), l.grid, l.router))
	})
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		status.Collect(r.Context(), l.grid, l.router).WriteText(w)
	})
	return mux
}

var (
	modeMetric       = prometheus.NewDesc("twinfs_mode", "1, labelled with the grid's mode.", []string{"mode"}, nil)
	epochMetric      = prometheus.NewDesc("twinfs_epoch", "The roster's epoch.", nil, nil)
	singleSiteMetric = prometheus.NewDesc("twinfs_single_site_files", "Files that are not whole at both sites.", nil, nil)
	nodeMetric       = prometheus.NewDesc("twinfs_node_up", "1 if the node is up.", []string{"node", "site", "role"}, nil)
	linkMetric       = prometheus.NewDesc("twinfs_link_bytes_total", "Bytes that the emulated link delivered.", []string{"from", "to"}, nil)
)

// metrics asks the grid afresh at each scrape.
type metrics struct{ lab *lab }

func (metrics) Describe(chan<- *prometheus.Desc) {}

func (m metrics) Collect(out chan<- prometheus.Metric) {
	gauge := func(desc *prometheus.Desc, value uint64, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), labels...)
	}
	report := status.Collect(context.Background(), m.lab.grid, m.lab.router)
	gauge(modeMetric, 1, string(report.Mode))
	gauge(epochMetric, report.Epoch)
	gauge(singleSiteMetric, report.SingleSiteFiles)
	for _, n := range report.Nodes {
		var up uint64
		if n.State == status.Up {
			up = 1
		}
		gauge(nodeMetric, up, n.Name, n.Site, n.Role)
	}
	for _, p := range m.lab.link.Paths() {
		out <- prometheus.MustNewConstMetric(linkMetric, prometheus.CounterValue, float64(p.Bytes), p.From, p.To)
	}
}
