// Command go is a worker for the shipment process. It uses Millrace's own client.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"os/signal"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/client"
)

func main() {
	c, err := client.Dial(strings.Split(cmp.Or(os.Getenv("MILLRACE_GRPC_ADDRESS"), "127.0.0.1:26500"), ","))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	workers, ctx := errgroup.WithContext(ctx)
	options := client.WorkOptions{Name: "kestrel-go", Lease: 10 * time.Second}
	workers.Go(func() error { return c.Work(ctx, "book-carrier", bookCarrier, options) })
	workers.Go(func() error { return c.Work(ctx, "reroute", reroute, options) })
	if err := workers.Wait(); err != nil {
		log.Fatal(err)
	}
}

// bookCarrier is idempotent, because a job may be handed out twice: the reference depends only on the shipment.
func bookCarrier(_ context.Context, job client.Job) (any, error) {
	var shipment struct{ TrackingNumber string }
	if err := json.Unmarshal(job.Variables, &shipment); err != nil || shipment.TrackingNumber == "" {
		return nil, errors.New("the shipment has no trackingNumber: set that variable to a string")
	}
	return map[string]string{"customsRef": "CUSTOMS-" + shipment.TrackingNumber}, nil
}

func reroute(context.Context, client.Job) (any, error) {
	return map[string]string{"port": "Antwerp"}, nil
}
