package gateway

import "github.com/millrace-io/millrace/internal/schema/api"

// These bound what an instance does to find out whether a message is for it.
const maxReceivers, maxAlternatives = 1024, 64

func (c *check) receivers(op *api.Publish) {
	if named := max(len(op.Starts), len(op.Processes)); named > maxReceivers {
		c.invalid("the message names %d processes and the limit is %d: use several messages", named, maxReceivers)
	}
	if len(op.OtherIds) > maxAlternatives {
		c.invalid("the message has %d other ids and the limit is %d: delete old versions of its process", len(op.OtherIds), maxAlternatives)
	}
	if len(op.Receivers) == 0 {
		return
	}
	if len(op.Receivers) > maxReceivers {
		c.invalid("the message has %d receivers and the limit is %d: use several messages", len(op.Receivers), maxReceivers)
		return
	}
	for _, r := range op.Receivers {
		c.required("process id of a receiver", r.ProcessId)
		if len(r.Alternatives) > maxAlternatives {
			c.invalid("a receiver has %d alternatives and the limit is %d: delete old versions of its process", len(r.Alternatives), maxAlternatives)
		}
		if r.Variables != nil {
			c.variables(&r.Variables)
			r.Variables = append([]byte{}, r.Variables...) // None are not the same as the message's.
		}
	}
	limit := 2 * c.maxVariables
	if size := op.SizeVT(); size > limit {
		c.refuse(api.Code_TOO_LARGE, "the variables of all the message's receivers are %d bytes and the limit is %d: store large data elsewhere and pass a reference", size, limit)
	}
}
