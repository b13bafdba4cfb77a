package bench

import (
	"errors"
	"fmt"
	"slices"
)

// Merge makes one report of those of all the generators of a run.
func Merge(parts []*Report) (*Report, error) {
	if len(parts) == 0 {
		return nil, errors.New("give the JSON report of each generator")
	}
	setting := parts[0].Setting
	setting.Generator = 0
	if len(parts) != setting.Generators {
		return nil, fmt.Errorf("run %s had %d generators, but %d reports were given", setting.Run, setting.Generators, len(parts))
	}
	sum := newMeter()
	given := map[int]bool{}
	var examples []string
	for _, part := range parts {
		own := part.Setting
		own.Generator = 0
		switch {
		case part.Raw == nil:
			return nil, errors.New("a report has no raw measurements: give what bench --json wrote")
		case own != setting || part.Seconds != parts[0].Seconds:
			return nil, fmt.Errorf("the reports are not of one run with the same flags: %+v for %gs, and %+v for %gs", setting, parts[0].Seconds, own, part.Seconds)
		case given[part.Generator]:
			return nil, fmt.Errorf("the report of generator %d was given twice", part.Generator)
		}
		given[part.Generator] = true
		sum.Start = part.Raw.Start
		sum.Duration = part.Raw.Duration
		sum.absorb(part.Raw)
		examples = append(examples, part.WrongExamples...)
	}
	merged := newReport(setting, sum)
	merged.WrongExamples = examples[:min(len(examples), examplesKept)]
	if i := slices.IndexFunc(parts, func(part *Report) bool { return part.Unfinished != "" }); i >= 0 {
		merged.cutShort(parts[i].Unfinished)
	}
	return merged, nil
}
