// Package deployment checks the files of a deployment and says what they define.
// It needs no cluster, so a node and an offline check give the same verdict.
package deployment

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// maxDefined keeps a deployment's command small, however its files are filled.
const maxDefined = 1000

// maxStartableBytes bounds what a deployment makes a shard log. A shard may store nearly the whole
// file for each process that a message, a signal or a timer can start.
const maxStartableBytes = 64 << 20

// maxListedBytes bounds the names of messages and signals that a deployment's processes list. The file has each once, but
// every node keeps it in memory for each process that uses it.
const maxListedBytes = 1 << 20

// errTooLarge is among the problems of a deployment that lists more.
var errTooLarge = fmt.Errorf("the names of the messages and signals that these processes start by or wait for come to more than %d MiB, "+
	"counted once for each process: shorten them, or deploy fewer processes at once", maxListedBytes>>20)

// maxParseWork bounds one process or one DMN file, which a shard may have to parse within a log entry. It is about half a
// second. That allows for a file of the largest size, unless it is packed with FEEL or with bare elements.
const maxParseWork = 50_000_000

// Parse returns a source for each file, without keys and versions. A name that ends
// in .dmn or .form says so, and any other file is BPMN. The error lists every problem.
func Parse(resources []*api.Resource) ([]*record.Source, error) {
	return ParseFor(api.DefaultTenant, resources)
}

// ParseFor is Parse for a deployment to a tenant, whose names it qualifies.
func ParseFor(tenant string, resources []*api.Resource) ([]*record.Source, error) {
	p := parser{tenant: tenant, definedIn: map[name]string{}}
	var sources []*record.Source
	for _, r := range resources {
		r = inUTF8(r)
		source := &record.Source{Xml: r.Content}
		var err error
		switch strings.ToLower(path.Ext(r.Name)) {
		case ".dmn":
			err = p.decisions(r, source)
		case ".form":
			err = p.form(r, source)
		default:
			err = withKindOfFile(r, p.processes(r, source))
		}
		sources = append(sources, source)
		p.problems = append(p.problems, err)
	}
	p.checkNeeds()
	if n := len(p.definedIn); n > maxDefined {
		p.problems = append(p.problems, fmt.Errorf("a deployment may define %d processes, decisions and forms, and this one has %d: deploy them in parts", maxDefined, n))
	}
	if p.startableBytes > maxStartableBytes {
		p.problems = append(p.problems, fmt.Errorf("each process with a message, signal or timer start event counts with its whole file, which comes to %d MiB here "+
			"and may be at most %d: put these processes into smaller files", p.startableBytes>>20, maxStartableBytes>>20))
	}
	if p.listedBytes > maxListedBytes {
		p.problems = append(p.problems, errTooLarge)
	}
	return sources, errors.Join(p.problems...)
}

// CodeOf returns the code with which an error of Parse is answered.
func CodeOf(err error) api.Code {
	if errors.Is(err, errTooLarge) {
		return api.Code_TOO_LARGE
	}
	return api.Code_INVALID_ARGUMENT
}

// Warnings lists what a deployment of the files accepts, though it may be a mistake.
func Warnings(resources []*api.Resource) (warnings []string) {
	ofDecisions := make([][]string, len(resources))
	namesRead := map[string]map[string]bool{}
	for i, r := range resources {
		var names map[string]map[string]bool
		ofDecisions[i], names = dmn.Warnings(r.Name, inUTF8(r).Content) // Each of these passes over other kinds of file.
		maps.Copy(namesRead, names)
	}
	decisionReads := func(id, variable string) bool { return namesRead[id] == nil || namesRead[id][variable] }
	for i, r := range resources {
		r = inUTF8(r)
		warnings = append(warnings, slices.Concat(bpmn.WarningsWith(decisionReads, r.Name, r.Content), ofDecisions[i], formWarnings(r))...)
	}
	return warnings
}

type parser struct {
	tenant    string
	definedIn map[name]string
	problems  []error
	needs     []need
	usage     bpmn.Usage
	// These are bounded by maxStartableBytes and maxListedBytes.
	startableBytes, listedBytes int
}

type name struct{ kind, id string }

func (p *parser) qualified(id string) string { return api.Qualify(p.tenant, id) }

func (p *parser) define(r *api.Resource, kind, id string) {
	if other, twice := p.definedIn[name{kind, id}]; twice {
		p.problems = append(p.problems, fmt.Errorf("%s: %s %q is also defined in %s: deploy only one of them", r.Name, kind, id, other))
	}
	p.definedIn[name{kind, id}] = r.Name
}

