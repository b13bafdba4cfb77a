"""The handler of a Go worker returns a BPMNError for the job of an execution listener, which cannot throw one. As with other
results that can never be accepted, the job must fail and end in an incident. CONTROL=1 returns a plain error. Needs MILLRACE_SRC."""
from lib import *

open(f"{DIR}/worker.go", "w").write('''package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/millrace-io/millrace/client"
)

func main() {
	c, err := client.Dial(os.Args[1:])
	if err != nil {
		panic(err)
	}
	panic(c.Work(context.Background(), "check", func(_ context.Context, job client.Job) (any, error) {
		fmt.Println("handled with retries", job.Retries)
		if os.Getenv("CONTROL") == "1" {
			return nil, errors.New("no address")
		}
		return nil, &client.BPMNError{Code: "NO_ADDRESS"}
	}, client.WorkOptions{Lease: time.Second}))
}
''')
subprocess.run(["go", "build", "-o", f"{DIR}/worker", f"{DIR}/worker.go"], cwd=SRC, check=True)
c = Cluster(nodes=1)
listener = extensions('<zeebe:executionListeners><zeebe:executionListener eventType="start" type="check" retries="3"/></zeebe:executionListeners>')
c.deploy(model(process("p", chain(start(), element("task", "t", listener), end()))))
key = c.start("p")
worker = spawn("worker", [f"{DIR}/worker", f"127.0.0.1:{c.grpc(0)}"])
incident = until(lambda: any(e["type"] == "INCIDENT_RAISED" for e in c.journal(key)), 12)
runs = worker.log().count("handled with")
assert runs, worker.log()
verdict(not incident, f"a job with 3 retries was handled {runs} times, and has {'an' if incident else 'no'} incident")
