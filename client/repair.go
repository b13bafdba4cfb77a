package client

import (
	"context"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// ModifyRequest moves an instance's tokens by hand. All of it is done, or none.
type ModifyRequest struct {
	InstanceKey int64
	Activate    []Activation
	// TerminateKeys names element instances, and TerminateElements all those of some elements.
	TerminateKeys     []int64
	TerminateElements []string
	RequestID         string
}

// An Activation names an element to activate.
type Activation struct {
	ElementID string
	// AncestorKey is the element instance to activate it under, where more than one could be meant.
	AncestorKey int64
	// Variables are by the id of their scope, with "" for the process.
	Variables map[string]any
}

// Modify activates some elements of an instance and terminates others.
func (c *Client) Modify(ctx context.Context, r ModifyRequest) error {
	op := &api.Modify{InstanceKey: uint64(r.InstanceKey)}
	for _, a := range r.Activate {
		activation := &api.Activation{ElementId: a.ElementID, AncestorKey: uint64(a.AncestorKey)}
		for _, scope := range slices.Sorted(maps.Keys(a.Variables)) {
			doc, err := encode(a.Variables[scope])
			if err != nil {
				return invalid(err)
			}
			activation.Variables = append(activation.Variables, &api.ScopedVariables{ScopeId: scope, Variables: doc})
		}
		op.Activate = append(op.Activate, activation)
	}
	for _, key := range r.TerminateKeys {
		op.Terminate = append(op.Terminate, &api.Termination{ElementInstanceKey: uint64(key)})
	}
	for _, id := range r.TerminateElements {
		op.Terminate = append(op.Terminate, &api.Termination{ElementId: id})
	}
	_, err := c.write(ctx, r.RequestID, &api.Request{Op: &api.Request_Modify{Modify: op}})
	return err
}

// MigrateRequest names an instance and the definition that it is to run on.
type MigrateRequest struct {
	InstanceKey   int64
	DefinitionKey int64
	// Mappings gives the id of each active element its id in that definition.
	Mappings  map[string]string
	RequestID string
	// MapUnchanged also maps each other element that keeps its id, type and place, unless Mappings gives it an empty id.
	MapUnchanged bool
}

// Migrate moves an instance to another definition.
func (c *Client) Migrate(ctx context.Context, r MigrateRequest) error {
	op := &api.Migrate{InstanceKey: uint64(r.InstanceKey), DefinitionKey: uint64(r.DefinitionKey), MapUnchanged: r.MapUnchanged}
	for _, source := range slices.Sorted(maps.Keys(r.Mappings)) {
		op.Mappings = append(op.Mappings, &api.ElementMapping{SourceId: source, TargetId: r.Mappings[source]})
	}
	_, err := c.write(ctx, r.RequestID, &api.Request{Op: &api.Request_Migrate{Migrate: op}})
	return err
}
