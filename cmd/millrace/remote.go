package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/oauth2"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/login"
)

// remoteAttemptTimeout is how long one node may stay silent before the next is tried.
const remoteAttemptTimeout = 15 * time.Second

// A remote is a cluster as the client commands reach it: through its REST API,
// so that whatever they do can be done with curl.
type remote struct {
	addresses []string
	timeout   time.Duration
	asJSON    bool
	tenant    string
	requestID string
	// mayBeRepeat says that the user gave the request id, so an earlier run may have used it.
	mayBeRepeat bool
	out         io.Writer
	login       login.Login
	web         *http.Client
	// first is the index of the address at which a call begins. It moves on from a node that is silent.
	first atomic.Int64
}

// remoteCommand gives cmd the flags that all client commands share, and runs it with them.
func remoteCommand(cmd *cobra.Command, run func(ctx context.Context, r *remote, args []string) error) *remote {
	r := new(remote)
	cmd.Flags().StringSliceVar(&r.addresses, "address", []string{"127.0.0.1:8080"}, "a node's HTTP address, or several to try in turn")
	cmd.Flags().DurationVar(&r.timeout, "timeout", 30*time.Second, "how long to keep trying a request")
	cmd.Flags().BoolVar(&r.asJSON, "json", false, "print JSON")
	cmd.Flags().StringVar(&r.tenant, "tenant", "", "act in this tenant only")
	var credentials login.Flags
	credentialFlags := new(pflag.FlagSet)
	credentials.Add(credentialFlags)
	cmd.Flags().AddFlagSet(credentialFlags)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if len(r.addresses) == 0 {
			return errors.New("--address is empty: give a node's HOST:PORT")
		}
		if err := refuseEmpty(args, cmd.Flags(), credentialFlags); err != nil {
			return err
		}
		if r.tenant != "" && !api.IsTenantID(r.tenant) {
			return errBadTenant
		}
		r.login, err = credentials.Login()
		if err != nil {
			return err
		}
		r.web = &http.Client{Transport: r.login.Transport(&http.Transport{Proxy: http.ProxyFromEnvironment})}
		r.out = cmd.OutOrStdout()
		return run(cmd.Context(), r, args)
	}
	return r
}

// refuseEmpty fails if an argument or a flag was given as an empty text, which is what a script's unset variable becomes.
// To take that for the default would widen a filter, or fire a timer. Only the flags of mayBeEmpty are exempt.
func refuseEmpty(args []string, flags, mayBeEmpty *pflag.FlagSet) (err error) {
	if at := slices.Index(args, ""); at >= 0 {
		return fmt.Errorf("argument %d is empty: give it a value", at+1)
	}
	flags.Visit(func(f *pflag.Flag) {
		list, isList := f.Value.(pflag.SliceValue)
		empty := f.Value.Type() == "string" && f.Value.String() == "" || isList && len(list.GetSlice()) == 0
		if empty && mayBeEmpty.Lookup(f.Name) == nil {
			err = fmt.Errorf("--%s is empty: give it a value, or leave it out", f.Name)
		}
	})
	return err
}

// remoteWriteCommand is remoteCommand for a command that sends one write.
func remoteWriteCommand(cmd *cobra.Command, run func(ctx context.Context, r *remote, args []string) error) *cobra.Command {
	r := remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		r.mayBeRepeat = r.requestID != ""
		if !r.mayBeRepeat {
			r.requestID = rand.Text()
		}
		return run(ctx, r, args)
	})
	cmd.Flags().StringVar(&r.requestID, "request-id", "", "makes the command safe to run again (default: a random one)")
	return cmd
}

type remoteCall struct {
	method, path, contentType string
	body                      []byte
}

func (r *remote) get(ctx context.Context, reply any, pathFormat string, args ...any) error {
	return r.do(ctx, remoteCall{method: http.MethodGet, path: fmt.Sprintf(pathFormat, args...)}, reply)
}

func (r *remote) post(ctx context.Context, path string, body map[string]any, reply any) error {
	return r.send(ctx, http.MethodPost, path, body, reply)
}

func (r *remote) send(ctx context.Context, method, path string, body map[string]any, reply any) error {
	var data bytes.Buffer
	encoder := json.NewEncoder(&data)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(body); err != nil {
		return err
	}
	if isRandom := r.requestID != "" && !r.mayBeRepeat; isRandom {
		raw, _ := json.Marshal(body["variables"]) // It has just been encoded.
		given, err := variables.RequestIDIn(raw)
		if err != nil {
			return err
		}
		r.requestID = cmp.Or(given, r.requestID)
		r.mayBeRepeat = given != ""
	}
	return r.do(ctx, remoteCall{method, path, "application/json", data.Bytes()}, reply)
}

