package main

import (
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/millrace-io/millrace/internal/platform/spool"
)

const (
	// spooledLogBytes is how much of a node's log may wait in memory.
	spooledLogBytes = 1 << 20
	// logFlushTimeout is how long a node that stops waits for the rest of its log to be written.
	logFlushTimeout = 5 * time.Second
)

// newSpooledLogger is newLogger for a node, which must never wait for its log.
func newSpooledLogger(w io.Writer, levelName, format string) (logger *slog.Logger, flush func(), err error) {
	lines := spool.New(w, spooledLogBytes, func(dropped int) {
		logger.Error("lines are missing here, because the log could not be written fast enough", "lines", dropped)
	})
	logger, err = newLogger(lines, levelName, format)
	return logger, func() { lines.Flush(logFlushTimeout) }, err
}

// newLogger returns the logger that --log-level and --log-format ask for.
func newLogger(w io.Writer, levelName, format string) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(levelName)) != nil {
		return nil, fmt.Errorf("--log-level is %q: give debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(w, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(w, options)), nil
	}
	return nil, fmt.Errorf("--log-format is %q: give text or json", format)
}
