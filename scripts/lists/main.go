// Command lists renews the known issues and the changelog from entries/, which has one file for each item, so that
// parallel changes do not edit the same lines. Run it in the repository's root, as `make lists` does.
package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var documents = []string{"README.md", "CHANGELOG.md"}

var (
	// A document has each group's items between two comments, the first of which names their folder and group.
	listPattern  = regexp.MustCompile(`(?s)(<!-- (entries/[a-z-]+: [^\n]+?) -->\n).*?(<!-- end -->\n)`)
	entryPattern = regexp.MustCompile(`(?s)^group: ([^\n]+)\n(?:rank: (\d+)\n)?\n(\S.*)$`)
)

// lastRank is that of an entry which states none.
const lastRank = 1000

type entry struct {
	file string
	rank int
	text string
}

func main() {
	log.SetFlags(0)
	texts, err := render(os.DirFS("."))
	if err != nil {
		log.Fatal(err)
	}
	for name, text := range texts {
		if err := os.WriteFile(name, []byte(text), 0o644); err != nil {
			log.Fatal(err)
		}
	}
}

// render returns the text that each document should have.
func render(root fs.FS) (map[string]string, error) {
	groups, err := readEntries(root)
	if err != nil {
		return nil, err
	}
	texts := map[string]string{}
	listed := map[string]bool{}
	for _, name := range documents {
		text, err := fs.ReadFile(root, name)
		if err != nil {
			return nil, err
		}
		texts[name] = listPattern.ReplaceAllStringFunc(string(text), func(list string) string {
			match := listPattern.FindStringSubmatch(list)
			listed[match[2]] = true
			return match[1] + items(groups[match[2]]) + match[3]
		})
	}
	for group, entries := range groups {
		if !listed[group] {
			return nil, fmt.Errorf("%s: no document lists its group; these are listed:\n%s",
				entries[0].file, strings.Join(slices.Sorted(maps.Keys(listed)), "\n"))
		}
	}
	return texts, nil
}

// readEntries returns the entries under the name of their list, such as "entries/changes: Before you upgrade".
func readEntries(root fs.FS) (map[string][]entry, error) {
	files, err := fs.Glob(root, "entries/*/*.md")
	if err != nil {
		return nil, err
	}
	groups := map[string][]entry{}
	for _, file := range files {
		text, err := fs.ReadFile(root, file)
		if err != nil {
			return nil, err
		}
		match := entryPattern.FindStringSubmatch(string(text))
		if match == nil {
			return nil, fmt.Errorf("%s: write a line `group: NAME`, perhaps a line `rank: NUMBER`, an empty line, and the text", file)
		}
		rank, err := strconv.Atoi(match[2])
		if err != nil {
			rank = lastRank
		}
		group := path.Dir(file) + ": " + match[1]
		groups[group] = append(groups[group], entry{file, rank, strings.Join(strings.Fields(match[3]), " ")})
	}
	return groups, nil
}

// items writes a Markdown list, by rank and then by the names of the files.
func items(entries []entry) string {
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.rank, b.rank) })
	var list strings.Builder
	for _, e := range entries {
		list.WriteString("- " + e.text + "\n")
	}
	return list.String()
}
