// Package broker configures a Kafka client from the properties of Kafka's Java client, which is how templates and
// operators spell them.
package broker

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/millrace-io/millrace/internal/connect/guard"
	"github.com/millrace-io/millrace/internal/model/connector"
)

const dialTimeout = 10 * time.Second

// Settings are the fields that Kafka's producer and consumer templates share.
type Settings struct {
	Authentication       struct{ Username, Password guard.Word }
	Topic                struct{ BootstrapServers, TopicName guard.Word }
	AdditionalProperties map[string]guard.Word
}

// Property returns an additional property, or else the value that a field or a default gives it.
func (s Settings) Property(name string, otherwise guard.Word) string {
	return string(cmp.Or(s.AdditionalProperties[name], otherwise))
}

// Servers returns the bootstrap servers, sorted and each with its port.
func (s Settings) Servers() (servers []string) {
	for server := range strings.SplitSeq(s.Property("bootstrap.servers", s.Topic.BootstrapServers), ",") {
		server = strings.TrimSpace(server)
		if _, rest, hasProtocol := strings.Cut(server, "://"); hasProtocol {
			server = rest
		}
		if _, _, err := net.SplitHostPort(server); err != nil && server != "" {
			server = net.JoinHostPort(server, "9092")
		}
		if server != "" {
			servers = append(servers, server)
		}
	}
	slices.Sort(servers)
	return servers
}

// Connection is the same for settings that need the same client. It contains their secrets.
func (s Settings) Connection() string {
	return fmt.Sprintf("%q %q %q", s.Servers(), s.Authentication, s.AdditionalProperties)
}

// Options returns those of a client that connects only to what allow lets it, be that a bootstrap server or a broker that one names.
func (s Settings) Options(allow func(address string) error) ([]kgo.Opt, error) {
	servers := s.Servers()
	if len(servers) == 0 {
		return nil, errors.New("there are no bootstrap servers: give HOST:PORT")
	}
	for _, server := range servers {
		if err := allow(server); err != nil {
			return nil, err
		}
	}
	options, err := s.tuning()
	if err != nil {
		return nil, err
	}
	encryption, mechanisms, err := s.security()
	if err != nil {
		return nil, err
	}
	plainDialer := &net.Dialer{Timeout: dialTimeout}
	dial := plainDialer.DialContext
	if encryption != nil {
		dial = (&tls.Dialer{NetDialer: plainDialer, Config: encryption}).DialContext
	}
	return append(options, kgo.SeedBrokers(servers...), kgo.SASL(mechanisms...), kgo.Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		if err := allow(address); err != nil {
			return nil, err
		}
		return dial(ctx, network, address)
	})), nil
}

var codecs = map[string]kgo.CompressionCodec{
	"none": kgo.NoCompression(), "gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(), "lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression(),
}

func (s Settings) tuning() ([]kgo.Opt, error) {
	var problems []error
	for _, name := range slices.Sorted(maps.Keys(s.AdditionalProperties)) {
		problems = append(problems, connector.CheckClientProperty(name, s.Property(name, "")))
	}
	number := func(name string, otherwise guard.Word) int32 {
		n, err := strconv.ParseUint(s.Property(name, otherwise), 10, 31)
		if err != nil {
			problems = append(problems, fmt.Errorf("the Kafka property %s is not a whole number: write it like %s", name, otherwise))
		}
		return int32(n)
	}
	duration := func(name string, otherwise guard.Word) time.Duration {
		return time.Duration(number(name, otherwise)) * time.Millisecond
	}
	codec, known := codecs[s.Property("compression.type", "snappy")]
	if !known {
		problems = append(problems, errors.New("the Kafka property compression.type is unknown: use none, gzip, snappy, lz4 or zstd"))
	}
	isolation := kgo.ReadCommitted()
	if s.Property("isolation.level", "") == "read_uncommitted" {
		isolation = kgo.ReadUncommitted()
	}
	options := []kgo.Opt{
		kgo.ClientID(s.Property("client.id", "millrace")), kgo.Rack(s.Property("client.rack", "")), kgo.DisableClientMetrics(),
		kgo.MetadataMinAge(time.Second), kgo.FetchIsolationLevel(isolation), kgo.ProducerBatchCompression(codec),
		// The partitions of a consumer that has crashed wait this long.
		kgo.SessionTimeout(duration("session.timeout.ms", "10000")), kgo.HeartbeatInterval(duration("heartbeat.interval.ms", "1000")),
		kgo.RecordDeliveryTimeout(duration("delivery.timeout.ms", "45000")), kgo.ProducerLinger(duration("linger.ms", "0")),
		kgo.ProducerBatchMaxBytes(number("max.request.size", "1048576")),
	}
	return options, errors.Join(problems...)
}

// security follows the templates: a user and a password mean SASL PLAIN over TLS, unless properties say otherwise.
func (s Settings) security() (encryption *tls.Config, mechanisms []sasl.Mechanism, err error) {
	jaas := s.Property("sasl.jaas.config", "")
	user := cmp.Or(jaasOption(jaas, "username"), string(s.Authentication.Username))
	password := cmp.Or(jaasOption(jaas, "password"), string(s.Authentication.Password))
	var usual guard.Word = "PLAINTEXT"
	if user != "" {
		usual = "SASL_SSL"
	}
	transport, logsIn := strings.CutPrefix(strings.ToUpper(s.Property("security.protocol", usual)), "SASL_")
	switch transport {
	case "PLAINTEXT":
	case "SSL":
		encryption, err = s.encryption()
	default:
		err = errors.New("the Kafka property security.protocol is unknown: use PLAINTEXT, SSL, SASL_PLAINTEXT or SASL_SSL")
	}
	if err != nil || !logsIn {
		return encryption, nil, err
	}
	if user == "" || password == "" {
		return nil, nil, errors.New("SASL needs a user name and a password: give both")
	}
	mechanism := map[string]sasl.Mechanism{
		"PLAIN":         plain.Auth{User: user, Pass: password}.AsMechanism(),
		"SCRAM-SHA-256": scram.Auth{User: user, Pass: password}.AsSha256Mechanism(),
		"SCRAM-SHA-512": scram.Auth{User: user, Pass: password}.AsSha512Mechanism(),
	}[strings.ToUpper(s.Property("sasl.mechanism", "PLAIN"))]
	if mechanism == nil {
		return nil, nil, errors.New("the Kafka property sasl.mechanism is not supported: use PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512")
	}
	return encryption, []sasl.Mechanism{mechanism}, nil
}

var jaasOptions = regexp.MustCompile(`(\w+)\s*=\s*(?:"([^"]*)"|'([^']*)')`)

func jaasOption(config, name string) string {
	for _, option := range jaasOptions.FindAllStringSubmatch(config, -1) {
		if option[1] == name {
			return option[2] + option[3]
		}
	}
	return ""
}

func (s Settings) encryption() (*tls.Config, error) {
	config := new(tls.Config)
	if authorities := s.Property("ssl.truststore.certificates", ""); authorities != "" {
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM([]byte(authorities)) {
			return nil, errors.New("the Kafka property ssl.truststore.certificates has no certificate: give PEM text")
		}
	}
	if chain := s.Property("ssl.keystore.certificate.chain", ""); chain != "" {
		pair, err := tls.X509KeyPair([]byte(chain), []byte(s.Property("ssl.keystore.key", "")))
		if err != nil {
			return nil, fmt.Errorf("the Kafka properties ssl.keystore.certificate.chain and ssl.keystore.key: %w", err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}
