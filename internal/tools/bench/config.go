package bench

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/millrace-io/millrace/internal/security/login"
)

// The protocols over which the measured requests can travel.
const (
	Stream = "stream"
	REST   = "rest"
	Zeebe  = "zeebe"
)

// Config is what the flags of the bench command say.
type Config struct {
	// Addresses are the HTTP addresses of a running cluster. Without any, the
	// benchmark starts Nodes of its own, in Dir or else a temporary folder.
	Addresses []string
	Nodes     int
	Dir       string
	// Binary is the build that those nodes run; by default, this one.
	Binary string
	// Login is for a running cluster. Secure gives its own nodes TLS and tokens.
	Login  login.Flags
	Secure bool
	// CPUs are the cores that the generator and its own nodes may use; by
	// default, all. Unpinned lets them share those cores.
	CPUs     []int
	Unpinned bool
	// NodeCores is how many cores each of its own nodes is pinned to. Zero is one.
	NodeCores int
	// ServerCores counts the cores of a running cluster, which it cannot be asked.
	ServerCores int
	Protocol    string
	// Connections is how many the generator has to each node. Zero is one for every four of its cores.
	Connections int
	// WorkTime is how long a worker takes for a job of a measured instance.
	WorkTime time.Duration
	// NoSteering has it choose among its connections at random, and not as the Go client does. The other protocols always do so.
	NoSteering bool
	// ClockSkew is how far the nodes' clocks may be ahead of the generator's.
	ClockSkew time.Duration

	// Rate is offered by all generators together. Zero searches for the score.
	Rate     float64
	Duration time.Duration
	// Guess is a rate near the score's, for a search to begin from.
	Guess float64
	// Capacity leaves the limits on latency out, so that a search finds the capacity instead of the score.
	Capacity bool
	// Residents is for each node.
	Residents int
	// Population names residents that outlive the run. [Load] starts them, and a scenario then finds them there.
	Population string
	Seed       uint64
	// Timers is the size of a storm, and Subscribers that of a signal.
	Timers, Subscribers int
	// Payload is the size of a chain's variables in bytes, and zero in other scenarios.
	Payload int
	// Wait is that of a season's shipments and residents, and zero in other scenarios.
	Wait time.Duration
	// Faults names those that follow each other, and is empty in other scenarios.
	Faults []string
	// Night is nil unless a night is loaded or run.
	Night *NightConfig

	// This is generator number Generator, from zero, of Generators.
	Generator, Generators int
	// Meet is where the first of them listens for the others.
	Meet string
	// StartAt is when the clock starts; by default, once loading is done.
	StartAt time.Time

	Progress io.Writer
}

func (c Config) validate() error {
	several := c.Generators > 1
	switch {
	case c.Protocol != Stream && c.Protocol != REST && c.Protocol != Zeebe:
		return fmt.Errorf("--protocol is %s, %s or %s, not %q", Stream, REST, Zeebe, c.Protocol)
	case c.Wait < 0 || c.Wait%time.Second != 0 || c.Wait > stallTimeout/2:
		return fmt.Errorf("--wait is whole seconds, up to %s", stallTimeout/2)
	case c.NodeCores < 0:
		return errors.New("--node-cores cannot be negative")
	case c.WorkTime < 0 || c.WorkTime > mostWorkTime:
		return fmt.Errorf("--work-time is from 0 to %s", mostWorkTime)
	case c.Rate < 0 || c.Guess < 0 || c.Residents < 0 || c.Timers < 0 || c.Subscribers < 0:
		return errors.New("--rate, --guess, --residents, --timers and --subscribers cannot be negative")
	case c.Generator < 0 || c.Generator >= c.Generators:
		return errors.New("--generator is i/n with i from 1 to n, such as 2/4")
	case several && (len(c.Addresses) == 0 || c.Meet == "" && c.StartAt.IsZero()):
		return errors.New("several generators need --address, and the same --meet or --start-at")
	case several && (c.Population != "" || c.Night != nil) && c.Meet == "":
		return errors.New("several generators of a night, or with a --population, need the same --meet")
	case c.Night != nil && (c.Night.At.Nanosecond() != 0 || c.Night.Every%time.Second != 0):
		return errors.New("--at and --every must be whole seconds")
	case c.Night != nil && (c.Duration <= 0 || c.Night.CustomsRate < 0 || max(c.Timers, c.Subscribers) > nightNumbers):
		return fmt.Errorf("--duration and --customs-rate must be positive, and --timers and --subscribers at most %d", nightNumbers)
	case c.Night != nil && c.Night.Nights > 1 && c.Night.Every < c.Duration:
		return errors.New("the nights would overlap: raise --every")
	case c.Rate == 0 && !c.StartAt.IsZero():
		return errors.New("a search cannot begin at a set time: give --rate, or leave --start-at out")
	}
	return nil
}

// share is this generator's part of total.
func (c Config) share(total int) int {
	return (total + c.Generators - 1 - c.Generator) / c.Generators
}
