package loop

import (
	"os"
	"strconv"
	"time"
)

// Lab reads a setting of an experiment from the environment.
func Lab(name string, usual float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv("LAB_"+name), 64); err == nil {
		return value
	}
	return usual
}

var longestBatchInterval = time.Duration(Lab("BEAT", 20) * 1e6)
