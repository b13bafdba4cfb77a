package instances

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/early"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/storage/segment"
)

// A Check finds out whether this build can read a shard's instances: that each model parses, and that
// each journal folds. It is given the rows in order, and needs no store. The zero value is ready for use.
type Check struct {
	// head is that of the model whose source comes next.
	head      *record.Model
	processes map[uint64]*bpmn.Process
	// long has the instances whose chunks have yet to come, and steps has those of the first of them so far.
	long  []longJournal
	steps []byte
}

type longJournal struct {
	instance, chunked uint64
	tail              []byte
}

// Add takes the next row, of which it keeps no part.
func (c *Check) Add(key, value []byte) error {
	const kindAt = 1 + 8
	switch table := key[0]; {

	case table == rows.TableModel && (early.IsWholeModel(key) || key[len(key)-1] == modelHead):
		c.head = new(record.Model)
		if err := c.head.UnmarshalVT(value); err != nil || !early.IsWholeModel(key) {
			return err
		}
		return c.addModel(c.head.Xml)
	case table == rows.TableModel && key[len(key)-1] == modelSource:
		return c.addModel(bytes.Clone(value))
	case table == rows.TableInstance && len(key) == kindAt:
		return c.addInstance(keys.FromAge(key[1:]), value)
	case table == rows.TableSegment:
		return c.addSegment(value)
	case table == rows.TableAux && len(key) == kindAt+1+8 && key[kindAt] == rows.AuxChunk && len(value) > 8:
		return c.addChunk(keys.FromAge(key[1:]), rows.Number(key[kindAt+1:]), value[8:])
	}
	return nil
}

// End is called after the last row.
func (c *Check) End() error {
	if len(c.long) > 0 {
		return fmt.Errorf("the journal of instance %d lacks its beginning", c.long[0].instance)
	}
	return nil
}

func (c *Check) addModel(source []byte) error {
	if c.head.GetDefinition() == nil && c.head.GetRequirements() == nil {
		return errors.New("a model has no definition")
	}
	m, err := parseModel(c.head, source)
	if c.processes == nil {
		c.processes = map[uint64]*bpmn.Process{}
	}
	c.processes[c.head.Definition.GetKey()] = m.Process
	return err
}

func (c *Check) addInstance(instance uint64, row []byte) error {
	chunked, tail, err := rows.JournalTail(row)
	switch {
	case err != nil:
		return err
	case chunked == 0:
		return c.fold(instance, tail)
	}
	c.long = append(c.long, longJournal{instance, chunked, bytes.Clone(tail)})
	return nil
}

func (c *Check) addSegment(packed []byte) error {
	entries, err := segment.Unpack(nil, packed)
	for instance, row := range entries.All() {
		if err == nil {
			err = c.addInstance(instance, row)
		}
	}
	return err
}

// addChunk passes over the chunks of an instance that has been deleted or set aside.
func (c *Check) addChunk(instance, lastVersion uint64, steps []byte) error {
	if len(c.long) == 0 || c.long[0].instance != instance {
		return nil
	}
	c.steps = append(c.steps, steps...)
	if lastVersion < c.long[0].chunked {
		return nil
	}
	journal := append(c.steps, c.long[0].tail...)
	c.steps = journal[:0]
	c.long = c.long[1:]
	return c.fold(instance, journal)
}

func (c *Check) fold(instance uint64, journal []byte) error {
	_, err := process.FromJournal(instance, journal, func(definition uint64) *bpmn.Process { return c.processes[definition] })
	return err
}
