package deployment

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/millrace-io/millrace/internal/model/jsonfile"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// form checks a form. Only a deployment does so: a stored form is served as it is, whatever the rules have become.
func (p *parser) form(r *api.Resource, source *record.Source) error {
	text, mistake := jsonfile.Read(r.Content)
	if mistake != nil {
		return fmt.Errorf("%s:%d: not well-formed JSON at column %d: %s", r.Name, mistake.Line, mistake.Column, mistake.Cause)
	}
	var form struct {
		ID         string `json:"id"`
		VersionTag string `json:"versionTag"`
	}
	switch err := json.Unmarshal(text, &form); {
	case err != nil || form.ID == "":
		return fmt.Errorf(`%s:1: not a form: it must be a JSON object whose "id" is a string, as is its "versionTag" if it has one`, r.Name)
	case max(len(form.ID), len(form.VersionTag)) > api.MaxName:
		return fmt.Errorf("%s:1: the form's id or version tag is longer than %d bytes: shorten it", r.Name, api.MaxName)
	}
	p.define(r, "form", form.ID)
	source.Xml = text
	source.Form = &api.Form{Id: p.qualified(form.ID), VersionTag: form.VersionTag, ResourceName: r.Name}
	return errors.Join(inspectForm(r.Name, text).problems...)
}

func formWarnings(r *api.Resource) []string {
	text, mistake := jsonfile.Read(r.Content)
	if mistake != nil {
		return nil
	}
	return inspectForm(r.Name, text).warnings
}
