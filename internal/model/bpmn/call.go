package bpmn

import (
	"encoding/xml"
	"slices"
	"strings"
)

// A Call is what a call activity starts.
type Call struct {
	Process Binding
	// Without AllDown the child gets only the activity's own variables. Without AllUp,
	// only output mappings take any of the child's.
	AllDown, AllUp bool
	// NoBusinessID gives the child none. Otherwise it has its parent's.
	NoBusinessID bool
}

func (p *parser) callActivity(e *Element, n *node) {
	e.Kind = CallActivity
	e.Call = new(Call)
	if called := n.extension("calledElement"); called != nil {
		e.Call.Process = p.binding(called, "processId")
		e.Call.AllDown = called.flag("propagateAllParentVariables", true)
		e.Call.AllUp = called.flag("propagateAllChildVariables", true)
		e.Call.NoBusinessID = p.dropsBusinessID(called)
	} else {
		p.refuse(n, `the activity calls no process: add <zeebe:calledElement processId="..."/>`)
	}
	p.allowExtensions(n, "ioMapping", "calledElement")
	p.mappings(e, n)
}

// dropsBusinessID accepts only an empty businessId. A search by business id finds children through the root on that id's shard,
// so it would miss one with another id. See journal/2027-01-10-business-ids-of-children.md.
func (p *parser) dropsBusinessID(called *node) bool {
	if strings.TrimSpace(called.attr("businessId")) != "" {
		p.refuseNew(called, "a child cannot have a business id of its own: remove businessId, and pass the value in an indexed variable")
		return false
	}
	return slices.ContainsFunc(called.Attr, func(a xml.Attr) bool { return a.Name == xml.Name{Local: "businessId"} })
}