// checkWork refuses what would take a shard too long to parse.
func (p *parser) checkWork(r *api.Resource, what string, work int) {
	if work > maxParseWork {
		p.problems = append(p.problems, fmt.Errorf("%s: %s has too many elements and expressions, at %d%% of the limit: split it, or move data into variables",
			r.Name, what, work/(maxParseWork/100)))
	}
}

// A need is a resource that an element requires to be in the same deployment.
type need struct {
	name
	file, element string
}

func (p *parser) need(by *record.Deployed, e *bpmn.Element, kind string, b bpmn.Binding) {
	by.BindsDeployment = by.BindsDeployment || b.Type == bpmn.SameDeployment
	if b.Type == bpmn.SameDeployment && b.ID.Static != "" {
		p.needs = append(p.needs, need{name{kind, b.ID.Static}, by.Definition.ResourceName, e.ID})
	}
}

// checkNeeds reports the first need that is not met, unless a broken file may be the reason.
func (p *parser) checkNeeds() {
	for _, n := range p.needs {
		if _, ok := p.definedIn[n.name]; !ok && errors.Join(p.problems...) == nil {
			p.problems = append(p.problems, fmt.Errorf("%s: %q is bound to the %s %q of this deployment, which has none: "+
				"deploy the two together, or choose another binding type", n.file, n.element, n.kind, n.id))
			return
		}
	}
}

func (p *parser) processes(r *api.Resource, source *record.Source) error {
	processes, err := p.usage.Parse(r.Name, r.Content)
	for _, process := range processes {
		p.define(r, "process", process.ID)
		p.checkWork(r, fmt.Sprintf("process %q", process.ID), process.Excerpt.Work)
		process.Qualify(p.tenant)
		deployed := &record.Deployed{
			Definition: &api.Definition{ProcessId: process.ID, ResourceName: r.Name}, VersionTag: process.VersionTag,
			MessageStarts: process.MessageStarts, SignalStarts: process.SignalStarts, HasTimerStarts: len(process.TimerStarts) > 0,
			HasConditionalStarts: len(process.ConditionalStarts) > 0,
			ProcessName:          process.Name,
			Excerpt:              process.Excerpt.Offsets,
			ParseWork:            int64(process.Excerpt.Work),
			IndexedVariables:     process.IndexedVariables,
		}
		p.listNames(deployed, process)
		if start := process.NoneStart; start != nil && start.StartForm != nil && start.StartForm.ID.Static != "" {
			form := start.StartForm
			deployed.BindsDeployment = form.Type == bpmn.SameDeployment
			deployed.Definition.StartForm = &api.StartForm{Id: p.qualified(form.ID.Static), Binding: int32(form.Type), VersionTag: form.Tag}
		}
		source.Processes = append(source.Processes, deployed)
		if len(process.MessageStarts) > 0 || len(process.SignalStarts) > 0 || len(process.TimerStarts) > 0 {
			p.startableBytes += len(r.Content)
		}
		for _, e := range process.Elements {
			if e.Call != nil {
				p.need(deployed, e, "process", e.Call.Process)
			} else if e.Decision != nil {
				p.need(deployed, e, "decision", e.Decision.Binding)
			} else if e.UserTask != nil {
				p.need(deployed, e, "form", e.UserTask.Form)
			}
		}
	}
	return err
}

func (p *parser) listNames(deployed *record.Deployed, process *bpmn.Process) {
	if p.listedBytes > maxListedBytes {
		return
	}
	deployed.MessageCatches, deployed.MessagePrefixes = process.MessageCatches()
	deployed.Identities = IdentitiesOf(process)
	p.listedBytes += deployed.Identities.SizeVT()
	for _, name := range slices.Concat(deployed.MessageStarts, deployed.SignalStarts, deployed.MessageCatches, deployed.MessagePrefixes) {
		p.listedBytes += len(name)
	}
}

func (p *parser) decisions(r *api.Resource, source *record.Source) error {
	graph, err := dmn.Parse(r.Name, r.Content)
	if err != nil {
		return err
	}
	p.define(r, "the decision requirements graph", graph.ID)
	p.checkWork(r, "the file", graph.Work)
	source.ParseWork = int64(graph.Work)
	source.Requirements = &api.Requirements{Id: p.qualified(graph.ID), Name: graph.Name, ResourceName: r.Name}
	for _, d := range graph.Decisions {
		p.define(r, "decision", d.ID)
		source.Decisions = append(source.Decisions, &api.Decision{Id: p.qualified(d.ID), Name: d.Name, VersionTag: d.VersionTag, RequirementsId: source.Requirements.Id})
	}
	return nil
}
