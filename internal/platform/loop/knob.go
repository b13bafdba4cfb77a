package loop

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var knobs atomic.Pointer[map[string]float64]

func readKnobs() {
	text, _ := os.ReadFile("/var/tmp/knobs")
	all := map[string]float64{}
	for _, f := range strings.Fields(string(text)) {
		k, v, _ := strings.Cut(f, "=")
		all[k], _ = strconv.ParseFloat(v, 64)
	}
	knobs.Store(&all)
}

var _ = func() bool {
	readKnobs()
	go func() {
		for range time.Tick(time.Second) {
			readKnobs()
		}
	}()
	return true
}()

// Knob reads a setting of an experiment.
func Knob(name string, usual float64) float64 {
	if v, ok := (*knobs.Load())[name]; ok {
		return v
	}
	return usual
}
