package replay

import (
	"context"
	"fmt"
	"regexp"
	"sync"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/deployment"
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A file is a parsed BPMN or DMN file.
type file struct {
	xml       []byte
	processes []*bpmn.Process
	decisions *dmn.Graph
	// mayDraw says that it may call FEEL's random functions.
	mayDraw     bool
	isCandidate bool
}

var randomCall = regexp.MustCompile(`\b(uuid|random\s+number)\s*\(`)

func parseFile(name string, xml []byte, isDMN bool) (f *file, err error) {
	f = &file{xml: xml, mayDraw: randomCall.Match(xml)}
	if isDMN {
		f.decisions, err = dmn.Parse(name, xml)
	} else {
		f.processes, err = bpmn.Parse(name, xml)
	}
	return f, err
}

// process returns nil if the file, which may be nil, has no such process.
func (f *file) process(id string) *bpmn.Process {
	if f == nil {
		return nil
	}
	for _, p := range f.processes {
		if p.ID == id {
			return p
		}
	}
	return nil
}

// decision is like process.
func (f *file) decision(id string) *dmn.Decision {
	if f == nil {
		return nil
	}
	return f.decisions.Decision(id)
}

// A Candidate is the models and decisions that take the place of the recorded ones with the same ids.
type Candidate struct {
	processes, decisions map[string]*file
}

// ParseCandidate checks the files as a deployment would.
func ParseCandidate(resources []*api.Resource) (*Candidate, error) {
	sources, err := deployment.Parse(resources)
	if err != nil {
		return nil, err
	}
	c := &Candidate{processes: map[string]*file{}, decisions: map[string]*file{}}
	for i, source := range sources {
		if source.Form != nil {
			continue
		}
		f, err := parseFile(resources[i].Name, resources[i].Content, len(source.Processes) == 0)
		if err != nil {
			return nil, err
		}
		f.isCandidate = true
		for _, p := range f.processes {
			c.processes[p.ID] = f
		}
		for _, d := range source.Decisions {
			c.decisions[d.Id] = f
		}
	}
	return c, nil
}

// has reports whether any process of the candidate has an element.
func (c *Candidate) has(element string) bool {
	for id, f := range c.processes {
		if f.process(id).Element(element) != nil {
			return true
		}
	}
	return false
}

// A library reads and parses each recorded file once.
type library struct {
	source Source
	files  sync.Map
}

// newest returns the file of the last definition of a process that has been read, or nil.
func (l *library) newest(process string) (found *file) {
	var newest uint64
	for key, load := range l.files.Range {
		if f, _ := load.(func() (*file, error))(); f.process(process) != nil && key.(uint64) > newest {
			newest = key.(uint64)
			found = f
		}
	}
	return found
}

// file returns that of a process definition or a decision.
func (l *library) file(ctx context.Context, key uint64, isDMN bool) (*file, error) {
	load, found := l.files.Load(key)
	if !found {
		load, _ = l.files.LoadOrStore(key, sync.OnceValues(func() (*file, error) {
			xml, err := l.source.File(ctx, key, isDMN)
			if err != nil {
				return nil, err
			}
			f, err := parseFile(fmt.Sprint(key), xml, isDMN)
			if err != nil {
				return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
			}
			return f, nil
		}))
	}
	return load.(func() (*file, error))()
}

// filesOf returns all that a record has used, by key.
func (l *library) filesOf(ctx context.Context, rec *record) (_ map[uint64]*file, err error) {
	files := map[uint64]*file{}
	for _, key := range rec.decisions {
		if key == 0 {
			continue
		}
		files[key], err = l.file(ctx, key, true)
		if err != nil {
			return nil, err
		}
	}
	for left := []*Instance{rec.root}; len(left) > 0; left = append(left[1:], left[0].Children...) {
		inst := left[0]
		files[inst.DefinitionKey], err = l.file(ctx, inst.DefinitionKey, false)
		if err != nil {
			return nil, err
		}
		if files[inst.DefinitionKey].process(inst.ProcessID) == nil {
			return nil, fmt.Errorf("the file of definition %d lacks the process %q", inst.DefinitionKey, inst.ProcessID)
		}
	}
	return files, nil
}
