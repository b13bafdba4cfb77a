package feel

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

type tokenKind uint8

const (
	endToken tokenKind = iota
	// wordToken is a name or a keyword; only the parser can tell which.
	wordToken
	// quotedToken is a name in backticks.
	quotedToken
	numberToken
	stringToken
	symbolToken
)

type token struct {
	kind   tokenKind
	text   string
	offset int
}

// is matches a keyword or a symbol, never a string or quoted name with the same text.
func (t token) is(text string) bool {
	return t.text == text && (t.kind == wordToken || t.kind == symbolToken)
}

// Longer symbols come first.
var symbols = strings.Fields("** .. <= >= != + - * / < > = ( ) [ ] { } , : . @")

// foreignSymbols are habits from other languages, with what FEEL writes for them.
var foreignSymbols = [][2]string{
	{"==", "="}, {"&&", "and"}, {"||", "or"}, {"!", "not(...)"}, {"%", "modulo(a, b)"}, {"'", "strings in double quotes"},
}

// tokenize always ends its result with an endToken.
func tokenize(source string) []token {
	if !utf8.ValidString(source) {
		panic(refuse(0, "the expression is not valid UTF-8: save the model in that encoding"))
	}
	var tokens []token
	for offset := skipBlanks(source, 0); offset < len(source); {
		t, length := nextToken(source[offset:], offset)
		tokens = append(tokens, t)
		offset = skipBlanks(source, offset+length)
	}
	return append(tokens, token{endToken, "", len(source)})
}

func skipBlanks(source string, offset int) int {
	for {
		rest := strings.TrimLeftFunc(source[offset:], unicode.IsSpace)
		offset = len(source) - len(rest)
		var closed bool
		switch {
		case strings.HasPrefix(rest, "//"):
			_, rest, _ = strings.Cut(rest, "\n")
		case strings.HasPrefix(rest, "/*"):
			_, rest, closed = strings.Cut(rest[2:], "*/")
			if !closed {
				panic(refuse(offset, "the comment never ends: add */"))
			}
		default:
			return offset
		}
		offset = len(source) - len(rest)
	}
}

func nextToken(s string, offset int) (t token, length int) {
	if n := numeralLength(s); n > 0 {
		return token{numberToken, s[:n], offset}, n
	}
	if n := len(s) - len(strings.TrimLeftFunc(s, isNamePart)); n > 0 {
		return token{wordToken, s[:n], offset}, n
	}
	switch s[0] {
	case '"':
		return stringLiteral(s, offset)
	case '`':
		name, _, closed := strings.Cut(s[1:], "`")
		if !closed || name == "" {
			panic(refuse(offset, "put a name between two backticks, like `order id`"))
		}
		return token{quotedToken, name, offset}, len(name) + 2
	}
	return symbol(s, offset)
}

func isNamePart(r rune) bool {
	return r == '_' || r == '$' || r == '?' || unicode.In(r, unicode.Letter, unicode.Digit, unicode.Mark)
}

// stringLiteral keeps unknown escapes, so that a pattern can be written "\d+".
func stringLiteral(s string, offset int) (t token, length int) {
	for i := 1; i < len(s); i++ {
		switch s[i] {
		case '\\':
			i++
		case '"':
			text, _ := unescape(s[1:i], `"'\`)
			return token{stringToken, text, offset}, i + 1
		}
	}
	panic(refuse(offset, `the string never ends: add a closing "`))
}

func symbol(s string, offset int) (t token, length int) {
	for _, foreign := range foreignSymbols {
		if strings.HasPrefix(s, foreign[0]) && !strings.HasPrefix(s, "!=") {
			panic(refuse(offset, "FEEL has no %s: write %s", foreign[0], foreign[1]))
		}
	}
	for _, text := range symbols {
		if strings.HasPrefix(s, text) {
			return token{symbolToken, text, offset}, len(text)
		}
	}
	r, _ := utf8.DecodeRuneInString(s)
	panic(refuse(offset, "unexpected %q: remove it, or put the name that contains it in backticks", r))
}
