package documents

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// The lives of a link. They are those of Camunda and of S3's signed URLs.
const DefaultLinkLife, MaxLinkLife = time.Hour, 7 * 24 * time.Hour

// maxUnauthenticated bounds the reads that callers without a token can cause at one time.
const maxUnauthenticated = 32

// Link returns a word that gives whoever has it the document's content until some time. It is signed with the name of the object, which is random
// and which no client is told. So it needs no row and no key, any node can check it, and it ends with the document.
func Link(d *api.Document, until time.Time) string {
	claim := fmt.Sprintf("%d/%s/%s", until.UnixMilli(), api.TenantID(d.Tenant), d.Id)
	signature := hmac.New(sha256.New, []byte(d.Object))
	signature.Write([]byte(claim))
	return base64.RawURLEncoding.EncodeToString(signature.Sum([]byte(claim)))
}

// Follow is Find for a link.
func (s *Service) Follow(ctx context.Context, link string) *api.Response {
	invalid := api.Failure(api.Code_NOT_FOUND, "the link is wrong or has expired, or its document is no longer kept")
	signed, _ := base64.RawURLEncoding.DecodeString(link)
	claim := strings.SplitN(string(signed[:max(0, len(signed)-sha256.Size)]), "/", 3)
	millis, _ := strconv.ParseInt(claim[0], 10, 64)
	until := time.UnixMilli(millis)
	if len(claim) != 3 || !time.Now().Before(until) {
		return invalid
	}
	defer s.unauthenticated.Add(-1)
	if s.unauthenticated.Add(1) > maxUnauthenticated {
		return api.NoRoomForWrite(api.Reason_NODE_FULL, "this node is looking up too many links")
	}
	switch response := s.Find(api.AsNode(context.WithoutCancel(ctx)), claim[1], claim[2], ""); response.Code {
	case api.Code_OK:
		if hmac.Equal([]byte(Link(response.GetDocument(), until)), []byte(link)) {
			return response
		}
	case api.Code_UNKNOWN, api.Code_UNAVAILABLE, api.Code_RESOURCE_EXHAUSTED:
		return api.RefuseForNow(api.Code_UNAVAILABLE, "the link cannot be looked up now")
	}
	return invalid
}
