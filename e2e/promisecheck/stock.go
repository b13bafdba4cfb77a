//go:build linux

package main

import (
	"cmp"
	_ "embed"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"
)

//go:embed stock.py
var pythonDriver string

//go:embed stock.js
var nodeDriver string

// A stockClient is pyzeebe, or Camunda's client for Node.js, in a process of its own. It carries some attempts of the steady load over gRPC,
// so one request id can be tried over both protocols, and the usual rules judge them together.
type stockClient struct {
	mu      sync.Mutex
	sending sync.Mutex // guards input, which can block
	input   *json.Encoder
	serial  int
	waiting map[int]chan stockReply
	codes   map[string]int
}

type stockReply struct {
	Serial           int
	Code, Detail     string
	FromNode, Reused bool
	Key              uint64
	Jobs             []object
}

func (c *cluster) startStock() *stockClient {
	args := []string{*python, "-c", pythonDriver}
	if *nodeSDK != "" {
		args = []string{"node", "-e", nodeDriver}
	}
	for _, n := range c.nodes {
		args = append(args, c.addr(n.i, 1))
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir = *nodeSDK
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	input, err := cmd.StdinPipe()
	must(err)
	output, err := cmd.StdoutPipe()
	must(err)
	must(cmd.Start())
	s := &stockClient{input: json.NewEncoder(input), waiting: map[int]chan stockReply{}, codes: map[string]int{}}
	go func() {
		for replies := json.NewDecoder(output); ; {
			var reply stockReply
			if err := replies.Decode(&reply); err != nil {
				must(fmt.Errorf("the stock client has stopped: %w", err))
			}
			s.mu.Lock()
			s.waiting[reply.Serial] <- reply
			delete(s.waiting, reply.Serial)
			s.mu.Unlock()
		}
	}()
	return s
}

// carries draws whether the stock client makes this attempt. It knows no business ids and no messages to an instance's key.
// The client for Node.js cannot give a cancellation an id.
func (s *stockClient) carries(r *Request) bool {
	if *nodeSDK != "" && r.Kind == "cancel" {
		return false
	}
	return s != nil && r.Kind != "direct" && !strings.Contains(r.body, `"businessId"`) && chance(0.7)
}

// call makes one attempt, and gives its answer in the form of the REST API.
func (s *stockClient) call(node int, r *Request, body string, limit time.Duration) (int, []byte, http.Header) {
	answered := make(chan stockReply, 1)
	s.mu.Lock()
	s.serial++
	serial := s.serial
	s.waiting[serial] = answered
	s.mu.Unlock()
	s.sending.Lock()
	must(s.input.Encode(object{"serial": serial, "node": node, "kind": r.Kind, "id": r.ID, "header": r.Kind == "cancel" || chance(0.5),
		"target": cmp.Or(r.Job, r.Instance), "body": json.RawMessage(body), "seconds": limit.Seconds()}))
	s.sending.Unlock()
	reply := <-answered
	status, known := map[string]int{"OK": 200, "NOT_FOUND": 404, "ALREADY_EXISTS": 409, "FAILED_PRECONDITION": 409, "INVALID_ARGUMENT": 400,
		"UNAVAILABLE": 503, "RESOURCE_EXHAUSTED": 503, "ABORTED": 504}[reply.Code]
	switch {
	case !reply.FromNode && (reply.Code == "UNAVAILABLE" || reply.Code == "DEADLINE_EXCEEDED" || reply.Code == "CANCELLED"):
		status, reply.Code = noReply, "no reply"
		time.Sleep(20 * time.Millisecond) // a channel that is down fails at once
	case reply.Code == "ABORTED" && limit < callTimeout && strings.Contains(reply.Detail, "time is up"): // the client's own haste
		status, reply.Code = noReply, "ABORTED at a short deadline"
	case reply.Reused:
		status = 422
	case !known:
		status = 500
	}
	s.mu.Lock()
	s.codes[r.Kind+" "+reply.Code]++
	s.mu.Unlock()
	answer := object{"processInstanceKey": fmt.Sprint(reply.Key), "title": reply.Code, "detail": "over gRPC: " + reply.Detail, "jobs": reply.Jobs}
	return status, []byte(text(answer)), http.Header{"Retry-After": {"gRPC has none"}}
}

func (s *stockClient) report() {
	if s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		say("the stock client's answers: %v", s.codes)
	}
}
