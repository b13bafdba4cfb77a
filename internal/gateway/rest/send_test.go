package rest

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func BenchmarkSend(b *testing.B) {
	definition := &api.Definition{Key: 7, ProcessId: "shipment", Version: 1}
	doc := []byte(`{"note":"` + strings.Repeat("x", 400) + `"}`)
	events := slices.Repeat([]*api.Event{{Version: 3, Type: "ELEMENT_ACTIVATED", Time: 1.8e12, ElementId: "book-carrier"}}, 8)
	steps := slices.Repeat([]*api.FeedStep{{InstanceKey: 1 << 50, BusinessId: "S-1234", Definition: definition, Events: events}}, 125)
	jobs := slices.Repeat([]*api.Job{{Key: 1 << 50, InstanceKey: 1 << 50, Type: "book", Definition: definition, Variables: doc}}, 32)
	for name, render := range map[string]func() any{
		"feed": func() any { return feedOf(&api.Response{Result: &api.Response_Feed{Feed: &api.Feed{Steps: steps}}}) },
		"jobs": func() any { return jobsOf(&api.Response{Result: &api.Response_Jobs{Jobs: &api.Jobs{Jobs: jobs}}}) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				send(&httptest.ResponseRecorder{}, http.StatusOK, jsonType, render())
			}
		})
	}
}
