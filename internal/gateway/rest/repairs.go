package rest

import (
	"encoding/json"

	"github.com/millrace-io/millrace/internal/schema/api"
)

type modificationRequest struct {
	ActivateInstructions  []activateInstruction  `json:"activateInstructions,omitempty"`
	TerminateInstructions []terminateInstruction `json:"terminateInstructions,omitempty"`
	MoveInstructions      unsupported            `json:"moveInstructions"`
}

type activateInstruction struct {
	ElementID                  string                `json:"elementId"`
	AncestorElementInstanceKey Key                   `json:"ancestorElementInstanceKey,omitempty" doc:"What to activate it under, where more than one could be meant."`
	VariableInstructions       []variableInstruction `json:"variableInstructions,omitempty"`
}

type variableInstruction struct {
	Variables json.RawMessage `json:"variables"`
	ScopeID   string          `json:"scopeId,omitempty" doc:"The activated element or one around it. The default is the process."`
}

type terminateInstruction struct {
	ElementInstanceKey Key    `json:"elementInstanceKey,omitempty" doc:"Give either this or elementId."`
	ElementID          string `json:"elementId,omitempty" doc:"Terminates every instance of the element."`
}

func modify(c *call, b *modificationRequest) *api.Request {
	return &api.Request{Op: &api.Request_Modify{Modify: &api.Modify{
		InstanceKey: c.path("key"),
		Activate:    list(b.ActivateInstructions, activateInstruction.activation),
		Terminate: list(b.TerminateInstructions, func(t terminateInstruction) *api.Termination {
			return &api.Termination{ElementInstanceKey: uint64(t.ElementInstanceKey), ElementId: t.ElementID}
		}),
	}}}
}

func (a activateInstruction) activation() *api.Activation {
	return &api.Activation{
		ElementId: a.ElementID, AncestorKey: uint64(a.AncestorElementInstanceKey),
		Variables: list(a.VariableInstructions, func(v variableInstruction) *api.ScopedVariables {
			return &api.ScopedVariables{ScopeId: v.ScopeID, Variables: v.Variables}
		}),
	}
}

type migrationRequest struct {
	TargetProcessDefinitionKey Key                  `json:"targetProcessDefinitionKey"`
	MappingInstructions        []mappingInstruction `json:"mappingInstructions" doc:"An empty target leaves its source unmapped."`
	MapUnchanged               bool                 `json:"mapUnchanged,omitempty" doc:"Also map each other element that keeps its id, type and place."`
}

type mappingInstruction struct {
	SourceElementID string `json:"sourceElementId"`
	TargetElementID string `json:"targetElementId"`
}

func migrate(c *call, b *migrationRequest) *api.Request {
	return &api.Request{Op: &api.Request_Migrate{Migrate: &api.Migrate{
		InstanceKey: c.path("key"), DefinitionKey: uint64(b.TargetProcessDefinitionKey),
		Mappings: mappingsOf(b.MappingInstructions), MapUnchanged: b.MapUnchanged,
	}}}
}
