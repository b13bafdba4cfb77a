package export

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
)

// checkEncoding refuses a database that cannot hold all of Unicode.
func checkEncoding(ctx context.Context, tx pgx.Tx) error {
	var encoding string
	if err := tx.QueryRow(ctx, "SHOW server_encoding").Scan(&encoding); err != nil || encoding == "UTF8" {
		return err
	}
	return finalError{fmt.Errorf("its encoding is %s, which cannot hold all text: use a database that was created with ENCODING 'UTF8'", encoding)}
}

// text replaces the one character that PostgreSQL cannot hold.
func text(s string) string { return strings.ReplaceAll(s, "\x00", "\uFFFD") }

// oddEscapes matches NUL and lone surrogates. It matches escaped backslashes and whole pairs first, so as to pass over them.
var oddEscapes = regexp.MustCompile(`(?i)\\\\|\\ud[89ab]..\\ud[c-f]..|\\u0000|\\ud[89a-f]..`)

// queryable replaces the escapes in a JSON text that PostgreSQL stores, but on which all its operators then fail.
func queryable(document []byte) []byte {
	const replacement = `\ufffd`
	if !bytes.Contains(document, []byte(`\u`)) {
		return document
	}
	return oddEscapes.ReplaceAllFunc(document, func(escape []byte) []byte {
		if len(escape) == len(replacement) {
			return []byte(replacement)
		}
		return escape
	})
}
