package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// The problem: a token's input mappings are evaluated when it is entered, but are consulted again later, to find the secrets
// in its job and the variables that it sends. A migration may have given it other mappings in between.
//
// The invariant: written inputs are read by the mappings that wrote them.

// An inputShape is what is consulted of some input mappings. It never changes.
type inputShape struct {
	// names has the variables that they write, if the token sends those.
	names   []string
	secrets []*api.SecretInput
}

func (t *token) inputShapeAt(e *bpmn.Element) inputShape {
	shape := inputShape{secrets: e.Secrets}
	if e.Kind == bpmn.SignalThrow || e.Kind == bpmn.CallActivity && t.parent.element.Kind == bpmn.Compensate {
		for _, m := range e.Inputs {
			shape.names = append(shape.names, m.Target[0])
		}
	}
	return shape
}

func (s inputShape) equal(other inputShape) bool {
	return slices.Equal(s.names, other.names) && slices.EqualFunc(s.secrets, other.secrets, func(a, b *api.SecretInput) bool {
		return slices.Equal(a.Target, b.Target) && slices.Equal(a.Names, b.Names)
	})
}

// inputShape returns that of the inputs which t has written.
func (t *token) inputShape() inputShape {
	if t.formerInputs != nil {
		return *t.formerInputs
	}
	return t.inputShapeAt(t.element)
}

// keepInputShape is called before t migrates to an element.
func (t *token) keepInputShape(target *bpmn.Element) {
	held := t.waitFor(ResumptionWait)
	hasWritten := t.job.key != 0 || t.listeners.stage == starting || held != nil && held.Name != ""
	if !hasWritten {
		return
	}
	shape := t.inputShape()
	t.formerInputs = nil
	if !shape.equal(t.inputShapeAt(target)) {
		t.formerInputs = &shape
	}
}

func (t *token) appendFormerInputs(b []byte) []byte {
	shape := t.formerInputs
	if shape == nil {
		return b
	}
	b = appendNumbers(appendTexts(appendNumbers(b, formerInputsMark, t.id), shape.names), uint64(len(shape.secrets)))
	for _, secret := range shape.secrets {
		b = appendTexts(appendTexts(b, secret.Target), secret.Names)
	}
	return b
}

func (r *restorer) formerInputs() {
	t := r.knownToken()
	shape := &inputShape{names: r.texts()}
	r.repeat(func() { shape.secrets = append(shape.secrets, &api.SecretInput{Target: r.texts(), Names: r.texts()}) })
	t.formerInputs = shape
}

func appendTexts(b []byte, texts []string) []byte {
	b = appendNumbers(b, uint64(len(texts)))
	for _, text := range texts {
		b = appendBytes(b, text)
	}
	return b
}

func (r *restorer) texts() (texts []string) {
	r.repeat(func() { texts = append(texts, r.string()) })
	return texts
}
