package gateway

import (
	"context"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// documents checks a request about documents, and reports whether it is one.
func (c *check) documents(ctx context.Context) bool {
	switch op := c.req.Op.(type) {
	case *api.Request_StoreDocument:
		d := op.StoreDocument.GetDocument()
		c.onlyWithStore(ctx)
		c.required("document id", d.GetId())
		c.optional("file name", d.GetFileName())
		c.optional("content type", d.GetContentType())
		c.optional("process definition id", d.GetProcessId())
		if size := len(d.GetCustomProperties()); size > maxCustomProperties {
			c.refuse(api.Code_TOO_LARGE, "the custom properties are %d bytes and the limit is %d", size, maxCustomProperties)
		}
	case *api.Request_GetDocument:
		c.onlyWithStore(ctx)
		c.required("document id", op.GetDocument.Id)
	case *api.Request_DeleteDocument:
		c.onlyWithStore(ctx)
		c.required("document id", op.DeleteDocument.Id)
	case *api.Request_ListDiscards, *api.Request_ForgetDiscard, *api.Request_ChooseStore:
		c.onlyWithStore(ctx)
	default:
		return false
	}
	return true
}

const maxCustomProperties = 4 << 10

func (c *check) onlyWithStore(ctx context.Context) {
	if !api.HasStore(ctx) {
		c.refuse(api.Code_PERMISSION_DENIED, "only a node may send this: use the routes under /v2/documents")
	}
}
