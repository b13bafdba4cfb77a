package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/millrace-io/millrace/internal/platform/machine"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/security/login"
)

const (
	// stopGrace is how long a node has to shut down before it is killed.
	stopGrace     = 30 * time.Second
	readyInterval = 50 * time.Millisecond
	logTailBytes  = 2000
)

// A Node is one member of a cluster, across all its restarts. Its methods may
// be called concurrently; its fields may change only while it is not running.
type Node struct {
	// Index counts from zero, and has nothing to do with the id that the cluster
	// gives the node.
	Index int
	// Name is the node's --machine: node-1, node-2, ….
	Name string
	Addresses
	// Advertise is the peer address that the others dial; by default, Peer.
	Advertise string
	// Removing DataDir wipes the node; removing MarkDir imitates a reboot.
	DataDir, MarkDir, LogFile string
	Binary                    string
	Flags, Env                []string

	login      login.Login
	cpus       []int
	membership []string

	mu sync.Mutex
	// process is nil while the node is not running. exited is closed after it
	// has become so, and lastExit says why.
	process  *os.Process
	exited   chan struct{}
	lastExit string
	// spent is what the node's ended processes used.
	spent Usage
}

// Usage is what a node has taken from the machine.
type Usage struct {
	// CPU and PeakRSS cover every process that the node has had.
	CPU          time.Duration
	RSS, PeakRSS int64 // In bytes.
	// Written is the bytes that its present process has sent to the disk.
	Written int64
	// Read and ReadCalls are what that process has read from files and sockets, and DiskRead what the disk had to give for it.
	Read, ReadCalls, DiskRead int64
}

func nodeName(index int) string { return fmt.Sprintf("node-%d", index+1) }

func logFile(dir string, index int) string { return filepath.Join(dir, nodeName(index)+".log") }

// These stand for --memory, --cores and --state-dir. Unlike flags, they are ignored by a build that does not know them.
const memoryVariable, coresVariable, stateVariable = "MILLRACE_MEMORY", "MILLRACE_CORES", "MILLRACE_STATE_DIR"

// mostSharedCores bounds the cores of a node that is not pinned. Such a cluster is for trying things out
// and for tests, and seldom has the machine to itself.
const mostSharedCores = 4

func newNode(cfg Config, index int, addresses Addresses, dir, marks string) *Node {
	name := nodeName(index)
	n := &Node{
		Index: index, Name: name, Addresses: addresses, Advertise: addresses.Peer,
		DataDir: filepath.Join(dir, name), MarkDir: filepath.Join(marks, name), LogFile: logFile(dir, index),
		Flags: slices.Clone(cfg.Flags), Env: slices.Clone(cfg.Env), Binary: cfg.Binary,
	}
	own := machine.Own()
	nodes := cfg.Nodes + cfg.Spares
	cores := cfg.CoresPerNode
	if len(cfg.CPUs) > 0 {
		cores = max(1, cores)
		for i := range cores {
			n.cpus = append(n.cpus, cfg.CPUs[(index*cores+i)%len(cfg.CPUs)])
		}
	} else if cores == 0 {
		cores = min(max(1, own.Cores/nodes), mostSharedCores)
	}
	n.setDefault(stateVariable, filepath.Join(dir, "state"))
	n.setDefault(coresVariable, strconv.Itoa(cores))
	n.setDefault(memoryVariable, cmp.Or(cfg.Memory, memory.Default(memory.Bytes(own.Memory/int64(nodes)), cores)).String())
	return n
}

// setDefault sets a variable for the node. A flag or a variable of the caller's still decides.
func (n *Node) setDefault(variable, value string) {
	if os.Getenv(variable) == "" {
		n.Env = slices.Insert(n.Env, 0, variable+"="+value)
	}
}

// Start launches the node, unless it is running.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		return nil
	}
	if err := os.MkdirAll(n.MarkDir, 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(n.LogFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()

	cmd := exec.Command(n.Binary, slices.Concat([]string{
		"node", "--data", n.DataDir, "--mark-dir", n.MarkDir, "--machine", n.Name,
		"--listen", n.HTTP, "--grpc-listen", n.GRPC, "--peer-listen", n.Peer, "--advertise", n.Advertise,
	}, n.membership, n.Flags)...)
	cmd.Env = append(os.Environ(), n.Env...)
	cmd.Stdout = log
	cmd.Stderr = log
	if err := spawn(cmd, n.cpus, func() { n.recordExit(cmd.ProcessState) }); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process = cmd.Process
	n.exited = make(chan struct{})
	return nil
}

func (n *Node) recordExit(state *os.ProcessState) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.spent.CPU += state.UserTime() + state.SystemTime()
	n.process = nil
	n.lastExit = state.String()
	close(n.exited)
}

