package feel

import "encoding/json"

// An AIParameter is a value that an expression asks an AI agent for, by a call of fromAi. The members
// after the name are JSON, and are left out unless the call gives them as constants.
type AIParameter struct {
	// Name is the variable or the path that the call reads, such as toolCall.url.
	Name        string          `json:"name"`
	Description json.RawMessage `json:"description,omitempty"`
	Type        json.RawMessage `json:"type,omitempty"`
	Schema      json.RawMessage `json:"schema,omitempty"`
	Options     json.RawMessage `json:"options,omitempty"`
}

// AIParameters describes the expression's calls of fromAi. It evaluates nothing. size is the bytes of the
// literals that it has written out. It gives up once that exceeds limit, and the parameters are then incomplete.
func (e *Expression) AIParameters(limit int) (parameters []AIParameter, size int) {
	w := constantWriter{limit: limit}
	for _, arguments := range e.aiCalls {
		name := referenceOf(arguments[0])
		if name == "" {
			continue
		}
		var details [4]json.RawMessage
		for i, argument := range arguments[1:] {
			if value, ok := w.constantOf(argument); ok && value != nil {
				details[i], _ = json.Marshal(value) // constantOf returns only what JSON can hold.
			}
		}
		parameters = append(parameters, AIParameter{name, details[0], details[1], details[2], details[3]})
	}
	return parameters, w.size
}

// referenceOf returns the text of a name or of a path from one, and "" for any other node.
func referenceOf(n node) string {
	switch n := n.(type) {
	case nameNode:
		return n.name
	case pathNode:
		if target := referenceOf(n.target); target != "" {
			return target + "." + n.name
		}
	}
	return ""
}

// A constantWriter counts the bytes of the literals that it turns into JSON.
type constantWriter struct{ size, limit int }

// constantOf returns a literal, or a list or context of literals, in a form that package json encodes.
func (w *constantWriter) constantOf(n node) (_ any, ok bool) {
	if w.size > w.limit {
		return nil, false
	}
	switch n := n.(type) {
	case literalNode:
		if n.value == nil {
			return nil, true
		}
		text, err := AppendJSON(nil, n.value)
		w.size += len(text)
		return json.RawMessage(text), err == nil
	case negationNode:
		literal, _ := n.operand.(literalNode)
		if number, isNumber := literal.value.(Number); isNumber {
			text := json.RawMessage("-" + number.String())
			w.size += len(text)
			return text, json.Valid(text)
		}
	case listNode:
		list := make([]any, len(n.items))
		for i, item := range n.items {
			list[i], ok = w.constantOf(item)
			if !ok {
				return nil, false
			}
		}
		return list, true
	case contextNode:
		context := map[string]any{}
		for _, entry := range n.entries {
			context[entry.name], ok = w.constantOf(entry.value)
			if !ok {
				return nil, false
			}
		}
		return context, true
	}
	return nil, false
}
