//go:build linux

package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var roles = []string{"none", "read", "write", "admin"}

// tokens has a token for each role under -tokens. The recorder's own calls carry the admin's.
var tokens = map[string]string{}

func tokenFile() string { return filepath.Join(*dir, "tokens") }

func newToken(name, role string) string {
	cmd := exec.Command(*program, "token", name, "--role", role)
	cmd.Dir = *dir
	out, err := cmd.Output()
	must(err)
	return strings.TrimSpace(string(out))
}

func issueTokens() {
	for _, role := range roles[1:] {
		tokens[role] = newToken(role, role)
	}
	os.Setenv("MILLRACE_TOKEN", tokens["admin"]) // for the operator's commands
}

// clusterRoutes are those that -tenant leaves alone.
var clusterRoutes = regexp.MustCompile(`^/(readyz|metrics|v2/tenants|api/v1/(cluster|shards|nodes|backups))`)

// openRoutes are those that security.md opens to callers without a token.
var openRoutes = regexp.MustCompile(`^/(healthz$|readyz$|cluster/v2/status$|api/v1/document-links/|sign-in)`)

func (c *cluster) createTenant() {
	body := fmt.Sprintf(`{"tenantId": %q, "name": %[1]q}`, *tenant)
	if status, reply, _ := c.call(0, "POST", "/v2/tenants", "", body, callTimeout); status/100 != 2 {
		must(fmt.Errorf("the tenant was not created: %d %s", status, reply))
	}
}

// knock sends one request on a new connection, and gives its status.
func (c *cluster) knock(node int, method, path, token string, limit time.Duration) int {
	req, _ := http.NewRequest(method, "http://"+c.addr(node, 0)+path, nil)
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := (&http.Client{Timeout: limit, Transport: &http.Transport{DisableKeepAlives: true}}).Do(req)
	if err != nil {
		return noReply
	}
	resp.Body.Close()
	return resp.StatusCode
}

// tryRoles calls every route of /openapi.json with each role that is too weak for it, and then revokes a token.
func (m *nemesis) tryRoles() {
	var document struct{ Paths map[string]map[string]any }
	must(m.get("/openapi.json", &document))
	parameter, routes, refused := regexp.MustCompile(`\{[^}]*\}`), 0, 0
	for path, operations := range document.Paths {
		for method, operation := range operations {
			operation, ok := operation.(object)
			if !ok {
				continue
			}
			needed := slices.Index(roles, str(dig(text(operation), "security", 0, "token", 0)))
			if openRoutes.MatchString(path) {
				needed = 0
			} else if needed < 0 { // the document names no role, and security.md opens no other route to callers without a token
				needed = 1
			}
			routes++
			for _, role := range roles[:needed] {
				status := m.knock(m.anyNode(), strings.ToUpper(method), parameter.ReplaceAllString(path, "1"), tokens[role], callTimeout)
				if refused++; status != map[bool]int{true: 401, false: 403}[role == "none"] {
					m.trouble("role-ignored", "%s %s needs %s, and gave %d to %s", method, path, roles[needed], status, role)
				}
			}
		}
	}
	before, err := os.ReadFile(tokenFile())
	must(err)
	for round := range 5 {
		token := newToken(fmt.Sprint("revoked", round), "read")
		for _, want := range []int{200, 401} {
			time.Sleep(time.Second)
			each(m.members(), 32, func(n *node) {
				if status := m.knock(n.i, "GET", "/api/v1/cluster", token, callTimeout); status != want {
					m.trouble("role-ignored", "n%d gave %d instead of %d, a second after the file of tokens had changed", n.i, status, want)
				}
			})
			must(os.WriteFile(tokenFile(), before, 0o600))
			time.Sleep(upTo(time.Millisecond))
		}
		time.Sleep(upTo(time.Second))
	}
	say("%d routes were called %d times with too weak a role, and 5 tokens were revoked", routes, refused)
}

// besiege keeps so many silent or talking connections without a token open to a node's HTTP port, and replaces each that is closed.
// Meanwhile a caller with a token opens a new connection every 200 ms, and must be served within the timeout of a call.
func (m *nemesis) besiege(n *node, unauthenticated int, talking bool) {
	end := time.Now().Add(*duration)
	var opened atomic.Int64
	var wg sync.WaitGroup
	for range unauthenticated {
		wg.Go(func() {
			for time.Now().Before(end) {
				conn, err := (&net.Dialer{Deadline: end}).Dial("tcp", m.addr(n.i, 0))
				if err != nil {
					time.Sleep(100 * time.Millisecond)
					continue
				}
				opened.Add(1)
				conn.SetDeadline(end)
				if talking {
					io.WriteString(conn, "GET /api/v1/cluster HTTP/1.1\r\n")
				}
				io.Copy(io.Discard, conn)
				conn.Close()
			}
		})
	}
	var took []int64
	unserved := 0
	for ; time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		wg.Go(func() {
			sent := now()
			status := m.knock(n.i, "GET", "/api/v1/cluster", tokens["read"], callTimeout)
			m.rec.do(func() {
				if took = append(took, now()-sent); status != 200 {
					unserved++
				}
			})
		})
	}
	wg.Wait()
	say("strangers opened %d connections; %d calls with a token took %s", opened.Load(), len(took), spread(took))
	if unserved > 0 {
		m.trouble("locked-out", "%d of %d calls with a token were refused or got no answer within %v, beside %d strangers", unserved, len(took), callTimeout, unauthenticated)
	}
}
