package view

import (
	"time"

	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/search"
)

// A view shares its goroutine with the shard's writes, so a search or a page of the feed is gathered in
// steps, and the writes go on between them. A step ends once it has cost costPerStep. It can run over by one
// unit of work that cannot be divided: loading one instance with its model, or trying the filter on one object. The
// limits of an instance bound the first, and maxMatchingCost bounds the second.
const (
	costPerStep     = time.Millisecond
	maxMatchingCost = 40 * time.Millisecond

	costOfTerm = 200 * time.Nanosecond
	costOfItem = 200 * time.Nanosecond
	costOfRow  = 4 * time.Microsecond
	costOfFold = 15 * time.Microsecond
	// costOfPageNumber is for taking one from a bitmap, and costOfScannedRow for one more row of a scan.
	costOfPageNumber = 5 * time.Nanosecond
	costOfScannedRow = 200 * time.Nanosecond
	// costOfRunsByte is for decoding and adding up a byte of statistics.
	costOfRunsByte = 10 * time.Nanosecond
	// costOfChange is for noting one step of the commit order.
	costOfChange = 50 * time.Nanosecond
	// costOfEvent is for decoding one.
	costOfEvent = time.Microsecond
	// costOfReplayedEvent is for folding one, and recording what it did.
	costOfReplayedEvent = 300 * time.Nanosecond
	// costOfEvaluationStep is for one step of FEEL.
	costOfEvaluationStep = 100 * time.Nanosecond
	// costOfLoadedByte is for bringing a byte into memory, and decoding it.
	costOfLoadedByte = 2 * time.Nanosecond
)

// A stepMeter counts the cost of one step of a read.
type stepMeter struct {
	search.Meter
	// Overdue, if set, reports that the step has in fact taken long enough, as it does when it waits for the disk.
	Overdue func() bool
	// parser is the shard whose parsing ends the step, once its ParseWork reaches parseUntil.
	parser     *shard.Shard
	parseUntil int
}

// Cost returns what the last step cost.
func (m *stepMeter) Cost() time.Duration { return m.Spent }

func (m *stepMeter) beginStep() {
	m.Spent = 0
	m.Limit = maxMatchingCost
}

// watchParsing ends the step once the shard has parsed a costly model. That is not part of the step's Cost, which
// does not depend on what is cached.
func (m *stepMeter) watchParsing(s *shard.Shard) {
	m.parser = s
	m.parseUntil = s.ParseWork() + shard.SliceParseWork
}

func (m *stepMeter) stepIsOver() bool {
	return m.Spent >= costPerStep || m.parser.ParseWork() >= m.parseUntil || m.Overdue != nil && m.Overdue()
}

// chargeLoad charges for loading bytes. That is not matching, so it does not count towards the limit.
func (m *stepMeter) chargeLoad(bytes int) {
	cost := costOfFold + costOfLoadedByte*time.Duration(bytes)
	m.Charge(cost)
	m.Limit += cost
}

// chargeReads runs f, and charges for the rows that it reads.
func (m *stepMeter) chargeReads(s *shard.Shard, f func()) {
	before := s.LoadedBytes()
	f()
	m.chargeLoad(s.LoadedBytes() - before)
}
