package lint

import (
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

// The compiler silently ignores the functions of its profile that it does not find. So a move of
// packages makes the program slower, and nothing else would show it.
func TestTheCompilersProfileNamesPackagesThatExist(t *testing.T) {
	const top = "../../.."
	var functions, moved int
	for _, text := range profileStrings(t, filepath.Join(top, "cmd/millrace/default.pgo")) {
		name, ours := strings.CutPrefix(text, module)
		if !ours || strings.HasSuffix(name, ".go") {
			continue
		}
		functions++
		folder, _, _ := strings.Cut(name, ".")
		if _, err := os.Stat(filepath.Join(top, folder)); err != nil {
			moved++
		}
	}
	require.Less(t, moved, functions/20, "run scripts/renew-profile.sh")
}

// profileStrings returns the string table of a pprof file.
func profileStrings(t *testing.T, path string) (table []string) {
	const stringTableField = 6
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	expanded, err := gzip.NewReader(file)
	require.NoError(t, err)
	profile, err := io.ReadAll(expanded)
	require.NoError(t, err)
	for len(profile) > 0 {
		field, _, size := protowire.ConsumeField(profile)
		require.Positive(t, size)
		if field == stringTableField {
			text, _ := protowire.ConsumeString(profile[protowire.SizeTag(field):])
			table = append(table, text)
		}
		profile = profile[size:]
	}
	return table
}
