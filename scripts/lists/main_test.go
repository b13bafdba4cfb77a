package main

import (
	"io/fs"
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestTheDocumentsAreThoseOfTheEntries(t *testing.T) {
	root := os.DirFS("../..")
	texts, err := render(root)
	require.NoError(t, err)
	for name, want := range texts {
		got, err := fs.ReadFile(root, name)
		require.NoError(t, err)
		require.Equal(t, want, string(got), "%s is out of date: edit entries/, and run `make lists`", name)
	}
}

func repositoryWith(entries map[string]string) fs.FS {
	files := fstest.MapFS{
		"README.md":    {},
		"CHANGELOG.md": {Data: []byte("Top\n<!-- entries/changes: API -->\n- Stale.\n<!-- end -->\nBottom\n")},
	}
	for name, text := range entries {
		files["entries/changes/"+name] = &fstest.MapFile{Data: []byte(text)}
	}
	return files
}

func TestEntriesAreListedByRankAndThenByName(t *testing.T) {
	texts, err := render(repositoryWith(map[string]string{
		"a.md": "group: API\n\nSecond, in\ntwo lines.\n",
		"b.md": "group: API\n\nThird.\n",
		"c.md": "group: API\nrank: 5\n\nFirst.\n",
	}))
	require.NoError(t, err)
	want := "Top\n<!-- entries/changes: API -->\n- First.\n- Second, in two lines.\n- Third.\n<!-- end -->\nBottom\n"
	require.Equal(t, want, texts["CHANGELOG.md"])
}

func TestAnEntryThatWouldBeLeftOutIsRefused(t *testing.T) {
	for text, want := range map[string]string{"group: Api\n\nText.\n": "entries/changes: API", "Text.\n": "`group: NAME`"} {
		_, err := render(repositoryWith(map[string]string{"a.md": text}))
		require.ErrorContains(t, err, "entries/changes/a.md")
		require.ErrorContains(t, err, want)
	}
}
