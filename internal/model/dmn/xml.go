package dmn

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
)

const maxXMLDepth = 100

// Elements are matched by their local names, which DMN's versions share.
type (
	element struct {
		Tag     string `xml:"urn:millrace tag,attr"`
		Line    int    `xml:"urn:millrace line,attr"`
		ID      string `xml:"id,attr"`
		Name    string `xml:"name,attr"`
		Label   string `xml:"label,attr"`
		TypeRef string `xml:"typeRef,attr"`
	}
	definitionsElement struct {
		XMLName xml.Name
		element
		Language  string             `xml:"expressionLanguage,attr"`
		Decisions []decisionElement  `xml:"decision"`
		Knowledge []knowledgeElement `xml:"businessKnowledgeModel"`
		Inputs    []inputDataElement `xml:"inputData"`
		Items     []itemElement      `xml:"itemDefinition"`
		Others    []element          `xml:",any"`
	}
	itemElement struct {
		element
		Base         string        `xml:"typeRef"`
		IsCollection string        `xml:"isCollection,attr"`
		Allowed      cellElement   `xml:"allowedValues"`
		Constraint   cellElement   `xml:"typeConstraint"`
		Components   []itemElement `xml:"itemComponent"`
	}
	inputDataElement struct {
		element
		Variable element `xml:"variable"`
	}
	decisionElement struct {
		element
		Variable   element `xml:"variable"`
		VersionTag struct {
			Value string `xml:"value,attr"`
		} `xml:"extensionElements>versionTag"`
		// OldVersionTag is Camunda 7's.
		OldVersionTag string             `xml:"versionTag,attr"`
		Requires      []referenceElement `xml:"informationRequirement>requiredDecision"`
		Inputs        []referenceElement `xml:"informationRequirement>requiredInput"`
		Knowledge     []referenceElement `xml:"knowledgeRequirement>requiredKnowledge"`
		boxElement
	}
	knowledgeElement struct {
		element
		Variable  element            `xml:"variable"`
		Knowledge []referenceElement `xml:"knowledgeRequirement>requiredKnowledge"`
		Logic     functionElement    `xml:"encapsulatedLogic"`
	}
	referenceElement struct {
		element
		Href string `xml:"href,attr"`
	}
	// A boxElement is the part of an element that holds an expression of any kind.
	boxElement struct {
		Tables      []tableElement      `xml:"decisionTable"`
		Literals    []cellElement       `xml:"literalExpression"`
		Contexts    []contextElement    `xml:"context"`
		Lists       []listElement       `xml:"list"`
		Relations   []relationElement   `xml:"relation"`
		Invocations []invocationElement `xml:"invocation"`
		Functions   []functionElement   `xml:"functionDefinition"`
		Others      []element           `xml:",any"`
	}
	contextElement struct {
		element
		Entries []struct {
			element
			Variable element `xml:"variable"`
			boxElement
		} `xml:"contextEntry"`
	}
	listElement struct {
		element
		boxElement
	}
	relationElement struct {
		element
		Columns []element     `xml:"column"`
		Rows    []listElement `xml:"row"`
	}
	invocationElement struct {
		element
		Callee   cellElement `xml:"literalExpression"`
		Bindings []struct {
			element
			Parameter element `xml:"parameter"`
			boxElement
		} `xml:"binding"`
	}
	functionElement struct {
		element
		Kind       string    `xml:"kind,attr"`
		Parameters []element `xml:"formalParameter"`
		boxElement
	}
	tableElement struct {
		element
		HitPolicy   string          `xml:"hitPolicy,attr"`
		Aggregation string          `xml:"aggregation,attr"`
		Inputs      []inputElement  `xml:"input"`
		Outputs     []outputElement `xml:"output"`
		Rules       []ruleElement   `xml:"rule"`
	}
	inputElement struct {
		element
		Expression cellElement `xml:"inputExpression"`
		Values     cellElement `xml:"inputValues"`
		// Variable is Camunda 7's.
		Variable string `xml:"inputVariable,attr"`
	}
	outputElement struct {
		element
		Values  cellElement `xml:"outputValues"`
		Default cellElement `xml:"defaultOutputEntry"`
	}
	ruleElement struct {
		element
		Tests   []cellElement `xml:"inputEntry"`
		Entries []cellElement `xml:"outputEntry"`
	}
	cellElement struct {
		element
		Language string `xml:"expressionLanguage,attr"`
		Text     string `xml:"text"`
	}
)

// target returns the id in a reference, which may have a namespace before it.
func (r referenceElement) target() string { return r.Href[strings.IndexByte(r.Href, '#')+1:] }

func (b boxElement) count() int {
	return len(b.Tables) + len(b.Literals) + len(b.Contexts) + len(b.Lists) + len(b.Relations) + len(b.Invocations) + len(b.Functions)
}

// members returns the names that a box gives to the parts of its value.
func (b boxElement) members() (names []string) {
	for _, table := range b.Tables {
		for _, output := range table.Outputs {
			names = append(names, output.Name)
		}
	}
	for _, relation := range b.Relations {
		for _, column := range relation.Columns {
			names = append(names, column.Name)
		}
	}
	for _, context := range b.Contexts {
		for _, entry := range context.Entries {
			names = append(append(names, entry.Variable.Name), entry.members()...)
		}
	}
	return names
}

// readXML returns the root element, or an error and its line.
func readXML(document []byte) (root *definitionsElement, line int, err error) {
	decoder := xml.NewDecoder(bytes.NewReader(document))
	decoder.CharsetReader = func(string, io.Reader) (io.Reader, error) {
		return nil, errors.New("save the file as UTF-8")
	}
	err = xml.NewTokenDecoder(&numbering{decoder: decoder}).Decode(&root)
	line, _ = decoder.InputPos()
	return root, line, err
}

// numbering gives each element attributes with its tag and its line, and bounds their nesting.
type numbering struct {
	decoder *xml.Decoder
	depth   int
}

func (n *numbering) Token() (xml.Token, error) {
	line, _ := n.decoder.InputPos()
	token, err := n.decoder.Token()
	switch t := token.(type) {
	case xml.StartElement:
		n.depth++
		if n.depth > maxXMLDepth {
			return nil, fmt.Errorf("elements nest more than %d levels deep", maxXMLDepth)
		}
		t.Attr = append(t.Attr,
			xml.Attr{Name: xml.Name{Space: "urn:millrace", Local: "tag"}, Value: t.Name.Local},
			xml.Attr{Name: xml.Name{Space: "urn:millrace", Local: "line"}, Value: strconv.Itoa(line)})
		return t, err
	case xml.EndElement:
		n.depth--
	}
	return token, err
}
