package node

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
	"golang.org/x/sync/singleflight"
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
type exposition struct{ plain, compressed bytes.Buffer }

func (s *scraper) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	shared, err, _ := s.together.Do("", func() (any, error) { return s.scrapeInTurn() })
	if err != nil {
		http.Error(w, "cannot gather the metrics: "+err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	body := shared.(*exposition).plain.Bytes()
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		w.Header().Set("Content-Encoding", "gzip")
		body = shared.(*exposition).compressed.Bytes()
	}
	_, _ = w.Write(body) // A client that has gone cannot be told so.
}

func (s *scraper) scrapeInTurn() (*exposition, error) {
	time.Sleep(time.Until(s.next))
	began := time.Now()
	defer func() { s.next = time.Now().Add(min(pausePerScrape*time.Since(began), maxScrapePause)) }()
	families, err := s.metrics.Gather()
	if err != nil {
		return nil, err
	}
	result := new(exposition)
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&result.plain, family); err != nil {
			return nil, err
		}
	}
	compressor := gzip.NewWriter(&result.compressed)
	_, _ = compressor.Write(result.plain.Bytes()) // A buffer takes everything.
	return result, compressor.Close()
}
