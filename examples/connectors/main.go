// Command connectors runs shipments from a Kafka topic through a carrier's HTTP API and its webhook, and into another
// topic. Run it with `make demo-connectors`.
//
// The whole application is shipping.bpmn. This program only plays the world around it: it starts a Kafka broker, a
// carrier and `millrace dev --connect`, writes the orders and reads the deliveries.
package main

import (
	"context"
	"crypto/rand"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/tools/localkafka"
)

//go:embed shipping.bpmn
var model []byte

var (
	binary    = flag.String("millrace", "bin/millrace", "the program")
	jars      = flag.String("kafka", ".clients/kafka", "the folder with Kafka's jars")
	shipments = flag.Int("shipments", 5, "how many orders to write")
	stay      = flag.Bool("stay", false, "keep everything running until Ctrl-C, for a look at the console")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "millrace-connectors-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	at, err := freeAddresses("kafka", "controller", "http", "grpc", "webhooks", "status")
	if err != nil {
		return err
	}
	within, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()

	fmt.Println("Starting a Kafka broker at", at["kafka"])
	broker := &localkafka.Broker{Jars: *jars, Dir: dir, Address: at["kafka"], Controller: at["controller"]}
	defer broker.Kill()
	if err := broker.Start(within); err != nil {
		return err
	}
	kafka, err := kgo.NewClient(kgo.SeedBrokers(broker.Address), kgo.ConsumeTopics("deliveries"))
	if err != nil {
		return err
	}
	defer kafka.Close()
	if _, err := kadm.NewClient(kafka).CreateTopics(within, 3, 1, nil, "orders", "deliveries"); err != nil {
		return err
	}

	firm := carrier{token: rand.Text(), signingKey: rand.Text(), callback: "http://" + at["webhooks"] + "/inbound/carrier"}
	api := httptest.NewServer(firm.handler())
	defer api.Close()

	millrace := exec.Command(*binary, "dev", "--listen", at["http"], "--grpc-listen", at["grpc"],
		"--connect", "--webhook-listen", at["webhooks"], "--status-listen", at["status"], "--allow-host", broker.Address+","+api.Listener.Addr().String())
	millrace.Env = append(os.Environ(),
		"SECRET_KAFKA="+broker.Address, "SECRET_CARRIER="+api.URL, "SECRET_CARRIER_TOKEN="+firm.token, "SECRET_CARRIER_HMAC="+firm.signingKey)
	millrace.Stdout = os.Stdout
	millrace.Stderr = os.Stderr
	if err := millrace.Start(); err != nil {
		return err
	}
	defer func() {
		// An interrupt lets it remove its temporary folder, but Windows cannot send one.
		if millrace.Process.Signal(os.Interrupt) != nil {
			_ = millrace.Process.Kill()
		}
		_ = millrace.Wait()
	}()

	if err := errors.Join(deploy(within, at["grpc"]), ship(within, kafka)); err != nil {
		return err
	}
	if *stay {
		<-ctx.Done()
	}
	return nil
}

func deploy(ctx context.Context, address string) error {
	c, err := client.Dial([]string{address})
	if err != nil {
		return err
	}
	defer c.Close()
	_, err = c.Deploy(ctx, client.DeployRequest{Resources: []client.Resource{{Name: "shipping.bpmn", Content: model}}})
	return err
}

// ship writes the orders, and waits until each has its delivery.
func ship(ctx context.Context, kafka *kgo.Client) error {
	for i := range *shipments {
		order := &kgo.Record{Topic: "orders", Key: fmt.Appendf(nil, "KP-%d", i+1), Value: []byte(`{"port":"Rotterdam"}`)}
		if err := kafka.ProduceSync(ctx, order).FirstErr(); err != nil {
			return err
		}
		fmt.Printf("The topic orders has %s: %s\n", order.Key, order.Value)
	}
	for delivered := map[string]bool{}; len(delivered) < *shipments; {
		fetches := kafka.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return err
		}
		for record := range fetches.RecordsAll() {
			delivered[string(record.Key)] = true
			fmt.Printf("The topic deliveries has %s: %s\n", record.Key, record.Value)
		}
	}
	fmt.Printf("All %d shipments are delivered, and no worker was written.\n", *shipments)
	return nil
}

func freeAddresses(names ...string) (map[string]string, error) {
	addresses := map[string]string{}
	for _, name := range names {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses[name] = listener.Addr().String()
	}
	return addresses, nil
}
