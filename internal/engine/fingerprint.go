package engine

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/variables"
)

// fingerprint hashes what a write says, beyond what scopes its id. It is stored, so
// it must stay the same from release to release. It is never zero.
func fingerprint(req *api.Request) uint64 {
	f := make(fields, 0, 64)
	switch op := req.Op.(type) {
	case *api.Request_Start:
		f = f.number(1).number(uint64(op.Start.Version)).number(op.Start.DefinitionKey).variables(op.Start.Variables)
	case *api.Request_Publish:
		f = f.number(2).number(uint64(op.Publish.TimeToLive)).variables(op.Publish.Variables)
	case *api.Request_Broadcast:
		f = f.number(3).variables(op.Broadcast.Variables)
	case *api.Request_SendMessage:
		f = f.number(4).text(op.SendMessage.Name).variables(op.SendMessage.Variables)
	case *api.Request_Cancel:
		f = f.number(5)
	case *api.Request_CompleteJob:
		f = f.number(6).variables(op.CompleteJob.Variables)
	case *api.Request_FailJob:
		j := op.FailJob
		f = f.number(7).number(uint64(j.Retries)).number(uint64(j.RetryBackOff)).text(j.ErrorMessage).variables(j.Variables)
	case *api.Request_ThrowError:
		f = f.number(8).text(op.ThrowError.ErrorCode).text(op.ThrowError.ErrorMessage).variables(op.ThrowError.Variables)
	case *api.Request_UpdateJob:
		f = f.number(9).number(uint64(op.UpdateJob.Retries))
	case *api.Request_ResolveIncident:
		f = f.number(10)
	case *api.Request_SetVariables:
		if f = f.number(11).variables(op.SetVariables.Variables); op.SetVariables.Local {
			f = f.number(1)
		}
	case *api.Request_Deploy:
		f = f.number(12)
		for _, r := range op.Deploy.Resources {
			f = f.text(r.Name).number(xxhash.Sum64(r.Content))
		}
	}
	return xxhash.Sum64(f) | 1
}

type fields []byte

func (f fields) number(n uint64) fields      { return binary.LittleEndian.AppendUint64(f, n) }
func (f fields) text(s string) fields        { return f.number(xxhash.Sum64String(s)) }
func (f fields) variables(doc []byte) fields { return f.number(variables.Fingerprint(doc)) }
