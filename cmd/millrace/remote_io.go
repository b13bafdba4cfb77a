package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/jsonfile"
)

// variablesFlag adds --variables to cmd and returns where its JSON will be.
func variablesFlag(cmd *cobra.Command) *json.RawMessage {
	variables := new(json.RawMessage)
	cmd.Flags().Func("variables", "a JSON `object`, or @FILE to read one (@- for standard input)", func(text string) (err error) {
		switch name, isFile := strings.CutPrefix(text, "@"); {
		case !isFile:
			*variables = []byte(text)
		case name == "-":
			*variables, err = io.ReadAll(cmd.InOrStdin())
		default:
			*variables, err = os.ReadFile(name)
		}
		if err == nil {
			*variables, err = readVariables(*variables)
		}
		return err
	})
	return variables
}

func readVariables(content []byte) ([]byte, error) {
	text, mistake := jsonfile.Read(content)
	if mistake != nil {
		return nil, fmt.Errorf("it is not JSON at %w", mistake)
	}
	return text, nil
}

// versionFlag adds --process-version to cmd. The version stays zero only if the flag is not given.
func versionFlag(cmd *cobra.Command, version *int, usage string) {
	cmd.Flags().Func("process-version", usage, func(text string) (err error) {
		*version, err = strconv.Atoi(strings.TrimSpace(text))
		if err != nil || *version < 1 {
			return errors.New("a version is a whole number from 1 on")
		}
		return nil
	})
}

func limitFlag(cmd *cobra.Command) *int {
	return cmd.Flags().Int("limit", 50, "the most to list, or 0 for all")
}

func instanceKeyArg(text string) (rest.Key, error) {
	return keyArg(text, "an instance key", "instances")
}

// keyArg parses a key. lister is the command that shows such keys.
func keyArg(text, what, lister string) (rest.Key, error) {
	key, err := strconv.ParseUint(strings.TrimSpace(text), 10, 63)
	if err != nil {
		return 0, fmt.Errorf("%q is not %s: `millrace %s` lists them", text, what, lister)
	}
	return rest.Key(key), nil
}

// report prints document if --json was given, or else what describe writes, with its tabs aligned.
func (r *remote) report(document any, describe func(w io.Writer)) error {
	if r.asJSON {
		encoder := json.NewEncoder(r.out)
		encoder.SetEscapeHTML(false)
		encoder.SetIndent("", "  ")
		return encoder.Encode(document)
	}
	table := tabwriter.NewWriter(r.out, 0, 0, 2, ' ', 0)
	describe(table)
	return table.Flush()
}

// tableRow writes cells for report to align. Names come from other clients, so
// control characters are kept from the terminal.
func tableRow(w io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = strings.Map(func(r rune) rune {
			if unicode.IsControl(r) {
				return ' '
			}
			return r
		}, fmt.Sprint(cell))
	}
	fmt.Fprintln(w, strings.Join(texts, "\t"))
}

// describeSubject lists the members of s that are set.
func describeSubject(s rest.Subject) string {
	var parts []string
	add := func(set bool, format string, value any) {
		if set {
			parts = append(parts, fmt.Sprintf(format, value))
		}
	}
	add(s.Name != "", "%s", s.Name)
	add(s.CorrelationKey != "", "correlationKey=%s", s.CorrelationKey)
	add(s.Key != 0, "key=%d", s.Key)
	add(s.DueAt != "", "due=%s", s.DueAt)
	add(s.Retries != 0, "retries=%d", s.Retries)
	add(s.ErrorMessage != "", "error=%q", s.ErrorMessage)
	return strings.Join(parts, " ")
}
