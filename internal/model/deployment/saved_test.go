package deployment

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAModelInUTF16DeploysLikeACleanOne(t *testing.T) {
	clean := bpmntest.Sketch("p", "start -> end")
	saved, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(clean)
	require.NoError(t, err)
	sources, err := Parse([]*api.Resource{{Name: "p.bpmn", Content: saved}})
	require.NoError(t, err)
	require.Equal(t, clean, sources[0].Xml)
}

func TestAModelIsStoredInUTF8WhateverItDeclares(t *testing.T) {
	file := func(declared string) []byte {
		return []byte(`<?xml version="1.0" encoding="` + declared + `"?><definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL">
			<process id="p" name="Prüfung" isExecutable="true"><startEvent id="s"/></process></definitions>`)
	}
	for declared, codec := range map[string]encoding.Encoding{
		"UTF-16": unicode.UTF16(unicode.BigEndian, unicode.UseBOM), "ISO-8859-1": charmap.ISO8859_1, "windows-1252": charmap.Windows1252, "IBM866x": nil,
	} {
		if codec == nil {
			_, err := Parse([]*api.Resource{{Name: "p.bpmn", Content: file(declared)}})
			require.ErrorContains(t, err, `"IBM866x": save the file as UTF-8`)
			continue
		}
		saved, err := codec.NewEncoder().Bytes(file(declared))
		require.NoError(t, err)
		sources, err := Parse([]*api.Resource{{Name: "p.bpmn", Content: saved}})
		require.NoError(t, err, declared)
		require.Equal(t, string(file("UTF-8")), string(sources[0].Xml), declared)
	}
}

func TestAFileWithAnotherKindsNameIsToldSo(t *testing.T) {
	_, err := Parse([]*api.Resource{
		{Name: "fee.dmn.xml", Content: []byte(`<definitions xmlns="https://www.omg.org/spec/DMN/20191111/MODEL/"/>`)},
		{Name: "review.json", Content: []byte(`{"id": "review"}`)},
	})
	require.ErrorContains(t, err, "fee.dmn.xml:1: this is DMN and not BPMN")
	require.ErrorContains(t, err, "review.json:1: this is JSON and not BPMN")
}
