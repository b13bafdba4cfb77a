package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"
	"unicode"

	"github.com/millrace-io/millrace/internal/schema/api"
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
// The line does not give the token away. A zero until means for ever.
func AddToken(file, name string, role api.Role, until time.Time) (token string, err error) {
	if name == "" || name[0] == '#' || strings.ContainsFunc(name, unicode.IsSpace) {
		return "", fmt.Errorf("the token's name is %q: give one word", name)
	}
	expiry := never
	if !until.IsZero() {
		expiry = until.UTC().Format(time.RFC3339)
	}
	// An editor may have left the last line without its newline.
	separator := ""
	if text, _ := os.ReadFile(file); len(text) > 0 && text[len(text)-1] != '\n' {
		separator = "\n"
	}
	f, err := os.OpenFile(file, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return "", err
	}
	token = tokenPrefix + rand.Text()
	_, err = fmt.Fprintf(f, "%s%s %s %s %x\n", separator, name, role, expiry, digestOf(token))
	return token, errors.Join(err, f.Close())
}

// readTokens returns the tokens of the valid lines, even together with an error about the others.
func readTokens(file string) (map[digest]grant, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	tokens := map[digest]grant{}
	var mistakes error
	for i, line := range strings.Split(string(text), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || fields[0][0] == '#' {
			continue
		}
		hash, granted, err := parseToken(fields)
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
}

// load refuses a mistake only when the node starts. Later, a token is valid only while the file has
// a valid line for it. Keeping the earlier contents would undo a revocation for the sake of a typo.
func (f *tokenFile) load() (map[digest]grant, error) {
	tokens, err := readTokens(f.path)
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

func parseToken(fields []string) (hash digest, g grant, err error) {
	if len(fields) != 4 {
		return hash, g, errors.New("a line must be NAME ROLE EXPIRY HASH, as `millrace token` writes it")
	}
	g.name = fields[0]
	g.role, err = ParseRole(fields[1])
	if err != nil {
		return hash, g, err
	}
	if fields[2] != never {
		g.until, err = time.Parse(time.RFC3339, fields[2])
		if err != nil {
			return hash, g, fmt.Errorf("the expiry must be %q or a time such as 2030-01-31T00:00:00Z", never)
		}
	}
	decoded, err := hex.DecodeString(fields[3])
	if err != nil || len(decoded) != len(hash) {
		return hash, g, errors.New("the hash must be a token's SHA-256, in 64 hexadecimal digits")
	}
	return digest(decoded), g, nil
}
