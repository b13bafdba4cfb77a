package pattern

import (
	"strings"
	"sync"
	"unicode"
)

var (
	newline         = spans("\n\n")
	lineEnds        = spans("\n\n\r\r\u0085\u0085\u2028\u2029")
	verticalSpace   = spans("\n\r\u0085\u0085\u2028\u2029")
	horizontalSpace = spans("\t\t  \u00a0\u00a0\u1680\u1680\u180e\u180e\u2000\u200a\u202f\u202f\u205f\u205f\u3000\u3000")
	asciiSpace      = spans("\t\r  ")
	asciiWord       = spans("09AZ__az")
)

// posix has the classes that keep to ASCII, unless the flag U is on.
var posix = map[string]set{
	"Lower": spans("az"), "Upper": spans("AZ"), "Alpha": spans("AZaz"), "Digit": spans("09"), "Alnum": spans("09AZaz"),
	"Punct": spans("!/:@[`{~"), "Graph": spans("!~"), "Print": spans(" ~"), "Blank": spans("\t\t  "),
	"Cntrl": spans("\x00\x1f\x7f\x7f"), "XDigit": spans("09AFaf"), "Space": asciiSpace,
}

// blocks has the most used of Unicode's blocks, for which Go has no tables.
var blocks = map[string]span{
	"BASICLATIN": {0, 0x7f}, "LATIN1SUPPLEMENT": {0x80, 0xff}, "LATINEXTENDEDA": {0x100, 0x17f}, "LATINEXTENDEDB": {0x180, 0x24f},
	"COMBININGDIACRITICALMARKS": {0x300, 0x36f}, "GREEK": {0x370, 0x3ff}, "CYRILLIC": {0x400, 0x4ff}, "HEBREW": {0x590, 0x5ff},
	"ARABIC": {0x600, 0x6ff}, "DEVANAGARI": {0x900, 0x97f}, "THAI": {0xe00, 0xe7f}, "HIRAGANA": {0x3040, 0x309f},
	"KATAKANA": {0x30a0, 0x30ff}, "CJKUNIFIEDIDEOGRAPHS": {0x4e00, 0x9fff}, "HANGULSYLLABLES": {0xac00, 0xd7af},
}

// A lazySet is worked out once for all patterns, so its use is charged only by its size.
type lazySet = func() set

func lazily(all ...*unicode.RangeTable) lazySet {
	return sync.OnceValue(func() set { return tables(all...) })
}

func lazyTables(named map[string]*unicode.RangeTable, spell func(string) string) map[string]lazySet {
	sets := map[string]lazySet{}
	for name, table := range named {
		sets[spell(name)] = lazily(table)
	}
	return sets
}

var (
	categories = lazyTables(unicode.Categories, strings.Clone)
	scripts    = lazyTables(unicode.Scripts, strings.ToUpper)

	alphabetic = lazily(unicode.L, unicode.Nl, unicode.Other_Alphabetic, unicode.Other_Lowercase, unicode.Other_Uppercase)
	lowercase  = lazily(unicode.Ll, unicode.Other_Lowercase)
	uppercase  = lazily(unicode.Lu, unicode.Other_Uppercase)
	anyCase    = lazily(unicode.Ll, unicode.Other_Lowercase, unicode.Lu, unicode.Other_Uppercase, unicode.Lt)
	whiteSpace = lazily(unicode.White_Space)
	word       = sync.OnceValue(func() set {
		return unionOf(alphabetic(), tables(unicode.M, unicode.Nd, unicode.Pc, unicode.Join_Control))
	})

	// binaryProperties are written after Is, in any case.
	binaryProperties = map[string]lazySet{
		"ALPHABETIC": alphabetic, "ALPHA": alphabetic, "LETTER": categories["L"], "IDEOGRAPHIC": lazily(unicode.Ideographic),
		"LOWERCASE": lowercase, "LOWER": lowercase, "UPPERCASE": uppercase, "UPPER": uppercase, "DIGIT": categories["Nd"],
		"PUNCTUATION": categories["P"], "PUNCT": categories["P"], "CONTROL": categories["Cc"], "CNTRL": categories["Cc"],
		"WHITE_SPACE": whiteSpace, "WHITESPACE": whiteSpace, "SPACE": whiteSpace, "WORD": word,
		"ALNUM": sync.OnceValue(func() set { return unionOf(alphabetic(), tables(unicode.Nd)) }),
	}
	javaProperties = map[string]string{
		"javaLowerCase": "LOWER", "javaUpperCase": "UPPER", "javaLetter": "LETTER", "javaDigit": "DIGIT", "javaAlphabetic": "ALPHA",
	}
)

// shorthand returns the class of \d, \h, \s, \v or \w.
func (p *parser) shorthand(letter rune) set {
	switch wide := p.has(unicodeClasses); {
	case letter == 'd':
		return p.property("Digit")
	case letter == 's':
		return p.property("Space")
	case letter == 'h':
		return horizontalSpace
	case letter == 'v':
		return verticalSpace
	case wide:
		return word()
	}
	return asciiWord
}

// property returns the class of \p{name}.
func (p *parser) property(name string) (class set) {
	key, value, isPair := strings.Cut(name, "=")
	key = strings.ToLower(key)
	switch rest := name[min(2, len(name)):]; {
	case isPair && (key == "sc" || key == "script"):
		class = evaluate(scripts[strings.ToUpper(value)])
	case isPair && (key == "gc" || key == "general_category"):
		class = p.category(value)
	case isPair && (key == "blk" || key == "block"):
		class = block(value)
	case strings.HasPrefix(name, "In"):
		class = block(rest)
	case strings.HasPrefix(name, "Is"):
		class = p.binaryProperty(strings.ToUpper(rest))
		if class == nil {
			class = p.category(rest)
		}
		if class == nil {
			class = evaluate(scripts[strings.ToUpper(rest)])
		}
	case posix[name] != nil && p.has(unicodeClasses):
		class = p.binaryProperty(strings.ToUpper(name))
	case p.has(ignoreCase) && (name == "Lower" || name == "Upper"):
		class = posix["Alpha"]
	case posix[name] != nil:
		class = posix[name]
	case javaProperties[name] != "":
		class = p.binaryProperty(javaProperties[name])
	default:
		class = p.category(name)
	}
	if class == nil {
		fail(`the class \p{%.40s} is unknown or not supported: write a category such as \p{L}, a script such as \p{IsLatin}, or ranges`, name)
	}
	return class
}

func evaluate(s lazySet) set {
	if s == nil {
		return nil
	}
	return s()
}

func (p *parser) category(name string) set {
	if name == "ASCII" {
		return set{{0, unicode.MaxASCII}}
	} else if p.has(ignoreCase) && (name == "Lu" || name == "Ll" || name == "Lt") {
		name = "LC"
	}
	return evaluate(categories[name])
}

func (p *parser) binaryProperty(name string) set {
	if s := binaryProperties[name]; s != nil && p.has(ignoreCase) && (strings.HasPrefix(name, "LOWER") || strings.HasPrefix(name, "UPPER")) {
		return anyCase()
	}
	return evaluate(binaryProperties[name])
}

func block(name string) set {
	if s, known := blocks[strings.NewReplacer(" ", "", "_", "", "-", "").Replace(strings.ToUpper(name))]; known {
		return set{s}
	}
	return nil
}
