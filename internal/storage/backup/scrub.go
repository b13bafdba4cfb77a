package backup

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/store"
)

const (
	// A file is read again scrubEvery after it was found sound or damaged, and scrubRetry after the storage failed.
	scrubEvery, scrubRetry = 24 * time.Hour, time.Minute
	// openingBytes are charged for opening a file, which bounds the requests for small ones.
	openingBytes = 256 << 10
)

// A Scrub reads the files of the last point in small steps, so that damage is found while the cluster can still write
// the rows again. It changes nothing, and is used from one goroutine at a time.
type Scrub struct {
	Points
	contents *record.Point
	// due says when each file of contents is to be read. The earliest goes first, so neither new nor old files starve.
	due map[File]time.Duration
	// resumeAt is a while after the storage last failed.
	resumeAt time.Duration

	// reader is nil between files.
	reader *Reader
	file   File
	next   store.Chunks
}

// A File is one of those that a point uses.
type File struct {
	name      string
	OfCatalog bool
}

func filesOf(contents *record.Point) (files []File) {
	for _, name := range contents.GetCatalog() {
		files = append(files, File{name, true})
	}
	for _, name := range fileNames(contents.GetShards()) {
		files = append(files, File{name, false})
	}
	return files
}

func (p Points) placeOf(f File) Place {
	if f.OfCatalog {
		return p.catalog()
	}
	return p.rows()
}

// A Finding is what a step has come to. Unless IsDamage is set, Err is the storage's own failure.
type Finding struct {
	Bytes    int
	File     File
	Err      error
	IsDamage bool
}

// Step reads about so many bytes of a point's files, as far as any are due. It ends at the first error.
func (s *Scrub) Step(contents *record.Point, budget int, now time.Duration) (found Finding) {
	s.follow(contents, now)
	for found.Bytes < budget && now >= s.resumeAt {
		var err error
		if s.reader != nil {
			before := s.reader.bytes
			_, err = s.next()
			found.Bytes += s.reader.bytes - before
		} else if s.choose(now) {
			budget -= openingBytes
			s.reader, s.next, err = s.openFile(s.file)
		} else {
			break
		}
		if err == nil {
			continue
		}
		s.close()
		s.due[s.file] = now + scrubEvery
		if err != io.EOF && !errors.Is(err, fs.ErrNotExist) { // Ledger.Review reports what is missing.
			found.File = s.file
			found.Err = err
			_, found.IsDamage = errors.AsType[damage](err)
			if !found.IsDamage {
				s.resumeAt = now + scrubRetry
			}
			if !found.IsDamage || s.file.OfCatalog { // The latter stays in use, and is reported until it is replaced.
				s.due[s.file] = now + scrubRetry
			}
			break
		}
	}
	return found
}

// follow forgets the files that are no longer in use.
func (s *Scrub) follow(contents *record.Point, now time.Duration) {
	if contents == s.contents {
		return
	}
	former := s.due
	s.contents = contents
	s.due = map[File]time.Duration{}
	for _, f := range filesOf(contents) {
		s.due[f] = now
		if due, known := former[f]; known {
			s.due[f] = due
		}
	}
	if _, inUse := s.due[s.file]; !inUse {
		s.close()
	}
}

// choose reports whether a file is due, and makes it s.file. Its choice does not depend on the map's order.
func (s *Scrub) choose(now time.Duration) (found bool) {
	for f, due := range s.due {
		if due < now || due == now && (!found || f.name < s.file.name) {
			s.file = f
			now = due
			found = true
		}
	}
	return found
}

// openFile returns a file and its records, each of which is checked as it is read.
func (p Points) openFile(f File) (*Reader, store.Chunks, error) {
	r, err := openLabelled(p.placeOf(f), f.name, f.name)
	if err != nil {
		return nil, nil, err
	} else if f.OfCatalog {
		return r, r.Next, nil
	}
	return r, r.chunks(), nil
}

func (s *Scrub) close() {
	if s.reader != nil {
		s.reader.Close()
		s.reader = nil
	}
}

// Contents returns what the last point consists of, or nil. It never changes.
func (l *Ledger) Contents() *record.Point { return l.contents }

// Avoid has the next point begin anew if the last one has rows in a damaged file.
func (l *Ledger) Avoid(damaged File) {
	l.anew = l.anew || !damaged.OfCatalog && slices.Contains(filesOf(l.contents), damaged)
}
