// Package connectortest writes models with connectors for tests, as Camunda Modeler's templates would.
package connectortest

import (
	"fmt"
	"html"
	"maps"
	"slices"
	"strings"
)

// Fields are an element's inputs, headers or properties.
type Fields = map[string]string

// With returns the fields of all the sets. Of two with one name the later wins.
func With(sets ...Fields) Fields {
	all := Fields{}
	for _, set := range sets {
		maps.Copy(all, set)
	}
	return all
}

// An Element is one step of a Process.
type Element struct {
	id, xml  string
	messages []string
}

func list(outer, tag, name, value string, fields Fields) string {
	var text strings.Builder
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		fmt.Fprintf(&text, `<z:%s %s="%s" %s="%s"/>`, tag, name, field, value, html.EscapeString(fields[field]))
	}
	return fmt.Sprintf("<z:%s>%s</z:%[1]s>", outer, &text)
}

func event(tag, id, attributes, message string, properties Fields) Element {
	var definition string
	if message != "" {
		definition = fmt.Sprintf(`<messageEventDefinition messageRef="message-%s"/>`, message)
	}
	extensions := list("properties", "property", "name", "value", properties)
	return Element{id, fmt.Sprintf(`<%s id="%s" %s><extensionElements>%s</extensionElements>%s</%[1]s>`, tag, id, attributes, extensions, definition), []string{message}}
}

// Start is a start event, which is plain if it has no message.
func Start(message string, properties Fields) Element {
	return event("startEvent", "start", "", message, properties)
}

// Catch waits for a message whose correlation key is the variable parcel.
func Catch(message string, properties Fields) Element {
	return event("intermediateCatchEvent", "await-"+message, "", message, properties)
}

// Receive is like Catch, as a receive task.
func Receive(message string, properties Fields) Element {
	task := event("receiveTask", "await-"+message, fmt.Sprintf(`messageRef="message-%s"`, message), "", properties)
	task.messages = []string{message}
	return task
}

// Hold is a task that nobody does. Its boundary event takes any number of messages, whose correlation key is the variable parcel.
func Hold(message string, properties Fields) Element {
	boundary := event("boundaryEvent", "on-"+message, `attachedToRef="hold" cancelActivity="false"`, message, properties)
	return Element{"hold", `<serviceTask id="hold"><extensionElements><z:taskDefinition type="nobody"/></extensionElements></serviceTask>` + boundary.xml, boundary.messages}
}

// Task is the service task "task", with two attempts. Its boundary event "caught" takes any error, and ends the instance.
func Task(jobType string, inputs, headers Fields) Element {
	return Element{id: "task", xml: fmt.Sprintf(`<serviceTask id="task"><extensionElements><z:taskDefinition type="%s" retries="2"/>%s%s</extensionElements></serviceTask>`+
		`<boundaryEvent id="caught" attachedToRef="task"><errorEventDefinition/></boundaryEvent>`,
		jobType, list("ioMapping", "input", "target", "source", inputs), list("taskHeaders", "header", "key", "value", headers))}
}

// And gives a Hold a further boundary event.
func (e Element) And(id, message string, properties Fields) Element {
	e.xml += event("boundaryEvent", id, `attachedToRef="hold" cancelActivity="false"`, message, properties).xml
	e.messages = append(slices.Clip(e.messages), message)
	return e
}

// ForEach makes a Task run for one item after the other.
func (e Element) ForEach(item, collection string) Element {
	loop := fmt.Sprintf(`<multiInstanceLoopCharacteristics isSequential="true"><extensionElements>`+
		`<z:loopCharacteristics inputElement="%s" inputCollection="%s"/></extensionElements></multiInstanceLoopCharacteristics>`, item, html.EscapeString(collection))
	e.xml = strings.Replace(e.xml, "</serviceTask>", loop+"</serviceTask>", 1)
	return e
}

// Process returns a file in which the elements follow each other.
func Process(id string, elements ...Element) []byte {
	var steps, messages strings.Builder
	isDeclared := map[string]bool{"": true}
	for i, e := range elements {
		steps.WriteString("\n" + e.xml)
		if i > 0 {
			fmt.Fprintf(&steps, `<sequenceFlow id="to-%s" sourceRef="%s" targetRef="%[1]s"/>`, e.id, elements[i-1].id)
		}
		for _, message := range e.messages {
			if isDeclared[message] {
				continue
			}
			isDeclared[message] = true
			fmt.Fprintf(&messages, `<message id="message-%s" name="%[1]s"><extensionElements><z:subscription correlationKey="=parcel"/></extensionElements></message>`, message)
		}
	}
	return fmt.Appendf(nil, `<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" xmlns:z="http://camunda.org/schema/zeebe/1.0">`+
		`%s<process id="%s" isExecutable="true">%s</process></definitions>`, &messages, id, &steps)
}
