package auth

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/millrace-io/millrace/internal/security/reload"
)

const (
	// tokenPrefix lets a scanner for leaked secrets recognise one.
	tokenPrefix = "millrace_"
	never       = "never"
)

// A token is 130 random bits, so a fast hash without salt hides it well enough.
type digest [sha256.Size]byte

func digestOf(token string) digest { return sha256.Sum256([]byte(token)) }

// AddToken makes a token and appends a line for it to file, which need not exist.
// The line does not give the token away. roles is a Roles, or an api.Role alone. A zero until means for ever.
func AddToken(file, name string, roles fmt.Stringer, until time.Time) (token string, err error) {
	if name == "" || name[0] == '#' || strings.ContainsFunc(name, unicode.IsSpace) {
		return "", fmt.Errorf("the token's name is %q: give one word", name)
	}
	expiry := never
	if !until.IsZero() {
		expiry = until.UTC().Format(time.RFC3339)
	}
	text, _ := os.ReadFile(file)
	if _, err := textOf(file, text); err != nil {
		return "", err
	}
	// An editor may have left the last line without its newline.
	separator := ""
	if len(text) > 0 && text[len(text)-1] != '\n' {
		separator = "\n"
	}
	f, err := os.OpenFile(file, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return "", err
	}
	token = tokenPrefix + rand.Text()
	_, err = fmt.Fprintf(f, "%s%s %s %s %x\n", separator, name, roles, expiry, digestOf(token))
	return token, errors.Join(err, f.Close())
}

// readTokens returns the tokens of the valid lines, even together with an error about the others.
func readTokens(file string) (map[digest]grant, error) {
	contents, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	tokens := map[digest]grant{}
	text, mistakes := textOf(file, contents)
	for i, line := range strings.Split(text, "\n") {
		fields := strings.Fields(line)
		if remark := slices.IndexFunc(fields, func(field string) bool { return field[0] == '#' }); remark >= 0 {
			fields = fields[:remark]
		}
		if len(fields) == 0 {
			continue
		}
		hash, granted, err := parseToken(fields)
		if earlier, twice := tokens[hash]; err == nil && twice && len(earlier.Held)+len(granted.Held) > 0 && earlier.String() != granted.String() {
			err = errors.New("an earlier line has the same token with other roles: give them all on one line, with commas between them")
		}
		if err != nil {
			mistakes = errors.Join(mistakes, fmt.Errorf("%s:%d: %w", file, i+1, err))
			continue
		}
		tokens[hash] = granted
	}
	return tokens, mistakes
}

// A tokenFile is read again and again by one goroutine.
type tokenFile struct {
	path   string
	logger *slog.Logger
	// loaded says that the file has been read once, and faulty that the last reading found a mistake.
	loaded, faulty bool
	// latest is the result of the last reading.
	latest map[digest]grant
}

// readSettled gives a file that lacks one of its tokens a moment to show it again, since one that is copied in place is empty at first.
func (f *tokenFile) readSettled() (tokens map[digest]grant, err error) {
	const readings = 10
	lacksOne := func() bool {
		for hash := range f.latest {
			if _, ok := tokens[hash]; !ok {
				return true
			}
		}
		return false
	}
	tokens, err = readTokens(f.path)
	for n := 0; n < readings && lacksOne(); n++ {
		time.Sleep(reload.LoadTimeout / readings)
		tokens, err = readTokens(f.path)
	}
	f.latest = tokens
	return tokens, err
}

// load refuses a mistake only when the node starts. Later, a token is valid only while the file has
// a valid line for it. Keeping the earlier contents would undo a revocation for the sake of a typo.
func (f *tokenFile) load() (map[digest]grant, error) {
	tokens, err := f.readSettled()
	wasRead := tokens != nil || errors.Is(err, os.ErrNotExist)
	if err != nil && (!f.loaded || !wasRead) {
		return nil, err
	}
	if err != nil && !f.faulty {
		f.logger.Error("the file of tokens is missing or has a mistake; only its valid lines are accepted", "error", err)
	}
	f.loaded = true
	f.faulty = err != nil
	return tokens, nil
}

// parseToken takes the fields of a line. Its errors never repeat a token that has been pasted there.
func parseToken(fields []string) (hash digest, g grant, err error) {
	if slices.ContainsFunc(fields, pastedToken.MatchString) {
		return hash, g, errors.New("this line has a token itself, where its hash belongs: give that token up, and let `millrace token` write the line of a new one")
	}
	if len(fields) < 4 {
		return hash, g, errors.New("a line must be NAME ROLE EXPIRY HASH, as `millrace token` writes it")
	}
	if at := slices.IndexFunc(fields[3:], writtenHash.MatchString); at >= 0 && 3+at < len(fields)-1 {
		return hash, g, errors.New("a remark after the hash must begin with #")
	}
	g.name = fields[0]
	g.Roles, err = rolesOnLine(fields[1 : len(fields)-2])
	if err != nil {
		return hash, g, err
	}
	if expiry := fields[len(fields)-2]; !strings.EqualFold(expiry, never) {
		g.until, err = time.Parse(time.RFC3339, expiry)
		if err != nil {
			return hash, g, fmt.Errorf("the expiry is %.40q: it must be %q or a time such as 2030-01-31T00:00:00Z", expiry, never)
		}
	}
	decoded, err := hex.DecodeString(fields[len(fields)-1])
	if err != nil || len(decoded) != len(hash) {
		return hash, g, errors.New("the hash must be a token's SHA-256, in 64 hexadecimal digits")
	}
	return digest(decoded), g, nil
}

// rolesOnLine allows spaces only beside commas. The second word of a token's name could otherwise be taken for a role, such as admin.
func rolesOnLine(fields []string) (Roles, error) {
	for i := 1; i < len(fields); i++ {
		if !strings.HasSuffix(fields[i-1], ",") && !strings.HasPrefix(fields[i], ",") {
			return Roles{}, fmt.Errorf("there is a space before %.40q: the token's name is one word, roles have commas between them, and a space in a role is written %%20", fields[i])
		}
	}
	return ParseRoles(strings.Join(fields, ""))
}

var writtenHash = regexp.MustCompile(`^[[:xdigit:]]{64}$`)

var pastedToken = regexp.MustCompile(tokenPrefix + `[A-Z2-7]{26}`)

// textOf returns the contents of a file of tokens, without the marks that editors put at its beginning. Files that have been
// joined have those further on too.
func textOf(file string, contents []byte) (string, error) {
	if bytes.IndexByte(contents, 0) >= 0 {
		return "", fmt.Errorf("%s has zero bytes, as a file in UTF-16 does: save it as UTF-8", file)
	}
	return strings.NewReplacer("\uFEFF", "", "\r\n", "\n", "\r", "\n").Replace(string(contents)), nil
}
