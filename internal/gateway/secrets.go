package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// The engine stores only a placeholder for a secret. The value is put into a job on the node that hands that to its
// worker, so it reaches no log, journal, feed or backup, and does not travel between nodes.

// maxSecretBytes bounds what secrets add to one job.
const maxSecretBytes = 64 << 10

// Secrets returns the value of a tenant's secret. Its error is stored, so it must have neither the value nor a path of the node.
type Secrets func(tenant, name string) (string, error)

// SecretsIn reads a file at each use, so that secrets can be rotated. Those of a tenant other than the default are in a subfolder.
func SecretsIn(dir string) Secrets {
	return func(tenant, name string) (string, error) {
		if dir == "" {
			return "", errors.New("the node has no --secrets")
		}
		if tenant != api.DefaultTenant {
			name = filepath.Join(tenant, name)
		}
		content, err := readSecret(filepath.Join(dir, name))
		var failed *fs.PathError
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return "", fmt.Errorf("the node has no file %s in --secrets", name)
		case errors.As(err, &failed):
			return "", fmt.Errorf("the node cannot read %s in --secrets (%w)", name, failed.Err)
		}
		return strings.TrimRight(string(content), "\r\n"), err
	}
}

func readSecret(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, 2*maxSecretBytes))
}

// WithSecrets resolves the secrets of activated jobs. A job for which that fails gets an incident instead of a worker.
// It takes requests whose names have been qualified.
func WithSecrets(next api.Backend, secrets Secrets) api.Backend { return &resolving{next, secrets} }

type resolving struct {
	next    api.Backend
	secrets Secrets
}

// Submit implements api.Backend.
func (r *resolving) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	if req.GetActivateJobs() == nil {
		r.next.Submit(ctx, req, done)
		return
	}
	r.next.Submit(ctx, req, func(resp *api.Response) {
		if !slices.ContainsFunc(resp.GetJobs().GetJobs(), func(j *api.Job) bool { return len(j.SecretInputs) > 0 }) {
			done(resp)
			return
		}
		go func() { // An event loop must not wait for a file.
			r.resolveAll(context.WithoutCancel(ctx), resp.GetJobs())
			done(resp)
		}()
	})
}

func (r *resolving) resolveAll(ctx context.Context, jobs *api.Jobs) {
	var failing sync.WaitGroup
	jobs.Jobs = slices.DeleteFunc(jobs.Jobs, func(job *api.Job) bool {
		err := r.resolve(job)
		if err == nil {
			return false
		}
		// If this fails too, the job comes again when its lease has ended.
		failure := &api.FailJob{JobKey: job.Key, LeaseToken: job.LeaseToken, ErrorMessage: fmt.Sprintf("%v: mend that on all nodes, give the job retries, then resolve this", err)}
		failing.Add(1)
		r.next.Submit(ctx, &api.Request{Op: &api.Request_FailJob{FailJob: failure}}, func(*api.Response) { failing.Done() })
		return true
	})
	failing.Wait()
}

func (r *resolving) resolve(job *api.Job) error {
	inputs := job.SecretInputs
	if len(inputs) == 0 {
		return nil
	}
	job.SecretInputs = nil
	if err := job.Unpack(); err != nil {
		return err
	}
	room := maxSecretBytes
	for _, input := range inputs {
		value := memberAt(job.Variables, input.Target)
		if !bytes.Contains(value, []byte(api.SecretPlaceholder)) { // The worker has not asked for it, or it has been overwritten.
			continue
		}
		var text string
		if json.Unmarshal(value, &text) != nil {
			return fmt.Errorf("the input %s names a secret, but is not a string", strings.Join(input.Target, "."))
		}
		filled, err := r.fill(api.TenantOf(job.Type), text, input.Names, &room)
		if err != nil {
			return err
		}
		job.Variables = variables.SetPath(job.Variables, input.Target, variables.AppendString(nil, []byte(filled)))
	}
	return nil
}

// fill replaces the placeholders of some secrets in a text, and takes the size of their values from room.
func (r *resolving) fill(tenant, text string, names []string, room *int) (string, error) {
	var pairs []string
	for _, name := range names {
		placeholder := api.SecretPlaceholder + name
		count := strings.Count(text, placeholder)
		if count == 0 {
			continue
		}
		value, err := r.secrets(tenant, name)
		if err != nil {
			return "", fmt.Errorf("%s cannot be resolved, because %w", placeholder, err)
		}
		*room -= count * len(value)
		if *room < 0 {
			return "", fmt.Errorf("with %s, the job's secrets are larger than %d bytes", placeholder, maxSecretBytes)
		}
		pairs = append(pairs, placeholder, strings.ToValidUTF8(value, "\uFFFD"))
	}
	return strings.NewReplacer(pairs...).Replace(text), nil
}

// memberAt returns nil unless the path leads through objects to a value.
func memberAt(doc []byte, path []string) []byte {
	for _, name := range path {
		if len(doc) == 0 || doc[0] != '{' {
			return nil
		}
		doc = variables.Get(doc, name)
	}
	return doc
}
