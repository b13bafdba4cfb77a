package dmn

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// A dataType is what a typeRef names: one of FEEL's types, or an item definition. A nil one admits any value.
type dataType struct {
	// feelName is set for one of FEEL's types, and is what feel.TypeName calls it.
	feelName string
	// keepsText says that text is not converted, because the cells that get the value would then not recognize it.
	keepsText bool

	// An item definition stands for another type or has components, and may be a list of such values.
	base         *dataType
	components   map[string]*dataType
	isCollection bool
	// spared takes the place of some components; see usage.
	spared map[string]*dataType
}

// conform returns a value as its declared type, or an error. Text is converted if it spells a value of that type, and nothing
// else is. Null belongs to every type.
func (e *evaluation) conform(t *dataType, value feel.Value) (feel.Value, error) {
	if t == nil || value == nil {
		return value, nil
	}
	if err := e.Touch(value); err != nil {
		return nil, err
	}
	switch {
	case t.isCollection:
		return e.conformItems(&dataType{base: t.base, components: t.components}, value)
	case t.components != nil:
		return e.conformComponents(t, value)
	case t.feelName == "":
		return e.conform(t.base, value)
	case t.feelName == feel.TypeName(value):
		return value, nil
	}
	if text, isText := value.(string); isText && !t.keepsText {
		if converted, ok := feel.FromText(text, t.feelName); ok {
			return converted, nil
		}
	}
	return nil, mismatch(t.feelName, value)
}

func mismatch(declared string, value feel.Value) error {
	json, _ := feel.AppendJSON(nil, value) // A range or a function is shown by its type alone.
	return fmt.Errorf("its type is %s, but it got the %s %.60s: correct the value, or the type in the model", declared, feel.TypeName(value), json)
}

func (e *evaluation) conformItems(item *dataType, value feel.Value) (_ feel.Value, err error) {
	items, ok := value.(feel.List)
	if !ok {
		return nil, mismatch("list", value)
	}
	conformed := make(feel.List, len(items))
	for i := range items {
		conformed[i], err = e.conform(item, items[i])
		if err != nil {
			return nil, fmt.Errorf("item %d: %w", i+1, err)
		}
	}
	return conformed, nil
}

func (e *evaluation) conformComponents(t *dataType, value feel.Value) (feel.Value, error) {
	context, ok := value.(*feel.Context)
	if !ok {
		return nil, mismatch("context", value)
	}
	var names []string
	var values []feel.Value
	for name, member := range context.All() {
		member, err := e.conform(t.component(name), member)
		if err != nil {
			return nil, fmt.Errorf("%.60q: %w", name, err)
		}
		names = append(names, name)
		values = append(values, member)
	}
	return e.Context(names, values)
}

// maxAliases bounds a walk along item definitions, which may go round in a circle.
const maxAliases = 100

// resolved follows the item definitions that only give another type a name.
func (t *dataType) resolved() *dataType {
	for i := 0; i < maxAliases && t != nil && t.feelName == "" && !t.isCollection && t.components == nil; i++ {
		t = t.base
	}
	return t
}

// conformName is the function by which the FEEL of a boxed expression checks a type. A model cannot declare such a name.
const conformName = "#conform"

func (e *evaluation) conformFunction(types typeTable) feel.Value {
	return feel.NewFunction([]string{"type", "name", "value"}, func(arguments []feel.Value) (feel.Value, error) {
		typeRef, _ := arguments[0].(string)
		value, err := e.conform(types.named(typeRef), arguments[2])
		if err != nil {
			return nil, fmt.Errorf("%q: %w", arguments[1], err)
		}
		return value, nil
	})
}

// A typedInput is input data that declares its type.
type typedInput struct {
	name     string
	read     *feel.Expression
	declared *dataType
}

// readInputs returns the variables that some input data names, as their declared types.
func (e *evaluation) readInputs(inputs []*typedInput) (names []string, values []feel.Value, err error) {
	e.Bind(nil)
	for _, in := range inputs {
		value, known := e.inputs[in]
		if !known {
			value, err = e.evalAs(in.declared, in.read)
			if err != nil {
				return nil, nil, fmt.Errorf("the input data %q: %w", in.name, err)
			}
			e.inputs[in] = value
		}
		names = append(names, in.name)
		values = append(values, value)
	}
	return names, values, nil
}

func (e *evaluation) evalAs(t *dataType, expression *feel.Expression) (feel.Value, error) {
	value, err := e.Eval(expression)
	if err != nil {
		return nil, err
	}
	return e.conform(t, value)
}
