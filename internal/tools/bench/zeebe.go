package bench

import (
	"context"
	"encoding/json"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/security/login"
)

// A zeebeEndpoint calls a node as Camunda's stock clients do. It has one gRPC connection with the default
// settings, and makes one call with a deadline for each request. That protocol cannot read an instance, so
// views are read through REST.
type zeebeEndpoint struct {
	conn    *grpc.ClientConn
	gateway zeebepb.GatewayClient
	rest    *restEndpoint
}

func newZeebeEndpoint(in login.Login, grpcAddress, httpAddress string) (*zeebeEndpoint, error) {
	conn, err := in.DialGRPC(grpcAddress)
	return &zeebeEndpoint{conn, zeebepb.NewGatewayClient(conn), newRESTEndpoint(in, httpAddress)}, err
}

func (d *zeebeEndpoint) Close() error { return errors.Join(d.conn.Close(), d.rest.Close()) }

func (d *zeebeEndpoint) Start(ctx context.Context, r client.StartRequest) (client.Started, error) {
	const latestVersion = -1
	start := &zeebepb.Start{ProcessId: r.ProcessID, Version: latestVersion, BusinessId: r.BusinessID, Variables: raw(r.Variables)}
	started, err := callUnary(ctx, d.gateway.CreateProcessInstance, r.RequestID, start)
	return client.Started{InstanceKey: int64(started.GetInstanceKey())}, err
}

func (d *zeebeEndpoint) CompleteJob(ctx context.Context, r client.CompleteJobRequest) error {
	_, err := callUnary(ctx, d.gateway.CompleteJob, r.RequestID, &zeebepb.Completion{JobKey: uint64(r.JobKey), Variables: raw(r.Variables)})
	return err
}

func (d *zeebeEndpoint) Publish(ctx context.Context, r client.PublishRequest) (int64, error) {
	response, err := callUnary(ctx, d.gateway.PublishMessage, r.RequestID, &zeebepb.Message{
		Name: r.Name, CorrelationKey: r.CorrelationKey, TimeToLive: r.TimeToLive.Milliseconds(), Id: r.RequestID, Variables: raw(r.Variables),
	})
	return int64(response.GetKey()), err
}

func (d *zeebeEndpoint) Broadcast(ctx context.Context, r client.BroadcastRequest) (int64, error) {
	response, err := callUnary(ctx, d.gateway.BroadcastSignal, r.RequestID, &zeebepb.Signal{Name: r.Name, Variables: raw(r.Variables)})
	return int64(response.GetKey()), err
}

func (d *zeebeEndpoint) View(ctx context.Context, instanceKey, minVersion int64) (client.View, error) {
	return d.rest.View(ctx, instanceKey, minVersion)
}

func (d *zeebeEndpoint) ActivateJobs(ctx context.Context, r client.ActivateJobsRequest) (jobs []client.Job, err error) {
	ctx, cancel := context.WithTimeout(ctx, r.RequestTimeout+attemptTimeout)
	defer cancel()
	replies, err := d.gateway.ActivateJobs(ctx, &zeebepb.Poll{
		Type: r.Type, Worker: r.Worker, Timeout: r.Timeout.Milliseconds(), MaxJobs: int32(r.MaxJobs), RequestTimeout: r.RequestTimeout.Milliseconds(),
	})
	for err == nil {
		var reply *zeebepb.Jobs
		reply, err = replies.Recv()
		for _, j := range reply.GetJobs() {
			job := client.Job{Key: int64(j.Key), Type: j.Type, InstanceKey: int64(j.InstanceKey), ElementID: j.ElementId, Variables: j.Variables}
			job.BusinessID, err = d.businessID(ctx, job)
			if err != nil {
				return jobs, err
			}
			jobs = append(jobs, job)
		}
	}
	if err == io.EOF {
		return jobs, nil
	}
	return jobs, clientError(err, "")
}

// businessID finds what this protocol's jobs do not say. The measured shipments have it among their
// variables, and other instances are looked up.
func (d *zeebeEndpoint) businessID(ctx context.Context, job client.Job) (string, error) {
	var label string
	if json.Unmarshal(variables.Get(job.Variables, trackingVariable), &label) == nil && label != "" {
		return label, nil
	}
	view, err := d.View(ctx, job.InstanceKey, 1)
	return view.BusinessID, err
}

// callUnary makes one attempt at a write. Its errors are the Go client's.
func callUnary[In, Out any](ctx context.Context, method func(context.Context, In, ...grpc.CallOption) (Out, error), requestID string, in In) (Out, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	out, err := method(metadata.AppendToOutgoingContext(ctx, rpc.RequestIDMetadata, requestID), in)
	return out, clientError(err, requestID)
}

// clientError translates a call's status. Only a status with details is from the engine. Any other may
// come from a broken connection, and says nothing of a write's outcome.
func clientError(err error, requestID string) error {
	if err == nil {
		return nil
	}
	s := status.Convert(err)
	failure := &client.Error{Code: client.CodeInvalidArgument, Outcome: client.Refused, RequestID: requestID, Detail: err.Error()}
	switch {
	case s.Code() == codes.Aborted, len(s.Details()) == 0:
		failure.Code = client.CodeUnknown
		if requestID != "" {
			failure.Outcome = client.Unknown
		}
	case s.Code() == codes.Unavailable, s.Code() == codes.ResourceExhausted:
		failure.Code = client.CodeUnavailable
	case s.Code() == codes.NotFound:
		failure.Code = client.CodeNotFound
	}
	return failure
}
