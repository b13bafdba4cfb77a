package feel

import "slices"

// Assignments lays values over a scope's variables, or over members of them. The values keep their types,
// which JSON would lose. A variable is decoded only if an expression reads it.
type Assignments struct {
	variables []assignedVariable
	// members has the paths of the assignments to members.
	members [][]string
	// Target is the path that the next expression's value is for. A name that is no variable stands for
	// an assigned member beside that target, or beside one of the contexts around it.
	Target []string
}

// An AssignedScope is a Scope whose variables are seen through assignments.
type AssignedScope interface {
	// Assignments may return nil.
	Assignments() *Assignments
}

type assignedVariable struct {
	name string
	// Unless the variable is loaded, its value is still the scope's.
	variable
	// pending has the assignments to members that have not been made to the value yet.
	pending []memberAssignment
}

type memberAssignment struct {
	path  []string
	value Value
}

// Assign gives a value to a variable, or to the member that the rest of the path leads to. Its other members stay.
func (a *Assignments) Assign(path []string, value Value) {
	v := a.find(path[0])
	if v == nil {
		a.variables = append(a.variables, assignedVariable{name: path[0]})
		v = &a.variables[len(a.variables)-1]
	}
	if len(path) == 1 {
		v.variable = variable{value: value, loaded: true}
		v.pending = nil
	} else {
		v.pending = append(v.pending, memberAssignment{path[1:], value})
		a.members = append(a.members, path)
	}
}

func (a *Assignments) find(name string) *assignedVariable {
	for i := 0; a != nil && i < len(a.variables); i++ {
		if a.variables[i].name == name {
			return &a.variables[i]
		}
	}
	return nil
}

// readVariable returns a variable of the scope, with what has been assigned to it.
func (m *machine) readVariable(name string) Value {
	var a *Assignments
	if scope, ok := m.scope.(AssignedScope); ok {
		a = scope.Assignments()
	}
	v := a.find(name)
	if v == nil {
		value, exists := m.decodeVariable(name)
		if !exists && a != nil {
			return m.readSibling(a, name)
		}
		return value
	}
	if !v.loaded {
		v.value, _ = m.decodeVariable(name)
		v.loaded = true
	}
	for ; len(v.pending) > 0; v.pending = v.pending[1:] {
		context, ok := v.value.(*Context)
		if !ok {
			context = &Context{}
		}
		v.value = m.putAt(context, v.pending[0].path, v.pending[0].value)
	}
	return v.value
}

func (m *machine) readSibling(a *Assignments, name string) Value {
	for depth := len(a.Target) - 1; depth > 0; depth-- {
		m.read(len(a.members))
		path := append(a.Target[:depth:depth], name)
		if !slices.ContainsFunc(a.members, func(p []string) bool { return len(p) > depth && slices.Equal(p[:depth+1], path) }) {
			continue
		}
		value := m.readVariable(path[0])
		for _, member := range path[1:] {
			context, ok := value.(*Context)
			if !ok {
				return nil
			}
			value, _ = context.Get(member)
		}
		return value
	}
	return nil
}

func (m *machine) decodeVariable(name string) (value Value, exists bool) {
	raw, exists := m.scope.Variable(name)
	if exists {
		value, _ = m.decodeJSON(raw)
	}
	m.madeNull = m.madeNull || !exists
	return value, exists
}
