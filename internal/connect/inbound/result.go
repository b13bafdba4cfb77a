package inbound

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"time"

	"github.com/millrace-io/millrace/internal/model/connector"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// Variables returns the JSON object that a connector's result variable and expression make of an input, or nil.
func Variables(result connector.Result, in Input) (doc []byte, err error) {
	if result.Expression != nil {
		doc, err = Context(in, result.Expression)
		if err != nil {
			return nil, fmt.Errorf("the result expression: %w", err)
		}
	}
	if result.Variable == "" || variables.Get(doc, result.Variable) != nil {
		return doc, nil
	}
	whole, err := in.Whole()
	return variables.SetPath(doc, []string{result.Variable}, whole), err
}

// Context returns the JSON of an expression that must give a context, or nil if it gives null.
func Context(in Input, e *feel.Expression) ([]byte, error) {
	value, err := in.Eval(e)
	if err != nil || value == nil {
		return nil, err
	}
	if _, ok := value.(*feel.Context); !ok {
		return nil, fmt.Errorf("it must give a context, as in {name: value}, and its type is %s", feel.TypeName(value))
	}
	return feel.AppendJSON(make([]byte, 0, 256), value)
}

// A Document is an input that is at hand as JSON.
type Document struct {
	// Names are what expressions can read.
	Names variables.Index
	JSON  []byte
}

// Eval computes an expression.
func (d Document) Eval(e *feel.Expression) (feel.Value, error) {
	value, _, err := e.Eval(d.Names, time.Now())
	return value, err
}

// Whole returns d.JSON.
func (d Document) Whole() ([]byte, error) { return d.JSON, nil }

// changedAsNumber matches a text, such as a tracking number, whose digits FEEL would expand or round.
var changedAsNumber = regexp.MustCompile(`^-?([\d.]+[eE]|[\d.]{35})`)

// JSONOrText returns content as compact JSON if it is that, and otherwise as a string. Unless its sender calls it JSON, it
// also stays a string if it would change as a number. It must be valid UTF-8, and may begin with a byte order mark.
func JSONOrText(content []byte, calledJSON bool) (value []byte, isJSON bool) {
	content = bytes.TrimPrefix(content, []byte("\uFEFF"))
	if compact, ok := variables.Compact(content); ok && (calledJSON || !changedAsNumber.Match(compact)) {
		return compact, true
	}
	return variables.AppendString(nil, content), false
}

// JSON encodes a value whose raw parts are valid. Unlike json.Marshal, it does not make six bytes of each <, > and &.
func JSON(value any) []byte {
	var doc bytes.Buffer
	encoder := json.NewEncoder(&doc)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		panic(err)
	}
	return bytes.TrimSpace(doc.Bytes())
}
