package record

import (
	"github.com/millrace-io/millrace/internal/platform/reuse"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// smallVariables is the most bytes of variables that a CommandDecoder has memory for.
const smallVariables = 1024

// A CommandDecoder decodes one command after another into the same memory. That goes for the command itself, its
// request, updates, attempts and confirmations, and for a start, a publication or a job's completion with its
// variables. All other parts, and all texts, may be kept. The zero value is ready for use.
type CommandDecoder struct {
	parts         Scratch
	confirmations reuse.Values[roomyConfirmation]
	command       Command
	request       api.Request
	variables     []byte

	startOp    api.Request_Start
	start      api.Start
	publishOp  api.Request_Publish
	publish    api.Publish
	completeOp api.Request_CompleteJob
	complete   api.CompleteJob
}

type roomyConfirmation struct {
	Confirmation
	key [32]byte
}

// KeepVariables leaves the variables of the last command to the caller.
func (d *CommandDecoder) KeepVariables() { d.variables = nil }

// Decode returns a command that is valid until the next call.
func (d *CommandDecoder) Decode(encoded []byte) (_ *Command, err error) {
	d.parts.Turn++
	cmd := &d.command
	clear(cmd.Bundle)
	clear(cmd.Confirmations)
	*cmd = Command{Bundle: cmd.Bundle[:0], Confirmations: cmd.Confirmations[:0]}
	for len(encoded) > 0 && err == nil {
		number, size, content := firstField(encoded)
		switch number {
		case CommandRequest:
			cmd.Request = &d.request
			err = d.decodeRequest(content)
		case CommandEnvelope:
			cmd.Envelope, err = d.parts.DecodeEnvelope(content)
		case CommandBundle:
			var m *Envelope
			m, err = d.parts.DecodeEnvelope(content)
			cmd.Bundle = append(cmd.Bundle, m)
		case CommandConfirmations:
			c := d.confirmations.Zero(d.parts.Turn)
			c.OutboxKey = c.key[:0]
			cmd.Confirmations = append(cmd.Confirmations, &c.Confirmation)
			err = c.UnmarshalVT(content)
		default:
			err = cmd.UnmarshalVT(encoded[:size])
		}
		encoded = encoded[size:]
		if err == nil && (cmd.Request != nil || cmd.Envelope != nil) { // A second field of the kind is merged into the first.
			return cmd, cmd.UnmarshalVT(encoded)
		}
	}
	return cmd, err
}

func (d *CommandDecoder) decodeRequest(encoded []byte) error {
	var variables *[]byte
	d.request = api.Request{}
	switch fields := fieldsOf(encoded); {
	case fields.has(requestStart):
		d.start = api.Start{}
		d.startOp.Start = &d.start
		d.request.Op = &d.startOp
		variables = &d.start.Variables
	case fields.has(requestPublish):
		d.publish = api.Publish{}
		d.publishOp.Publish = &d.publish
		d.request.Op = &d.publishOp
		variables = &d.publish.Variables
	case fields.has(requestCompleteJob):
		d.complete = api.CompleteJob{}
		d.completeOp.CompleteJob = &d.complete
		d.request.Op = &d.completeOp
		variables = &d.complete.Variables
	default:
		return d.request.UnmarshalVT(encoded)
	}
	if cap(d.variables) < len(encoded) && len(encoded) <= smallVariables {
		d.variables = make([]byte, 0, len(encoded))
	}
	*variables = d.variables
	err := d.request.UnmarshalVT(encoded)
	if len(*variables) == 0 {
		*variables = nil
	}
	return err
}
