package deployment

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// form reads only what names a form. The rest is for whoever shows it.
func (p *parser) form(r *api.Resource, source *record.Source) error {
	var form struct {
		ID         string `json:"id"`
		VersionTag string `json:"versionTag"`
	}
	err := json.Unmarshal(r.Content, &form)
	switch syntax, isSyntax := errors.AsType[*json.SyntaxError](err); {
	case isSyntax:
		line := 1 + bytes.Count(r.Content[:syntax.Offset], []byte("\n"))
		return fmt.Errorf("%s:%d: not well-formed JSON: %w", r.Name, line, err)
	case err != nil || form.ID == "":
		return fmt.Errorf(`%s:1: not a form: it must be a JSON object whose "id" is a string, as is its "versionTag" if it has one`, r.Name)
	case max(len(form.ID), len(form.VersionTag)) > api.MaxName:
		return fmt.Errorf("%s:1: the form's id or version tag is longer than %d bytes: shorten it", r.Name, api.MaxName)
	}
	p.define(r, "form", form.ID)
	source.Form = &api.Form{Id: form.ID, VersionTag: form.VersionTag, ResourceName: r.Name}
	return nil
}
