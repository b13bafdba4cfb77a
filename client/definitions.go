package client

import (
	"context"
	"iter"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// LatestDefinitions searches for the latest version of each process. See [Client.Instances] for how searches behave.
func (c *Client) LatestDefinitions(ctx context.Context) iter.Seq2[Definition, error] {
	q := query{Search: &api.Search{Kind: api.Search_DEFINITIONS}}
	q.number(api.FieldIsLatest, 1)
	return search(ctx, c, q.Search, func(item *api.Item) Definition { return definitionOf(item.Instance.Definition) })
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
