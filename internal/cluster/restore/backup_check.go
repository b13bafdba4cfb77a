package restore

import (
	"errors"
	"fmt"
	"io"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/cluster/upgrade"
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// Verify reads all of a backup, and returns an error unless it is undamaged and this build can restore it.
func Verify(b *backup.Backup) error {
	all := errors.Join(readCatalog(b, record.ClusterVersion), b.FindFiles())
	if all != nil {
		return all
	}
	o := &Origin{Backup: b, catalog: new(catalog.Map).With(b.Changes...), config: Config{Refuse: func(error) {}}}
	for _, slots := range b.Parts {
		part, err := o.openCheckedPart(slots)
		if err == nil {
			err = part.Drain()
		}
		all = errors.Join(all, err)
	}
	return all
}

// openCheckedPart opens a part that fails at the first row which this build cannot read, and then calls Refuse.
func (o *Origin) openCheckedPart(slots keys.Range) (*backup.Rows, error) {
	part, err := o.openPart(slots)
	if err != nil {
		return nil, err
	}
	var rows shard.RowCheck
	next := part.Next
	part.Next = func() ([]byte, error) {
		chunk, err := next()
		var unreadable error
		if err == nil {
			unreadable = store.VisitChunk(chunk, rows.Add)
		} else if err == io.EOF {
			unreadable = rows.End()
		}
		if unreadable != nil {
			err = fmt.Errorf("this build cannot read the slots from %d to %d of backup %s: %w", slots.First, slots.Last, o.Name, unreadable)
			o.config.Refuse(err)
		}
		return chunk, err
	}
	return part, nil
}

// readCatalog returns an error unless a backup's cluster version is within a limit and all its deployed files parse.
// It adds what the first development builds did not note about a process.
func readCatalog(b *backup.Backup, limit uint32) error {
	for _, change := range b.Changes {
		if change.ClusterVersion > limit {
			return upgrade.TooNew("the backup", change.ClusterVersion, limit)
		}
	}
	for _, change := range b.Changes {
		for _, source := range change.Sources {
			if err := readSource(source); err != nil {
				return fmt.Errorf("this build cannot read a deployed file of backup %s: %w", b.Name, err)
			}
		}
	}
	return nil
}

func readSource(source *record.Source) error {
	if source.Requirements != nil {
		_, err := dmn.Parse(source.Requirements.ResourceName, source.Xml)
		return err
	}
	for _, p := range source.Processes {
		parsed, err := bpmn.ParseProcess(p.Definition.GetResourceName(), p.Definition.GetProcessId(), bpmn.Cut(source.Xml, p.Excerpt))
		if err != nil {
			return err
		}
		if p.MessageCatches == nil {
			p.MessageCatches, p.MessagePrefixes = parsed.MessageCatches()
		}
	}
	return nil
}
