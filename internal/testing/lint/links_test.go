package lint

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	codeBlock  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan   = regexp.MustCompile("`[^`]*`")
	linkTarget = regexp.MustCompile(`\]\(([^)\s]+)[^)]*\)`)
	heading    = regexp.MustCompile(`(?m)^#{1,6} +(.*?) *$`)
	notInSlug  = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestLinksInDocumentsResolve(t *testing.T) {
	repository := os.DirFS("../../..")
	for _, root := range []string{"README.md", "CHANGELOG.md", "docs", "entries/README.md", "journal", "internal", "e2e/promisecheck", "console/README.md", "examples/workers/README.md"} {
		for _, link := range brokenLinks(t, repository, root) {
			t.Errorf("broken link in %s", link)
		}
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	files := fstest.MapFS{
		"docs/a.md": {Data: []byte("# Top\n[ok](#top) [ok](../b.md#the-v2-api) [ok](../b.md#the-v2-api-1) [ok](https://example.com)\n" +
			"`[code](none.md)` [bad](none.md) [bad](#none) [bad](../b.md#comment)\n")},
		"b.md": {Data: []byte("# The `/v2` API\n## The `/v2` API\n```sh\n# comment\n```\n")},
	}
	want := []string{"docs/a.md: none.md", "docs/a.md: #none", "docs/a.md: ../b.md#comment"}
	require.Equal(t, want, brokenLinks(t, files, "docs"))
}

// brokenLinks lists the relative links, in the Markdown files at or under root,
// that lead to a missing file or a missing heading.
func brokenLinks(t *testing.T, files fs.FS, root string) []string {
	var broken []string
	err := fs.WalkDir(files, root, func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		text := codeSpan.ReplaceAllString(withoutCodeBlocks(t, files, name), "")
		for _, match := range linkTarget.FindAllStringSubmatch(text, -1) {
			link := match[1]
			hasScheme := strings.Contains(link, ":")
			if !hasScheme && !resolves(t, files, name, link) {
				broken = append(broken, name+": "+link)
			}
		}
		return nil
	})
	require.NoError(t, err)
	return broken
}

// resolves reports whether a relative link in the given document leads somewhere.
func resolves(t *testing.T, files fs.FS, document, link string) bool {
	file, anchor, _ := strings.Cut(link, "#")
	target := document
	if file != "" {
		target = path.Join(path.Dir(document), file)
	}
	if _, err := fs.Stat(files, target); err != nil {
		return false
	}
	if anchor == "" || path.Ext(target) != ".md" {
		return true
	}
	return anchors(withoutCodeBlocks(t, files, target))[anchor]
}

// anchors returns the anchors that GitHub gives to the headings of a document.
// A heading that repeats an earlier one gets the suffix -1, -2 and so on.
func anchors(text string) map[string]bool {
	found := map[string]bool{}
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		title := strings.ToLower(linkTarget.ReplaceAllString(match[1], ""))
		slug := strings.ReplaceAll(notInSlug.ReplaceAllString(title, ""), " ", "-")
		anchor := slug
		for n := 1; found[anchor]; n++ {
			anchor = slug + "-" + strconv.Itoa(n)
		}
		found[anchor] = true
	}
	return found
}

func withoutCodeBlocks(t *testing.T, files fs.FS, name string) string {
	text, err := fs.ReadFile(files, name)
	require.NoError(t, err)
	return codeBlock.ReplaceAllString(string(text), "")
}
