package feel

// Assignments lays values over a scope's variables, or over members of them. The values keep their types,
// which JSON would lose. A variable is decoded only if an expression reads it.
type Assignments struct{ variables []assignedVariable }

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
	var v *assignedVariable
	if scope, ok := m.scope.(AssignedScope); ok {
		v = scope.Assignments().find(name)
	}
	if v == nil {
		return m.decodeVariable(name)
	}
	if !v.loaded {
		v.variable = variable{value: m.decodeVariable(name), loaded: true}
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

func (m *machine) decodeVariable(name string) (value Value) {
	if raw, ok := m.scope.Variable(name); ok {
		value, _ = m.decodeJSON(raw)
	}
	return value
}
