package mesh

import (
	"os"
	"time"
)

var knobCap, _ = time.ParseDuration(os.Getenv("MR_CAP"))
