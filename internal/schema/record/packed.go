package record

import (
	"errors"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/platform/buffers"
)

// leastPacked is the size above which a request's variables are packed. A step with more never stays in its instance's row.
const leastPacked = 4 << 10

// packable returns the variables of a request that may be logged packed, or nil.
func (c *Command) packable() *[]byte {
	if op := c.Request.GetStart(); op != nil {
		return &op.Variables
	}
	if op := c.Request.GetCompleteJob(); op != nil {
		return &op.Variables
	}
	return nil
}

// EncodePacked encodes a command with large variables packed, and leaves it as it was.
func (c *Command) EncodePacked() []byte {
	if field := c.packable(); field != nil && len(*field) > leastPacked {
		json := *field
		room := buffers.Get(len(json))
		defer buffers.Put(room)
		if packed, ok := variables.Pack(room, json); ok {
			*field = nil
			c.PackedVariables = packed.Bytes()
			defer func() {
				*field = json
				c.PackedVariables = nil
			}()
		}
	}
	encoded, _ := c.MarshalVT() // Generated code has no error to give.
	return encoded
}

// Unpack gives a decoded command's request its variables back. It returns them in both forms if they were packed.
func (c *Command) Unpack() (json []byte, _ variables.Packed, _ error) {
	if len(c.PackedVariables) == 0 {
		return nil, variables.Packed{}, nil
	}
	field := c.packable()
	if field == nil {
		return nil, variables.Packed{}, errors.New("it has packed variables but no place for them")
	}
	json, packed, err := variables.Unpack(c.PackedVariables)
	*field = json
	c.PackedVariables = nil
	return json, packed, err
}
