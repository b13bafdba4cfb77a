package client

import (
	"context"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// SuspendRequest names an active instance.
type SuspendRequest struct {
	InstanceKey int64
	// HoldBefore has the ids of up to 32 elements that no token enters until the resumption. They are added
	// to those of an instance that is suspended already.
	HoldBefore []string
	RequestID  string
}

// Suspend holds back an instance's jobs, timers, thrown signals and end. It goes on taking its inputs.
func (c *Client) Suspend(ctx context.Context, r SuspendRequest) error {
	op := &api.Suspend{InstanceKey: uint64(r.InstanceKey), HoldBefore: r.HoldBefore}
	_, err := c.write(ctx, r.RequestID, &api.Request{Op: &api.Request_Suspend{Suspend: op}})
	return err
}

// ResumeRequest names a suspended instance.
type ResumeRequest struct {
	InstanceKey int64
	RequestID   string
}

// Resume releases all that the suspension of an instance has held back.
func (c *Client) Resume(ctx context.Context, r ResumeRequest) error {
	op := &api.Suspend{InstanceKey: uint64(r.InstanceKey), Resume: true}
	_, err := c.write(ctx, r.RequestID, &api.Request{Op: &api.Request_Suspend{Suspend: op}})
	return err
}

// ProcessSuspensionRequest names definitions either by ProcessID or by DefinitionKey.
type ProcessSuspensionRequest struct {
	ProcessID string
	// Version goes with ProcessID. Zero means all.
	Version       int32
	DefinitionKey int64
	// IncludeInstances has a batch operation do the same to their instances.
	IncludeInstances bool
	// HoldBefore is as in [SuspendRequest]. Only a suspension takes it.
	HoldBefore []string
	RequestID  string
}

// SuspendProcess refuses the starts of some definitions, and has the instances that events and calls create begin suspended.
// It returns the key of the batch operation, if there is one.
func (c *Client) SuspendProcess(ctx context.Context, r ProcessSuspensionRequest) (batchKey int64, err error) {
	return c.changeSuspension(ctx, r, false)
}

// ResumeProcess undoes [Client.SuspendProcess].
func (c *Client) ResumeProcess(ctx context.Context, r ProcessSuspensionRequest) (batchKey int64, err error) {
	return c.changeSuspension(ctx, r, true)
}

func (c *Client) changeSuspension(ctx context.Context, r ProcessSuspensionRequest, resume bool) (int64, error) {
	op := &api.SuspendProcess{
		ProcessId: r.ProcessID, Version: r.Version, DefinitionKey: uint64(r.DefinitionKey),
		Resume: resume, IncludeInstances: r.IncludeInstances, HoldBefore: r.HoldBefore,
	}
	resp, err := c.write(ctx, r.RequestID, &api.Request{Op: &api.Request_SuspendProcess{SuspendProcess: op}})
	return int64(resp.GetDeployment().GetBatchKey()), err
}
