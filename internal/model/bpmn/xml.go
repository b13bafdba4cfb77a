package bpmn

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
)

const (
	bpmnSpace  = "http://www.omg.org/spec/BPMN/20100524/MODEL"
	zeebeSpace = "http://camunda.org/schema/zeebe/1.0"

	maxXMLDepth = 100
	// maxAttributes keeps it cheap to look one up.
	maxAttributes = 250
)

// A node is an XML element that remembers its line.
type node struct {
	xml.StartElement
	line     int
	text     []byte
	parent   *node
	children []*node
	// part is the child of the root that the node is or lies in, and nil for the root.
	part *part
}

// A document is a file's root element, and where that element's two tags are.
type document struct {
	root             *node
	startTag, endTag span
}

// readXML returns a document, or an error and its line.
func readXML(file []byte) (doc document, line int, err error) {
	decoder := xml.NewDecoder(bytes.NewReader(file))
	decoder.CharsetReader = func(string, io.Reader) (io.Reader, error) {
		return nil, errors.New("save the file as UTF-8")
	}
	top := &node{}
	for open, depth := top, 0; depth <= maxXMLDepth; {
		line, _ = decoder.InputPos()
		from := decoder.InputOffset()
		token, err := decoder.Token()
		at := span{int(from), int(decoder.InputOffset())}
		if errors.Is(err, io.EOF) {
			if len(top.children) != 1 {
				return doc, line, errors.New("there must be exactly one root element")
			}
			doc.root = top.children[0]
			return doc, 0, nil
		}
		if err != nil {
			line, _ = decoder.InputPos()
			return doc, line, err
		}
		switch token := token.(type) {
		case xml.StartElement:
			if len(token.Attr) > maxAttributes {
				return doc, line, fmt.Errorf("an element has more than %d attributes", maxAttributes)
			}
			open = open.addChild(token, line)
			depth = depth + 1
			doc.opened(open, depth, at)
		case xml.EndElement:
			doc.closed(open, depth, at)
			open = open.parent
			depth = depth - 1
		case xml.CharData:
			open.text = append(open.text, token...)
		}
	}
	return doc, line, fmt.Errorf("elements nest more than %d levels deep", maxXMLDepth)
}

func (n *node) addChild(start xml.StartElement, line int) *node {
	child := &node{StartElement: start, line: line, parent: n, part: n.part}
	n.children = append(n.children, child)
	return child
}

// opened notes a node's start tag. The root is at depth 1.
func (doc *document) opened(n *node, depth int, tag span) {
	switch depth {
	case 1:
		doc.startTag = tag
		return
	case 2:
		n.part = &part{span: tag}
	}
	n.part.work += nodeWork + len(n.Attr)*attributeWork
}

// closed notes a node's end tag.
func (doc *document) closed(n *node, depth int, tag span) {
	switch depth {
	case 1:
		doc.endTag = tag
	case 2:
		n.part.to = tag.to
	}
}

func (n *node) attr(name string) string {
	for _, a := range n.Attr {
		if a.Name == (xml.Name{Local: name}) {
			return a.Value
		}
	}
	return ""
}

// is reports whether there is a node, and it has a tag.
func (n *node) is(tag string) bool { return n != nil && n.Name.Local == tag }

// flag reads an xsd:boolean.
func (n *node) flag(name string, otherwise bool) bool {
	value := strings.TrimSpace(n.attr(name))
	if value == "" {
		return otherwise
	}
	return value == "true" || value == "1"
}

func (n *node) content() string { return string(bytes.TrimSpace(n.text)) }

// in yields the children in a namespace. A nil node has none.
func (n *node) in(space string) iter.Seq[*node] {
	return func(yield func(*node) bool) {
		if n == nil {
			return
		}
		for _, child := range n.children {
			if child.Name.Space == space && !yield(child) {
				return
			}
		}
	}
}

func (n *node) child(space, tag string) *node {
	for child := range n.in(space) {
		if child.Name.Local == tag {
			return child
		}
	}
	return nil
}

// extensions yields the zeebe: extension elements.
func (n *node) extensions() iter.Seq[*node] {
	return func(yield func(*node) bool) {
		for child := range n.in(bpmnSpace) {
			if child.Name.Local != "extensionElements" {
				continue
			}
			for extension := range child.in(zeebeSpace) {
				if !yield(extension) {
					return
				}
			}
		}
	}
}

func (n *node) extension(tag string) *node {
	for extension := range n.extensions() {
		if extension.Name.Local == tag {
			return extension
		}
	}
	return nil
}

// owner returns the element that someone would click on in a modeler to change n.
func (n *node) owner() *node {
	for n.parent.parent != nil && (n.attr("id") == "" || strings.HasSuffix(n.Name.Local, "EventDefinition")) {
		n = n.parent
	}
	return n
}