// do repeats a call, under the one request id, until it has a final answer or the time is up.
func (r *remote) do(ctx context.Context, call remoteCall, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	var (
		failure          error
		inDoubt, reached bool
	)
	first := int(r.first.Load())
	for attempt := 0; ctx.Err() == nil; attempt++ {
		at := int64((first + attempt) % len(r.addresses))
		err := r.attempt(ctx, r.addresses[at], call, reply)
		if err == nil {
			r.first.Store(at)
			return nil
		}
		if _, answered := errors.AsType[*rest.Problem](err); !answered {
			r.first.Store((at + 1) % int64(len(r.addresses)))
		}
		if failure == nil || ctx.Err() == nil { // The last real answer says more than the timeout does.
			failure = err
		}
		again, unknown := judgeAttempt(err)
		inDoubt = inDoubt || unknown
		reached = reached || !neverConnected(err)
		// With no node listening at all, a wrong address is likelier than an outage.
		if !again || !reached && attempt+1 == len(r.addresses) {
			break
		}
		select {
		case <-time.After(50 * time.Millisecond << min(attempt, 4)):
		case <-ctx.Done():
		}
	}
	switch {
	case failure == nil:
		return ctx.Err()
	case inDoubt && r.requestID != "":
		return r.unknownOutcome("an attempt may still take effect", failure)
	case r.mayBeRepeat && refusedForNow(failure):
		return r.unknownOutcome("this run stored nothing, but an earlier run with this request id may have", failure)
	case neverConnected(failure):
		return fmt.Errorf("%w\nIs a node running there? Start one with `millrace up`, or give --address", failure)
	}
	if problem, ok := errors.AsType[*rest.Problem](failure); ok && problem.Detail == rest.NoSuchRoute {
		return fmt.Errorf("%w\nThe node may run an earlier release, as it does until an upgrade's switch. `millrace status` shows its version", failure)
	}
	return failure
}

func (r *remote) unknownOutcome(why string, last error) error {
	return fmt.Errorf("UNKNOWN: %s. The last attempt got %w\nTo find out safely, run the command again with --request-id %s", why, last, r.requestID)
}

func refusedForNow(err error) bool {
	problem, ok := errors.AsType[*rest.Problem](err)
	return ok && problem.Status == http.StatusServiceUnavailable
}

// judgeAttempt says whether a failed attempt is worth repeating, and whether it may take effect.
func judgeAttempt(err error) (again, unknown bool) {
	if problem, ok := errors.AsType[*rest.Problem](err); ok {
		return problem.Status >= 500, problem.Status >= 500 && problem.Status != http.StatusServiceUnavailable
	}
	return true, !neverConnected(err)
}

// nextLook says when to ask again about an operation, so that waiting adds little to a short one.
func nextLook(began time.Time) <-chan time.Time {
	return time.After(min(10*time.Millisecond+time.Since(began)/10, 500*time.Millisecond))
}

// explainLogin turns the failures that happen before a request is sent into refusals, which are final unless the token service is down.
func explainLogin(err error) error {
	if untrusted, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return &rest.Problem{Title: "--ca", Detail: untrusted.Error() + ": give the cluster's ca.crt, and an address that is in the node's certificate"}
	}
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		problem := &rest.Problem{Title: "--oauth-url", Detail: refusal.Error()}
		if status := refusal.Response.StatusCode; status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout {
			problem.Status = http.StatusServiceUnavailable
		}
		return problem
	}
	if errors.Is(err, http.ErrSchemeMismatch) {
		return &rest.Problem{Title: "--address", Detail: "the node has no TLS: leave out --ca and --tls"}
	}
	return err
}

func neverConnected(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

func (r *remote) attempt(ctx context.Context, address string, call remoteCall, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, remoteAttemptTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, call.method, r.login.URL(address)+call.path, bytes.NewReader(call.body))
	if err != nil {
		return &rest.Problem{Title: "--address", Detail: err.Error()}
	}
	if r.tenant != "" {
		req.Header.Set(api.TenantHeader, r.tenant)
	}
	if call.method != http.MethodGet {
		req.Header.Set("Content-Type", call.contentType)
		req.Header.Set(rest.RequestIDHeader, r.requestID)
		// Otherwise net/http resends by itself, and an attempt that left could end in a dial error.
		req.GetBody = nil
	}
	resp, err := r.web.Do(req)
	if err != nil {
		return explainLogin(err)
	}
	defer resp.Body.Close()
	switch resp.StatusCode {
	case http.StatusOK, http.StatusCreated:
		if raw, isRaw := reply.(*[]byte); isRaw {
			*raw, err = io.ReadAll(resp.Body)
			return err
		}
		return json.NewDecoder(resp.Body).Decode(reply)
	case http.StatusNoContent:
		return nil
	}
	problem := &rest.Problem{Status: resp.StatusCode, Title: resp.Status}
	if json.NewDecoder(resp.Body).Decode(problem) != nil {
		problem.Detail = address + " did not answer as a Millrace node does; if it has TLS, give --ca or --tls"
	}
	return problem
}
