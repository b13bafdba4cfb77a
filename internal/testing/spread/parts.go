package spread

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// current is the job that this process is running.
var current = job{Count: 1}

// Share returns those of a test's cases that the running part takes. Unless the test is run in parts, that is all of them.
func Share[T any](cases []T) []T {
	return cases[len(cases)*current.Index/current.Count : len(cases)*(current.Index+1)/current.Count]
}

// Total adds up what the parts of a test have counted. The sums are whole for the part that finishes last, which must then check them.
func Total(t *testing.T, counts map[string]int) (sums map[string]int, whole bool) {
	if current.Count == 1 {
		return counts, true
	}
	file := func(part int) string {
		return filepath.Join(os.Getenv(folderVariable), fmt.Sprint(current.Test, ".", part))
	}
	own := file(current.Index)
	text, err := json.Marshal(counts)
	require.NoError(t, errors.Join(err, os.WriteFile(own+".new", text, 0o600), os.Rename(own+".new", own)))
	sums = map[string]int{}
	for part := range current.Count {
		text, err := os.ReadFile(file(part))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, false
		}
		var theirs map[string]int
		require.NoError(t, errors.Join(err, json.Unmarshal(text, &theirs)))
		for name, count := range theirs {
			sums[name] += count
		}
	}
	return sums, true
}
