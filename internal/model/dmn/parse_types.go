package dmn

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// Nothing in this file refuses a model, because files that were deployed before types were checked must still parse.

// builtInTypes has FEEL's name for each typeRef of DMN, Camunda and XML Schema, in lower case. It is empty for any value.
var builtInTypes = map[string]string{
	"": "", "any": "", "string": "string", "boolean": "boolean", "list": "list", "context": "context", "range": "range", "function": "function",
	"number": "number", "integer": "number", "long": "number", "double": "number", "decimal": "number",
	"date": "date", "time": "time", "datetime": "date and time", "date and time": "date and time",
	"daytimeduration": "days and time duration", "days and time duration": "days and time duration",
	"yearmonthduration": "years and months duration", "years and months duration": "years and months duration",
}

// A typeTable has a file's item definitions by their names.
type typeTable map[string]*dataType

// find returns the type that a typeRef names. DMN 1.1 puts a prefix before the name.
func (types typeTable) find(typeRef string) (_ *dataType, known bool) {
	name := strings.TrimSpace(typeRef[strings.LastIndexByte(typeRef, ':')+1:])
	if defined := types[name]; defined != nil && name != "" {
		return defined, true
	}
	feelName, known := builtInTypes[strings.ToLower(name)]
	if feelName == "" {
		return nil, known
	}
	return &dataType{feelName: feelName}, true
}

func (types typeTable) named(typeRef string) *dataType {
	t, _ := types.find(typeRef)
	return t
}

func (p *parser) typeOf(e element) *dataType {
	t, known := p.types.find(e.TypeRef)
	if !known {
		p.warn(e, "there is no type %.64q, so the value is not checked: choose a type such as number or string, or Any", e.TypeRef)
	}
	return t
}

// itemDefinitions reads a file's own types. Each may name any other, so they are first only listed.
func (p *parser) itemDefinitions(items []itemElement) {
	p.types = typeTable{}
	for _, item := range items {
		if item.Name != strings.TrimSpace(item.Base) {
			p.types[item.Name] = new(dataType)
		}
	}
	for _, item := range items {
		if t := p.types[item.Name]; t != nil {
			*t = p.item(item)
		}
	}
}

func (p *parser) item(e itemElement) dataType {
	e.TypeRef = e.Base
	t := dataType{base: p.typeOf(e.element), isCollection: e.IsCollection == "true"}
	p.warnOfValues(e.Allowed)
	p.warnOfValues(e.Constraint)
	if len(e.Components) > 0 {
		t.components = map[string]*dataType{}
	}
	for _, component := range e.Components {
		t.components[component.Name] = new(p.item(component))
	}
	return t
}

func (p *parser) warnOfValues(values cellElement) {
	if strings.TrimSpace(values.Text) != "" {
		p.warn(values.element, "<%s> only fills the modeler's menus, as in Camunda, and other values are not refused: cover them with a rule", values.Tag)
	}
}

// inputData notes the input data that declares a type.
func (p *parser) inputData(elements []inputDataElement) {
	p.typedInputs = map[string]*typedInput{}
	for _, e := range elements {
		name := cmp.Or(e.Variable.Name, e.Name)
		read, err := feel.Compile("`" + name + "`")
		if declared := p.typeOf(e.Variable); declared != nil && err == nil && !strings.Contains(name, "`") {
			p.typedInputs[e.ID] = &typedInput{name, read, declared}
		}
	}
}

// inputsOf returns the typed input data of a decision.
func (p *parser) inputsOf(e decisionElement) (inputs []*typedInput) {
	for _, r := range e.Inputs {
		if in := p.typedInputs[r.target()]; in != nil {
			inputs = append(inputs, in)
		}
	}
	return inputs
}

// sparingText returns what is to be converted of the inputs of the decision that has just been compiled.
func (p *parser) sparingText(inputs []*typedInput) (converted []*typedInput) {
	for _, in := range inputs {
		if declared := in.declared.sparing(p.used.members[in.name]); declared == in.declared {
			converted = append(converted, in) // Decisions share its value.
		} else if declared != nil {
			converted = append(converted, &typedInput{in.name, in.read, declared})
		}
	}
	return converted
}

// checkedParameter is checked for a parameter of the function whose body has just been compiled.
func (p *parser) checkedParameter(parameter element, source string) string {
	declared := p.types.named(parameter.TypeRef)
	switch spared := declared.sparing(p.used.members[parameter.Name]); spared {
	case declared:
	case nil:
		return source
	default:
		parameter.TypeRef = fmt.Sprint("#", len(p.types))
		p.types[parameter.TypeRef] = spared
	}
	return p.checked(parameter, source)
}

// resultType returns the type of a decision's result. If a table gives a list, the modeler may have declared its items' type.
func (p *parser) resultType(e decisionElement, t *table) *dataType {
	declared := p.typeOf(e.Variable)
	if declared == nil && len(e.Literals) == 1 {
		declared = p.typeOf(e.Literals[0].element)
	}
	declared = declared.resolved()
	givesList := t != nil && t.policy.listed && t.aggregate == nil
	if declared != nil && givesList && !declared.isCollection && declared.feelName != "list" {
		t.rowType = declared
		return nil
	}
	return declared
}

// literalPatterns match the cells that consist of literals of one type, in tests or alone.
var literalPatterns = []struct {
	feelName string
	*regexp.Regexp
}{
	{"string", literalsOf(`"[^"\\]*"`)},
	{"number", literalsOf(`-?\d+(\.\d+)?`)},
	{"boolean", literalsOf(`(true|false)`)},
}

func literalsOf(literal string) *regexp.Regexp {
	return regexp.MustCompile(`^(not)?[\s<>=(\[\]]*` + literal + `((\.\.|[\s,<>=()\[\]])+` + literal + `)*[\s)\[\]]*$`)
}

// columnType returns the type of a table's column, and warns of the first of its cells that is written for another.
func (p *parser) columnType(column element, what string, cells []cellElement) *dataType {
	t := p.typeOf(column).resolved()
	if t == nil || t.feelName == "" || t.feelName == "list" || t.feelName == "range" {
		return t
	}
	for _, c := range cells {
		if written := p.writtenFor(strings.TrimSpace(c.Text)); written != "" && written != t.feelName {
			p.warn(c.element, "the type of %s is %s, but this cell is written for a %s, which can fail the evaluation: correct the cell or the type",
				what, t.feelName, written)
			return &dataType{feelName: t.feelName, keepsText: c.Tag == "inputEntry"}
		}
	}
	return t
}

// writtenFor returns the type that a cell evidently expects or gives, or "".
func (p *parser) writtenFor(cell string) string {
	for _, literals := range literalPatterns {
		if literals.MatchString(cell) {
			return literals.feelName
		}
	}
	if !strings.Contains(cell, "?") {
		return ""
	}
	p.compiled += len(cell)
	tests, err := typed(p.functions).CompileTests(cell)
	if err == nil && slices.ContainsFunc(tests.Uses(), func(u feel.Use) bool { return u.AsText && slices.Equal(u.Path, []string{"?"}) }) {
		return "string"
	}
	return ""
}

// checked returns FEEL that gives the value of source as the type that a part of a boxed expression declares.
func (p *parser) checked(declaration element, source string) string {
	if p.withoutChecks || p.typeOf(declaration).resolved() == nil {
		return source
	}
	arguments, _ := feel.AppendJSON(nil, feel.List{declaration.TypeRef, declaration.Name})
	return fmt.Sprintf("`%s`(%s,%s)", conformName, arguments[1:len(arguments)-1], source)
}
