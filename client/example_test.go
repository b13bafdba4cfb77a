package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/millrace-io/millrace/client"
)

func Example() {
	address, stop := sampleNode() // Such as "127.0.0.1:26500".
	defer stop()
	c, err := client.Dial([]string{address})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()

	started, err := c.Start(ctx, client.StartRequest{
		ProcessID: "shipment",
		Variables: map[string]any{"port": "Oslo"},
		RequestID: "order-17", // Running this program again starts no second instance.
	})
	if err != nil {
		log.Fatalf("the start is %s: %v", client.OutcomeOf(err), err)
	}
	instance, err := c.Instance(ctx, started.InstanceKey)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s %s\n", instance.State, instance.Variables)
	// Output: ACTIVE {"port":"Oslo"}
}

func ExampleClient_Work() {
	c, err := client.Dial([]string{"127.0.0.1:26500"})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	err = c.Work(context.Background(), "book-carrier", func(ctx context.Context, job client.Job) (any, error) {
		return map[string]any{"booking": fmt.Sprint("B-", job.Key)}, nil
	}, client.WorkOptions{Concurrency: 64})
	if err != nil {
		log.Print(err)
	}
}
