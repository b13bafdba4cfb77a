package api

import (
	"context"
	"fmt"
	"slices"
)

// usingDocuments are the actions whose work can involve a document's reference.
const usingDocuments = Seeing | Starting | working | MayClerk | MayPublish

// ruleOfDocument qualifies an id, for which no grant is needed. Package gateway/documents limits what a lesser role reaches.
func ruleOfDocument(actions Actions, id *string, r *Request) Rule {
	return Rule{Actions: actions, Name: id, Scope: &r.Scope}
}

// UploadStep returns the request for one step of a document's upload.
func UploadStep(d *Document, step StoreDocument_Step) *Request_StoreDocument {
	op := &StoreDocument{Document: d, Step: step}
	if step == StoreDocument_ATTACH {
		op.InstanceKey = d.InstanceKey
	}
	return &Request_StoreDocument{StoreDocument: op}
}

// ReservedObject returns the name that a shard has reserved for an upload, from what the node has proposed and the key of the answer.
func ReservedObject(proposed string, key uint64) string { return fmt.Sprintf("%s-%d", proposed, key) }

// NoSuchDocument is also the answer about a document that the caller may not reach.
func NoSuchDocument(id string) *Response {
	return Failure(Code_NOT_FOUND, "there is no document %q for this tenant, token and content hash: it never existed, or is no longer kept", Bare(id))
}

type storeKey struct{}

// WithStore marks the context of requests that are made by the part of a node which has the store of documents.
// They name objects, so a client that could send them could read or remove the bytes of others.
func WithStore(ctx context.Context) context.Context { return context.WithValue(ctx, storeKey{}, true) }

// HasStore reports whether WithStore has marked a context.
func HasStore(ctx context.Context) bool { return ctx.Value(storeKey{}) != nil }

// NextStore returns the id of a marker that can follow another in a store of documents. The lower half of an id is random, and the upper
// half is random at first and then counts the markers.
func NextStore(id uint64, random uint32) uint64 { return (id>>32+1)<<32 | uint64(random) }

// Replaces reports whether the proposed store takes the place of the current one, which is zero if there is none.
func (c *ChooseStore) Replaces(current uint64) bool {
	return c.Proposed != 0 && (current == 0 || c.Proposed == NextStore(current, uint32(c.Proposed)))
}

// WithSentinel puts a sentinel in front of a list that has the latest of each series, unless it is nil or no later than one of those.
// It may reuse the list's memory.
func WithSentinel(latest []*Sentinel, s *Sentinel) (_ []*Sentinel, isNews bool) {
	if s == nil || slices.ContainsFunc(latest, func(known *Sentinel) bool { return known.Series == s.Series && known.Number >= s.Number }) {
		return latest, false
	}
	return slices.Insert(slices.DeleteFunc(latest, func(known *Sentinel) bool { return known.Series == s.Series }), 0, s), true
}
