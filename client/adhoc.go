package client

import (
	"context"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// An AdHocInstruction says what an ad-hoc subprocess does next.
type AdHocInstruction struct {
	Activate []AdHocActivation
	// Complete completes the subprocess once nothing is active in it. It excludes activations.
	Complete bool
	// CancelRemaining first terminates all that is active in the subprocess.
	CancelRemaining bool
}

// An AdHocActivation begins a path at an element that has no incoming flow. Its variables are local to that path.
type AdHocActivation struct {
	ElementID string
	Variables any
}

func (i *AdHocInstruction) encode() (*api.AdHocInstruction, error) {
	if i == nil {
		return nil, nil
	}
	encoded := &api.AdHocInstruction{Complete: i.Complete, CancelRemaining: i.CancelRemaining}
	for _, a := range i.Activate {
		variables, err := encode(a.Variables)
		if err != nil {
			return nil, err
		}
		encoded.Activate = append(encoded.Activate, &api.AdHocActivation{ElementId: a.ElementID, Variables: variables})
	}
	return encoded, nil
}

// ActivateAdHocRequest steers an ad-hoc subprocess without its job.
type ActivateAdHocRequest struct {
	// SubProcessKey is the key of the subprocess's element instance.
	SubProcessKey int64
	AdHocInstruction
	RequestID string
}

// ActivateAdHoc activates elements inside an ad-hoc subprocess.
func (c *Client) ActivateAdHoc(ctx context.Context, r ActivateAdHocRequest) error {
	instruction, err := r.encode()
	if err != nil {
		return invalid(err)
	}
	op := &api.ActivateAdHoc{SubprocessKey: uint64(r.SubProcessKey), Instruction: instruction}
	_, err = c.write(ctx, r.RequestID, &api.Request{Op: &api.Request_ActivateAdHoc{ActivateAdHoc: op}})
	return err
}
