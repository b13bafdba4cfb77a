package rest

import (
	"github.com/millrace-io/millrace/internal/schema/api"
)

// maxListedDescendants bounds the instances below a child. They are named one by one, and a filter has room for 1,000 values.
const maxListedDescendants = 900

// withDescendants returns the condition that an instance is the one in the path, or has been called by it, however indirectly.
func (c *call) withDescendants() *api.Condition {
	self := c.keyIs(api.FieldInstanceKey)
	if c.problem != nil {
		return self
	}
	resp := c.submit(getView(c))
	if resp.Code != api.Code_OK && resp.Code != api.Code_NOT_FOUND {
		c.problem = problemOf(resp)
	}
	switch view := resp.GetView(); {
	case !view.GetMayHaveChildren():
		return self
	case view.RootInstanceKey == 0:
		return c.keyIs(api.FieldRootKey)
	default:
		for parents := self.Operands; len(parents) > 0 && c.problem == nil; {
			parents = c.childrenOf(parents, view.RootInstanceKey, maxListedDescendants-len(self.Operands))
			self.Operands = append(self.Operands, parents...)
		}
		return self
	}
}

// childrenOf returns the keys of the instances that some have called. It fails the call if they are more than limit.
func (c *call) childrenOf(parents []*api.Operand, root uint64, limit int) []*api.Operand {
	resp := c.gather(&api.Search{Conditions: []*api.Condition{
		{Field: api.FieldRootKey, Operands: []*api.Operand{{Number: int64(root)}}}, {Field: api.FieldParentKey, Operands: parents},
	}}, limit+1)
	switch found := resp.GetFound(); {
	case resp.Code != api.Code_OK:
		c.problem = problemOf(resp)
	case len(found.Items) > limit:
		c.fail(api.Code_TOO_LARGE, "this child has more than %d instances below it: name the instance at the top, which is %d", maxListedDescendants, root)
	case len(found.Coverage.GetMissingShards()) > 0:
		c.fail(api.Code_UNAVAILABLE, "shards %v did not answer, and may have instances that this one has called: try again", found.Coverage.MissingShards)
	default:
		return list(found.Items, func(item *api.Item) *api.Operand { return &api.Operand{Number: int64(item.Instance.InstanceKey)} })
	}
	return nil
}
