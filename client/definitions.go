package client

import (
	"context"
	"iter"
	"time"

	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// LatestDefinitions searches for the latest version of each process. See [Client.Instances] for how searches behave.
func (c *Client) LatestDefinitions(ctx context.Context) iter.Seq2[Definition, error] {
	q := query{Search: &api.Search{Kind: api.Search_DEFINITIONS}}
	q.number(api.FieldIsLatest, 1)
	return search(ctx, c, q.Search, func(item *api.Item) Definition { return definitionOf(item.Instance.Definition) })
}

// An Inventory has every version of every process, as of one moment.
type Inventory struct {
	// Versions are in the order of their deployment.
	Versions []DeployedVersion
	// DedupWindows say how long a request that starts or reaches them may be repeated.
	DedupWindows DedupWindows
	// Digest changes whenever the rest does.
	Digest uint64

	catalogVersion uint64
}

// DedupWindows describe a cluster's setting dedup-window. A request id is kept for that of the time at which it was stored.
type DedupWindows struct {
	// Shortest is the shortest that the cluster has had.
	Present, Shortest time.Duration
	// ChangedAt is the Unix epoch if it has never changed.
	ChangedAt time.Time
}

// A DeployedVersion is an entry of an Inventory.
type DeployedVersion struct {
	Definition      Definition
	Latest, Deleted bool
	// FileDigest tells its file from another under the same key, which a restore or a purge gives out again.
	FileDigest uint64
}

// Inventory returns one that reflects all deployments and deletions that were acknowledged before the call. If that is
// the same as known, which may be empty, it takes one short request.
//
// While the catalog is down, it reflects those that did not name every answering node as unreached, and is never older than known.
func (c *Client) Inventory(ctx context.Context, known Inventory) (Inventory, error) {
	var read Inventory
	op := &api.Search{Kind: api.Search_DEFINITIONS, Inventory: true, Limit: 1}
	for req := (&api.Request{Op: &api.Request_Search{Search: op}}); ; op.Limit = largestPage {
		resp, err := c.call(ctx, req, 0)
		if isFromCache(resp) {
			resp = c.freshest(ctx, req, resp)
		}
		page := resp.GetFound()
		switch {
		case err != nil:
			return Inventory{}, err
		case page.GetDigest() == 0:
			return Inventory{}, newError(req, api.Failure(api.Code_UNAVAILABLE, "the node runs an earlier release, which has no inventory: finish the upgrade"), false, nil)
		case page.Digest == known.Digest, isFromCache(resp) && resp.CatalogVersion < known.catalogVersion:
			return known, nil
		case op.From == nil:
			w := page.DedupWindows
			read = Inventory{Digest: page.Digest, catalogVersion: resp.CatalogVersion, DedupWindows: DedupWindows{
				Present: time.Duration(w.GetPresent()) * time.Millisecond, Shortest: time.Duration(w.GetShortest()) * time.Millisecond, ChangedAt: time.UnixMilli(w.GetChangedAt()),
			}}
		case page.Digest != read.Digest:
			op.From = nil
			continue
		}
		for _, item := range page.Items {
			read.Versions = append(read.Versions, DeployedVersion{definitionOf(item.Instance.Definition), item.Latest, item.Deleted, item.FileDigest})
		}
		op.From = page.Next
		if op.From == nil {
			return read, nil
		}
	}
}

// isFromCache reports whether a page of the inventory is that of a node which finds the catalog down.
func isFromCache(resp *api.Response) bool {
	return len(resp.GetFound().GetCoverage().GetMissingShards()) > 0
}

// freshestWithin is how long freshest waits for the nodes.
const freshestWithin = time.Second

// freshest puts a request that one node has answered from its cache to all, since that node may only be cut off.
// It returns an answer from the catalog, or else that of the newest cache.
func (c *Client) freshest(ctx context.Context, req *api.Request, cached *api.Response) *api.Response {
	body, err := encodeRequest(req, false)
	if err != nil || len(c.lines) == 1 {
		return cached
	}
	ctx, cancel := context.WithTimeout(ctx, freshestWithin)
	defer cancel()
	answers := make(chan *api.Response, len(c.lines))
	for at := range c.lines {
		go func() { answers <- c.attempt(ctx, at, exchange.Call{Body: body, Timeout: c.attemptTimeout}) }()
	}
	for range c.lines {
		switch resp := <-answers; {
		case resp.Code != api.Code_OK:
		case !isFromCache(resp):
			return resp
		case resp.CatalogVersion > cached.CatalogVersion:
			cached = resp
		}
	}
	return cached
}

// DefinitionsInUse returns the definitions that have active instances. It asks every shard, and whole is false if
// some did not answer.
func (c *Client) DefinitionsInUse(ctx context.Context) (definitions []Definition, whole bool, err error) {
	resp, err := c.call(ctx, &api.Request{Op: &api.Request_Count{Count: &api.Count{}}}, 0)
	for _, count := range resp.GetCounts().GetDefinitions() {
		if count.Active > 0 {
			definitions = append(definitions, definitionOf(count.Definition))
		}
	}
	return definitions, err == nil && len(resp.GetCounts().GetCoverage().GetMissingShards()) == 0, err
}

// DefinitionXML returns the file that a definition was deployed from.
func (c *Client) DefinitionXML(ctx context.Context, definitionKey int64) ([]byte, error) {
	op := &api.GetDefinition{DefinitionKey: uint64(definitionKey)}
	resp, err := c.call(ctx, &api.Request{Op: &api.Request_GetDefinition{GetDefinition: op}}, 0)
	if err != nil {
		return nil, err
	}
	return resp.GetFound().GetItems()[0].Xml, nil
}
