package connector

import (
	"fmt"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// connectionFields are those that the producer and the consumer share.
var connectionFields = slices.Concat(members("authentication", "username", "password"), members("topic", "bootstrapServers", "topicName"), []string{"additionalProperties.*"})

// clientProperties are the properties of Kafka's Java client that have their meaning here.
var clientProperties = []string{
	"auto.offset.reset", "bootstrap.servers", "client.id", "client.rack", "compression.type", "delivery.timeout.ms", "group.id",
	"heartbeat.interval.ms", "isolation.level", "linger.ms", "max.request.size", "sasl.jaas.config", "sasl.mechanism", "security.protocol",
	"session.timeout.ms", "ssl.keystore.certificate.chain", "ssl.keystore.key", "ssl.truststore.certificates",
}

const textCodec = "org.apache.kafka.common.serialization.String"

// fixedProperties may be given, but only with the value that always holds.
var fixedProperties = map[string]string{
	"acks": "all", "client.dns.lookup": "use_all_dns_ips", "enable.auto.commit": "false", "enable.idempotence": "true",
	"ssl.endpoint.identification.algorithm": "https", "ssl.keystore.type": "PEM", "ssl.truststore.type": "PEM",
	"key.serializer": textCodec + "Serializer", "value.serializer": textCodec + "Serializer",
	"key.deserializer": textCodec + "Deserializer", "value.deserializer": textCodec + "Deserializer",
}

// CheckClientProperty fails for a property of a Kafka client that is not supported. An empty value is not judged.
func CheckClientProperty(name, value string) error {
	switch fixed := fixedProperties[name]; {
	case fixed != "" && value != "" && !strings.EqualFold(value, fixed):
		return fmt.Errorf("the Kafka property %s is always %s: remove it", name, fixed)
	case fixed != "" || slices.Contains(clientProperties, name):
		return nil
	case strings.HasPrefix(name, "ssl."):
		return fmt.Errorf("the Kafka property %.100s is not supported: give PEM text in ssl.truststore.certificates, ssl.keystore.certificate.chain and ssl.keystore.key", name)
	}
	return fmt.Errorf("the Kafka property %.100s is not supported: remove it", name)
}

// checkClientProperties checks as much as the model spells out.
func (r *reader) checkClientProperties(properties Setting) {
	for i, name := range properties.Outline.Names {
		value := properties.Outline.Parts[i]
		if err := CheckClientProperty(name, value.Text); err != nil {
			r.refuse("%v", err)
		}
		isPlain := value.Form == feel.Written && !SecretMark.MatchString(value.Text)
		if name == "sasl.mechanism" && isPlain && !slices.Contains([]string{"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"}, strings.ToUpper(value.Text)) {
			r.refuse("the SASL mechanism %.40q is not supported: use PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512", value.Text)
		}
	}
}

func (r *reader) refuseSchemas() {
	const remedy = "choose no schema, and send JSON or text"
	r.only("schemaStrategy.type", remedy, "noSchema")
	r.only("serializationType", remedy, "json")
	if r.take("avro.schema") != "" {
		r.refuse("avro.schema is not supported: %s", remedy)
	}
	r.settings([]string{"schemaStrategy.*", "serializationType"})
}
