package bpmn

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/connector"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
)

func TestAConnectorIsWarnedOfOnlyWhereItWillNotWorkAsDrawn(t *testing.T) {
	plain := ct.Start("", nil)
	rest := func(inputs, headers ct.Fields) []byte {
		return ct.Process("p", plain, ct.Task(connector.HTTP, ct.With(ct.Fields{"method": "GET", "url": "=endpoint"}, inputs), headers))
	}
	hook := ct.Fields{"inbound.type": connector.Webhook, "inbound.context": "a", "correlationKeyExpression": "=request.body.id"}
	webhook := func(properties ct.Fields) []byte {
		return ct.Process("p", plain, ct.Catch("m", ct.With(hook, properties)))
	}
	topic := ct.Fields{"topic.bootstrapServers": "kafka:9092", "topic.topicName": "t"}
	consumer := func(properties ct.Fields) []byte {
		return ct.Process("p", ct.Start("", ct.With(topic, ct.Fields{"inbound.type": connector.KafkaInbound}, properties)))
	}
	doubling := ct.Fields{"e00": "a", "endpoint": "=e60"}
	for i := range 60 {
		doubling[fmt.Sprintf("e%02d", i+1)] = fmt.Sprintf("=e%02d + e%02[1]d", i)
	}
	for _, c := range []struct {
		xml  []byte
		want string
	}{
		{rest(ct.Fields{"authentication.type": "bearer", "authentication.token": "{{secrets.T}}", "storeResponse": "=false", "body": ""},
			ct.Fields{"errorExpression": `=bpmnError("1", "a")`, "retryBackoff": "PT0S", "elementTemplateVersion": "11"}), ""},
		{rest(ct.Fields{"endpoint": "=base + id"}, nil), ""},
		{rest(ct.Fields{"url": ""}, nil), "will not run, because url is missing"},
		{rest(ct.Fields{"storeResponse": "=true"}, nil), "will not run, because storeResponse"},
		{rest(ct.Fields{"authentication.type": "oauth-refresh-token"}, nil), "will not run, because authentication.type"},
		{rest(ct.Fields{"clientTls.key": "x"}, nil), "input clientTls.key is not supported"},
		{rest(ct.Fields{"headers": `={a: to base64("{{secrets.T}}")}`}, nil), "inside a call"},
		{rest(ct.Fields{"base": "{{secrets.T}}", "endpoint": `=base + "/a"`}, nil), ""},
		{rest(ct.Fields{"endpoint": "{{secrets.T}}", "url": "=lower case(endpoint)"}, nil), "is not replaced when url reads"},
		{rest(ct.Fields{"base": "{{secrets.T}}", "endpoint": "=base", "url": "=lower case(endpoint)"}, nil), "is not replaced when url reads"},
		{rest(ct.Fields{"url": "=where", "where": "read too early"}, nil), "input where is not supported"},
		{rest(doubling, nil), ""},
		{rest(ct.Fields{"authentication.resource": "x", "body.a.b": "x"}, nil), "input authentication.resource is not supported"},
		{rest(ct.Fields{"headers": `={Authorization: "Bearer secrets.T"}`}, nil), "will not run, because headers has secrets.T without braces: write {{secrets.T}}"},
		{rest(ct.Fields{"url": "https://secrets.example/a", "body": "secrets.example.org"}, nil), ""},
		{rest(nil, ct.Fields{"resultExpression": "={at: response.headers.Location}"}), "will not find the header Location: write headers.`location`"},
		{rest(nil, ct.Fields{"resultExpression": `={id: get value(response.headers, "X-Id")}`}), "will not find the header X-Id"},
		{rest(nil, ct.Fields{"resultExpression": `={all: response.headers, "Host": response.body.headers.Host, at: response.headers.location}`}), ""},
		{webhook(ct.Fields{"correlationKeyExpression": `=request.headers["x-id"]`}), "will not find the header x-id"},
		{webhook(ct.Fields{"correlationKeyExpression": "=request.headers.`X-Id`"}), "will not find the header X-Id"},
		{webhook(ct.Fields{"inbound.auth.type": "BASIC", "inbound.auth.username": "a", "inbound.auth.password": "secrets.P"}), "will not run, because inbound.auth.password has secrets.P"},
		{webhook(ct.Fields{"inbound.auth.realm": "a"}), "property inbound.auth.realm is not supported"},
		{consumer(ct.Fields{
			"authenticationType": "credentials", "serializationType": "json", "groupId": "", "consumeUnmatchedEvents": "true", "correlationRequired": "notRequired",
			"messageTtl": "PT0S", "deduplicationModeManualFlag": "false", "deduplicationMode": "AUTO", "resultVariable": "", "resultExpression": "",
			"additionalProperties": `={"sasl.jaas.config": "Module required username=\"a\" password=\"{{secrets.P}}\";",
				"value.deserializer": "org.apache.kafka.common.serialization.StringDeserializer"}`,
		}), ""},
		{rest(nil, ct.Fields{"resultExpression": "={a: "}), "will not run, because resultExpression is not valid FEEL"},
		{rest(nil, ct.Fields{"retryBackoff": "soon"}), "will not run, because retryBackoff"},
		{webhook(ct.Fields{"inbound.auth.type": "NONE", "inbound.hmacScopes": `=["URL"]`, "deduplicationMode": "AUTO", "messageTtl": "P1D"}), ""},
		{webhook(ct.Fields{"inbound.auth.type": "JWT"}), "will not run, because inbound.auth.type"},
		{webhook(ct.Fields{"inbound.auth.type": "APIKEY", "inbound.auth.apiKey": "k"}), "will not run, because inbound.auth.apiKeyLocator is missing"},
		{webhook(ct.Fields{"inbound.shouldValidateHmac": "enabled", "inbound.hmacSecret": "s", "inbound.hmacHeader": "h", "inbound.hmacScopes": `=["URL"]`}), "will not run, because inbound.hmacScopes"},
		{webhook(ct.Fields{"correlationKeyExpression": ""}), "will not run, because correlationKeyExpression is missing"},
		{webhook(ct.Fields{"inbound.context": "=parcel"}), "will not run, because inbound.context reads the variable parcel"},
		{ct.Process("p", ct.Start("", hook), ct.Catch("m", ct.With(hook, ct.Fields{"inbound.method": "put"}))), "will not run, because start has the same webhook id"},
		{consumer(ct.Fields{"schemaStrategy.type": "noSchema", "additionalProperties": `={"sasl.mechanism": "SCRAM-SHA-256", acks: "all"}`}), ""},
		{consumer(ct.Fields{"schemaStrategy.type": "schemaRegistry"}), "will not run, because schemaStrategy.type"},
		{consumer(ct.Fields{"offsets": "=[1]"}), "will not run, because offsets"},
		{consumer(ct.Fields{"additionalProperties": `={"ssl.truststore.location": "/a.jks"}`}), "will not run, because the Kafka property ssl.truststore.location"},
		{ct.Process("p", plain, ct.Task(connector.Kafka, ct.With(topic, ct.Fields{"message.value": "=1", "additionalProperties": `={acks: "0"}`}), nil)), "will not run, because the Kafka property acks"},
	} {
		set, err := Connectors("m.bpmn", "p", c.xml)
		require.NoError(t, err)
		runs := set.Tasks["task"] == nil || set.Tasks["task"].Problem == nil
		for _, e := range set.Events {
			runs = runs && e.Problem == nil
		}
		require.Equal(t, !strings.HasPrefix(c.want, "will not run"), runs, "%s", c.xml)
		warnings := Warnings("m.bpmn", c.xml)
		if c.want == "" {
			require.Empty(t, warnings)
			continue
		}
		require.Len(t, warnings, 1, "%s", c.xml)
		require.Contains(t, warnings[0], c.want)
	}
}
