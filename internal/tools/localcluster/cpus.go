package localcluster

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// maxCPUs is the size of the kernel's usual affinity mask.
const maxCPUs = 1024

// ParseCPUs reads a list of cores as taskset writes it, such as "0-3,8", and
// returns them in ascending order.
func ParseCPUs(list string) ([]int, error) {
	var cpus []int
	for part := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(to)
		if firstErr != nil || lastErr != nil || first > last || last >= maxCPUs {
			return nil, fmt.Errorf("%q is neither a core nor a range of cores: write a list like 0-3,8", part)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	slices.Sort(cpus)
	return slices.Compact(cpus), nil
}
