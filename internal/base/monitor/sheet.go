package monitor

import "github.com/prometheus/client_golang/prometheus"

// A Sheet takes the figures of one scrape. Labels are given as name, value, name,
// value and so on.
type Sheet chan<- prometheus.Metric

// Gauge reports a figure that rises and falls.
func (s Sheet) Gauge(name, help string, value float64, labels ...string) {
	s.put(prometheus.GaugeValue, name, help, value, labels)
}

// Counter reports a total since the node started.
func (s Sheet) Counter(name, help string, value float64, labels ...string) {
	s.put(prometheus.CounterValue, name, help, value, labels)
}

// Flag reports 1 or 0.
func (s Sheet) Flag(name, help string, on bool, labels ...string) {
	value := 0.0
	if on {
		value = 1
	}
	s.Gauge(name, help, value, labels...)
}

func (s Sheet) put(kind prometheus.ValueType, name, help string, value float64, pairs []string) {
	labels := prometheus.Labels{}
	for ; len(pairs) >= 2; pairs = pairs[2:] {
		labels[pairs[0]] = pairs[1]
	}
	desc := prometheus.NewDesc(name, help, nil, labels)
	metric, err := prometheus.NewConstMetric(desc, kind, value)
	if err != nil {
		metric = prometheus.NewInvalidMetric(desc, err)
	}
	s <- metric
}

// A Collector fills in a sheet at each scrape.
type Collector func(Sheet)

// Describe implements prometheus.Collector. It promises nothing in advance.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c Collector) Collect(out chan<- prometheus.Metric) { c(out) }
