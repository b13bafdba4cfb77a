package main

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALogHasTheLevelAndTheFormatAskedFor(t *testing.T) {
	var out bytes.Buffer
	logger, err := newLogger(&out, "warn", "json")
	require.NoError(t, err)
	logger.Info("left out")
	logger.Warn("kept", "shard", 7)
	var line map[string]any
	require.NoError(t, json.Unmarshal(out.Bytes(), &line))
	require.Subset(t, line, map[string]any{"level": "WARN", "msg": "kept", "shard": 7.0})

	_, err = newLogger(&out, "loud", "json")
	require.ErrorContains(t, err, "--log-level")
	_, err = newLogger(&out, "info", "xml")
	require.ErrorContains(t, err, "--log-format")
}
