package node

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"golang.org/x/sync/singleflight"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// pausePerScrape is how many times as long as a scrape took the next one waits, up to maxScrapePause.
const (
	pausePerScrape = 9
	maxScrapePause = 200 * time.Millisecond
)

// A scraper serves metrics. Requests that arrive together share one scrape, and scrapes take a small part of one
// core. So any number of them delays no other work, and none has to be refused.
type scraper struct {
	metrics  prometheus.Gatherer
	together singleflight.Group
	// next is when the next scrape may begin.
	next time.Time
}

// An exposition is the text of all metrics.
type exposition struct {
	metricFamilies    []*dto.MetricFamily
	plain, compressed bytes.Buffer
}

func (s *scraper) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	shared, err, _ := s.together.Do("", func() (any, error) { return s.scrapeInTurn() })
	if err != nil {
		http.Error(w, "cannot gather the metrics: "+err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	named := r.Header.Get(api.TenantHeader)
	if caller := api.CallerOf(r.Context()); named != "" || shared.(*exposition).hasMoreThanFor(caller) {
		shared.(*exposition).writeFor(w, caller, named)
		return
	}
	body := shared.(*exposition).plain.Bytes()
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		w.Header().Set("Content-Encoding", "gzip")
		body = shared.(*exposition).compressed.Bytes()
	}
	_, _ = w.Write(body) // A client that has gone cannot be told so.
}

const tenantLabel = "tenant"

func seesAllSeries(caller *api.Caller) bool {
	return caller == nil || caller.ReachesAllTenants() || caller.Has(api.MayMonitor)
}

// hasMoreThanFor reports whether some series must be kept from a caller, which may be nil.
func (e *exposition) hasMoreThanFor(caller *api.Caller) bool {
	if seesAllSeries(caller) {
		return false
	}
	return caller.Role < api.RoleRead || bytes.Contains(e.plain.Bytes(), []byte(tenantLabel+`="`))
}

// writeFor writes the series that are about a process or a job type of a caller's tenants, and the node's own if it may read those.
// A tenant that the request has named narrows that.
func (e *exposition) writeFor(w io.Writer, caller *api.Caller, named string) {
	for _, metricFamily := range e.metricFamilies {
		own := &dto.MetricFamily{Name: metricFamily.Name, Help: metricFamily.Help, Type: metricFamily.Type}
		for _, series := range metricFamily.Metric {
			labels := map[string]string{}
			for _, label := range series.Label {
				labels[label.GetName()] = label.GetValue()
			}
			_, ofProcess := labels["process"]
			_, ofJobs := labels["job_type"]
			tenant := api.TenantID(labels[tenantLabel])
			mayRead := seesAllSeries(caller) || caller.Tenants.Has(tenant) && (caller.Role >= api.RoleRead || ofProcess || ofJobs)
			if mayRead && (named == "" || named == tenant) {
				own.Metric = append(own.Metric, series)
			}
		}
		if len(own.Metric) > 0 {
			_, _ = expfmt.MetricFamilyToText(w, own) // A client that has gone cannot be told so.
		}
	}
}

func (s *scraper) scrapeInTurn() (*exposition, error) {
	time.Sleep(time.Until(s.next))
	began := time.Now()
	defer func() { s.next = time.Now().Add(min(pausePerScrape*time.Since(began), maxScrapePause)) }()
	metricFamilies, err := s.metrics.Gather()
	if err != nil {
		return nil, err
	}
	result := &exposition{metricFamilies: metricFamilies}
	for _, metricFamily := range metricFamilies {
		if _, err := expfmt.MetricFamilyToText(&result.plain, metricFamily); err != nil {
			return nil, err
		}
	}
	compressor := gzip.NewWriter(&result.compressed)
	_, _ = compressor.Write(result.plain.Bytes()) // A buffer takes everything.
	return result, compressor.Close()
}
