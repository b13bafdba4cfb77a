package gatewaytest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const content = "due: 12"

// SampleDocument is the one that Sample finds under any id.
func SampleDocument() *api.Document {
	return &api.Document{Id: "invoice", Object: "object", ContentType: "application/pdf", Size: int64(len(content)), ContentHash: fmt.Sprintf("%x", sha256.Sum256([]byte(content)))}
}

// A Store takes any object, and has the content of SampleDocument under every name.
type Store struct{}

// Put implements documents.Store.
func (Store) Put(context.Context, string, *io.SectionReader) error { return nil }

// Remove implements documents.Store.
func (Store) Remove(context.Context, string) error { return nil }

// Open implements documents.Store.
func (Store) Open(context.Context, string) (io.ReadCloser, error) {
	return io.NopCloser(strings.NewReader(content)), nil
}

// List implements documents.Store.
func (Store) List(context.Context, string) ([]string, error) { return nil, nil }

// Mount implements documents.Store.
func (Store) Mount(context.Context) (uint64, error) { return 0, nil }
