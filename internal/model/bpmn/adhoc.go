package bpmn

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// adHocElements is the local variable that describes what an ad-hoc subprocess can activate.
const adHocElements = "adHocSubProcessElements"

// maxParameterBytes bounds the constants in all a deployment's calls of fromAi, as JSON. A number can be a thousand
// times longer in that form than in the file.
const maxParameterBytes = api.MaxInstanceVariables

// An AdHoc says how an ad-hoc subprocess runs the elements inside it.
type AdHoc struct {
	// Path is the scope that each activation gets an instance of.
	Path *Element
	// Activatable has, by id, the elements at which a path can begin.
	Activatable map[string]*Element
	// Initial gives the ids of the elements to activate when the subprocess is entered. It may be nil.
	Initial *feel.Expression
	// Until is the completion condition, or nil. CancelRemaining says that meeting it terminates the
	// paths that are still active.
	Until           *feel.Expression
	CancelRemaining bool
	// Result gives what each path adds to the list in the variable Results. ResultPath is as in a Loop.
	Result     *feel.Expression
	Results    string
	ResultPath []string
	// Locals is a document of the variables that the subprocess begins with.
	Locals []byte
}

func (p *parser) adHocSubProcess(e *Element, n *node) {
	e.Kind = AdHocSubProcess
	e.AdHoc = &AdHoc{Activatable: map[string]*Element{}, CancelRemaining: n.flag("cancelRemainingInstances", true)}
	if condition := n.child(bpmnSpace, "completionCondition"); condition != nil && condition.content() != "" {
		e.AdHoc.Until = p.expression(condition, "completion condition", condition.content())
	}
	if settings := n.extension("adHoc"); settings != nil {
		p.adHocSettings(e.AdHoc, settings)
	}
	if n.extension("taskDefinition") != nil {
		e.Job = p.job(n)
		if e.AdHoc.Initial != nil || e.AdHoc.Until != nil {
			p.refuse(n, "a worker decides what this subprocess activates and when it completes: remove its collection of active elements and its completion condition")
		}
	}
	if isEventSubProcess(n) {
		p.refuse(n, "an ad-hoc subprocess cannot be triggered by an event: put it inside an event subprocess")
	}
	p.allowExtensions(n, "ioMapping", "adHoc", "taskDefinition", "taskHeaders", priorityTag)
	p.mappings(e, n)
}

func (p *parser) adHocSettings(a *AdHoc, settings *node) {
	if initial := strings.TrimSpace(settings.attr("activeElementsCollection")); initial != "" {
		a.Initial = p.expression(settings, "collection of active elements", initial)
	}
	a.Results, a.Result = p.outputCollection(settings)
	a.ResultPath = pathOf(a.Result)
	if a.Results == adHocElements {
		p.refuse(settings, "the engine sets the variable %s: choose another output collection", adHocElements)
	}
}

// fillAdHoc is fill for an ad-hoc subprocess.
func (g *graph) fillAdHoc(e *Element, n *node) {
	path := &Element{ID: e.ID + "#innerInstance", Name: e.Name, Type: "AD_HOC_SUB_PROCESS_INNER_INSTANCE", Kind: AdHocPath}
	e.AdHoc.Path = g.add(path, n, e)
	hasActivity := false
	for child := range n.in(bpmnSpace) {
		hasActivity = hasActivity || isActivity(child)
		switch {
		case child.is("completionCondition"):
		case child.is("startEvent"), child.is("endEvent"):
			g.refuse(child, "an ad-hoc subprocess has no start or end events: remove it")
		case isEventSubProcess(child):
			g.fillWith(child, e)
		default:
			g.fillWith(child, path)
		}
	}
	if !hasActivity {
		g.refuse(n, "the ad-hoc subprocess has no activity: add one")
	}
}

// offerToAdHoc lets the ad-hoc subprocess around e activate it, unless only something else may lead to it.
func (g *graph) offerToAdHoc(e *Element, n *node) {
	isLinkCatch := linkOf(n) != nil && n.is("intermediateCatchEvent")
	if len(e.Incoming) > 0 || e.Kind == BoundaryEvent || isLinkCatch || n.flag("isForCompensation", false) {
		return
	}
	e.Entry = g.newFlow(e)
	e.Scope.Scope.AdHoc.Activatable[e.ID] = e
}

// isActivatable reports whether an ad-hoc subprocess can begin a path at e.
func (e *Element) isActivatable() bool {
	return e.Scope.Kind == AdHocPath && e.Scope.Scope.AdHoc.Activatable[e.ID] == e
}

// An elementDescription is an item of the variable adHocElements.
type elementDescription struct {
	ID            string             `json:"elementId"`
	Name          string             `json:"elementName,omitempty"`
	Documentation string             `json:"documentation,omitempty"`
	Properties    map[string]string  `json:"properties,omitempty"`
	Parameters    []feel.AIParameter `json:"parameters,omitempty"`
}

// declareAdHocLocals sets Locals, once all the activatable elements are known.
func (g *graph) declareAdHocLocals(a *AdHoc, n *node) {
	var elements []*Element
	for _, e := range a.Activatable {
		elements = append(elements, e)
	}
	slices.SortFunc(elements, func(a, b *Element) int { return a.Index - b.Index })
	described := []elementDescription{}
	for _, e := range elements {
		described = append(described, g.describeActivatable(e, g.nodes[e.Index]))
	}
	if g.parameterBytes > maxParameterBytes {
		g.refuse(n, "the arguments of fromAi in this file come to more than %d MiB of JSON, with those of any files before it: shorten them", maxParameterBytes>>20)
		return
	}
	list, _ := json.Marshal(described) // It has only strings and valid JSON.
	n.part.work += len(list) * describedWork
	doc := variables.Append(nil, []byte(adHocElements), list)
	if a.Results != "" {
		doc = variables.Append(doc, []byte(a.Results), []byte("[]"))
	}
	var err error
	a.Locals, err = variables.Normalize(doc)
	if err != nil {
		g.refuse(n, "the description of its elements cannot be a variable: %v", err)
	}
}

func (p *parser) describeActivatable(e *Element, n *node) elementDescription {
	d := elementDescription{ID: e.ID, Name: e.Name, Properties: map[string]string{}}
	if documentation := n.child(bpmnSpace, "documentation"); documentation != nil {
		d.Documentation = documentation.content()
	}
	for property := range n.extension("properties").in(zeebeSpace) {
		d.Properties[property.attr("name")] = property.attr("value")
	}
	if e.Loop != nil {
		e = e.Loop.Activity
	}
	for _, mapping := range slices.Concat(e.Inputs, e.Outputs) {
		if expression := mapping.Source.Expression; expression != nil {
			parameters, size := expression.AIParameters(maxParameterBytes - p.parameterBytes)
			d.Parameters = append(d.Parameters, parameters...)
			p.parameterBytes += size
			n.part.work += size * describedWork
		}
	}
	return d
}