// signal returns a channel that is closed once the signalled process is gone.
func (n *Node) signal(sig syscall.Signal) <-chan struct{} {
	n.Usage() // The peak of memory can only be read from a living process.
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		gone := make(chan struct{})
		close(gone)
		return gone
	}
	_ = n.process.Signal(sig) // It fails only for a process that has just ended.
	return n.exited
}

// Kill ends the node as a crash would, and waits until it is gone.
func (n *Node) Kill() { <-n.signal(syscall.SIGKILL) }

// Stop asks the node to shut down, even if it is paused, and waits. One that
// takes too long is killed, which is reported as an error.
func (n *Node) Stop() error {
	exited := n.signal(syscall.SIGTERM)
	n.Resume()
	select {
	case <-exited:
		return nil
	case <-time.After(stopGrace):
		n.Kill()
		return fmt.Errorf("%s was killed after ignoring SIGTERM for %s: see %s", n.Name, stopGrace, n.LogFile)
	}
}

// Pause freezes the node, leaving its connections open.
func (n *Node) Pause() { n.signal(pauseSignal) }

// Resume undoes Pause.
func (n *Node) Resume() { n.signal(resumeSignal) }

// PID is zero while the node is not running.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Pid
}

// Exited returns a channel that is closed when the node's latest process ends.
func (n *Node) Exited() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.exited
}

// ExitError describes how the node last ended, with the end of its log.
func (n *Node) ExitError() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	log, err := os.ReadFile(n.LogFile)
	if err != nil {
		return fmt.Errorf("%s ended (%s): %w", n.Name, n.lastExit, err)
	}
	tail := bytes.TrimSpace(log[max(0, len(log)-logTailBytes):])
	return fmt.Errorf("%s ended (%s); %s ends:\n%s", n.Name, n.lastExit, n.LogFile, tail)
}

// Usage reads the node's use of CPU, memory and disk.
func (n *Node) Usage() Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	var live Usage
	if n.process != nil {
		live = processUsage(n.process.Pid)
	}
	n.spent.PeakRSS = max(n.spent.PeakRSS, live.PeakRSS)
	live.CPU += n.spent.CPU
	live.PeakRSS = n.spent.PeakRSS
	return live
}

// WaitReady returns once /readyz answers 200, or with an error if the node exits.
func (n *Node) WaitReady(ctx context.Context) error {
	exited := n.Exited()
	for {
		err := n.ready()
		if err == nil {
			return nil
		}
		select {
		case <-exited:
			return n.ExitError()
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w), see %s: %w", n.Name, err, n.LogFile, ctx.Err())
		case <-time.After(readyInterval):
		}
	}
}

// orderFounding does what millrace init does, until ctx ends.
func (n *Node) orderFounding(ctx context.Context) {
	web := &http.Client{Timeout: 2 * time.Second, Transport: n.login.Transport(&http.Transport{DisableKeepAlives: true})}
	for ; ctx.Err() == nil; time.Sleep(readyInterval) {
		if resp, err := web.Post(n.login.URL(n.HTTP)+"/api/v1/cluster/founding", "application/json", nil); err == nil {
			_ = resp.Body.Close() // Readiness shows whether it has worked.
		}
	}
}

// get bypasses any proxy that the environment names.
func (n *Node) get(path string) (*http.Response, error) {
	web := &http.Client{Timeout: 2 * time.Second, Transport: n.login.Transport(&http.Transport{DisableKeepAlives: true})}
	return web.Get(n.login.URL(n.HTTP) + path)
}

func (n *Node) ready() error {
	resp, err := n.get("/readyz")
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(body))
	}
	return err
}

// Spawn starts another program as a node is started: on cpus, if any are given, and so that it dies with this
// process. It calls exited once the program has ended.
func Spawn(cmd *exec.Cmd, cpus []int, exited func()) error { return spawn(cmd, cpus, exited) }
