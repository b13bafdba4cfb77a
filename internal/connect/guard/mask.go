package guard

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/millrace-io/millrace/internal/model/connector"
	"github.com/millrace-io/millrace/internal/model/variables"
)

const (
	mask = "***"
	// shortestMasked is the least length of a secret that is looked for in variables. A shorter one, such as an account's
	// number, would be found where it does not stand, and the mask would change data.
	shortestMasked = 6
)

// masked leaves alone the parts of a text that are among the spared.
func (u *Use) masked(text string, shortest int, spared []string) string {
	if len(spared) > 0 {
		parts := strings.Split(text, spared[0])
		for i, part := range parts {
			parts[i] = u.masked(part, shortest, spared[1:])
		}
		return strings.Join(parts, spared[0])
	}
	hidden := u.hidden
	if shortest < shortestMasked { // It is a message.
		hidden = u.credentials
	}
	for _, secret := range hidden {
		if len(secret) >= shortest {
			text = strings.ReplaceAll(text, secret, mask)
		}
	}
	return text
}

// MaskText masks the secrets in a message.
func (u *Use) MaskText(text string) string { return u.masked(text, 1, nil) }

// MaskError returns an error that is fit for a log, and wraps nothing.
func (u *Use) MaskError(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(u.MaskText(err.Error()))
}

var literal = regexp.MustCompile(`"(\\.|[^"\\])*"`)

func sourceOf(by connector.Result) string {
	if by.Expression == nil {
		return ""
	}
	return by.Expression.String()
}

// spelledOut returns the strings of an expression that happen to contain a secret, and cannot be a part of another.
func (u *Use) spelledOut(source string) (texts []string) {
	for _, quoted := range literal.FindAllString(source, -1) {
		text, _ := Text([]byte(quoted))
		isPart := slices.ContainsFunc(u.hidden, func(secret string) bool { return secret != text && strings.Contains(secret, text) })
		if !isPart && u.MaskText(text) != text {
			texts = append(texts, text)
		}
	}
	return texts
}

// MaskMessage is MaskText for what an expression has made.
func (u *Use) MaskMessage(text string, by connector.Result) string {
	return u.masked(text, 1, u.spelledOut(sourceOf(by)))
}

// MaskJSON masks the secrets in the names, strings and numbers of what a connector has made. What the model itself spells
// out stays as it is, since it has not come back from anywhere.
func (u *Use) MaskJSON(doc []byte, by connector.Result) []byte {
	if !u.Any() || doc == nil {
		return doc
	}
	source := sourceOf(by)
	spared := u.spelledOut(source)
	return mapScalars(doc, func(value []byte, isName bool) []byte {
		switch text, isString := Text(value); {
		case !isString && u.isSecretNumber(text) && !strings.Contains(source, text):
			return variables.AppendString(nil, []byte(mask))
		case !isString, isName && (text == by.Variable || namesEntry(source, text)):
			return value
		default:
			return variables.AppendString(nil, []byte(u.masked(text, shortestMasked, spared)))
		}
	})
}

// namesEntry reports whether an expression has a context with an entry of some name.
func namesEntry(source, name string) bool {
	return name != "" && slices.ContainsFunc(strings.Split(source, name)[1:], func(after string) bool {
		return strings.HasPrefix(strings.TrimLeft(after, "`\""+blanks), ":")
	})
}

// isSecretNumber goes by the value, since a number has many spellings.
func (u *Use) isSecretNumber(text string) bool {
	number, err := strconv.ParseFloat(text, 64)
	return slices.ContainsFunc(u.hidden, func(secret string) bool {
		if len(secret) < shortestMasked || strings.Trim(secret, "-.0123456789") != "" {
			return false
		}
		value, notNumber := strconv.ParseFloat(secret, 64)
		return secret == text || err == nil && notNumber == nil && value == number
	})
}

// mapScalars replaces each name, string and number of valid JSON.
func mapScalars(doc []byte, change func(value []byte, isName bool) []byte) (out []byte) {
	const beginnings = `"-0123456789`
	for at := bytes.IndexAny(doc, beginnings); at >= 0; at = bytes.IndexAny(doc, beginnings) {
		end := len(doc) - len(bytes.TrimLeft(doc[at:], "+-.0123456789eE"))
		if doc[at] == '"' {
			end = variables.StringEnd(doc, at)
		}
		isName := bytes.HasPrefix(bytes.TrimLeft(doc[end:], blanks), []byte(":"))
		out = append(append(out, doc[:at]...), change(doc[at:end], isName)...)
		doc = doc[end:]
	}
	return append(out, doc...)
}
