//go:build postgres

package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// exportAs stores one event with some version, as a role.
func (db *database) exportAs(role string, version int) {
	url := strings.Replace(db.url(), "test@", role+"@", 1)
	require.NoError(db.t, exportPage(boundedContext(db.t), url, pageOf(version, "INSTANCE_ERASED")))
}

func TestPostgresIsWrittenBesideAPublicationOfAllTables(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	db.run("CREATE PUBLICATION warehouse FOR ALL TABLES")
	db.exportAs("test", 1)
	require.Equal(t, 1, db.events())
}

func TestPostgresIsWrittenByARoleThatMayCreateNothing(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	db.exportAs("test", 1)
	db.run("REVOKE CREATE ON SCHEMA public FROM PUBLIC", "CREATE ROLE writer LOGIN", "GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO writer")
	db.exportAs("writer", 2)
	require.Equal(t, 2, db.events())
}

func TestPostgresGivesASecondSchemaAllIndexes(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	db.exportAs("test", 1)
	db.run("CREATE ROLE staging LOGIN", "CREATE SCHEMA AUTHORIZATION staging")
	db.exportAs("staging", 1)
	indexes := func(schema string) int {
		return db.number("SELECT count(*) FROM pg_indexes WHERE schemaname = '" + schema + "'")
	}
	require.Greater(t, indexes("public"), 4)
	require.Equal(t, indexes("public"), indexes("staging"))
}

// A pooler may give each transaction another session, which lacks the statements that the last one has named.
func TestPostgresIsWrittenWithoutNamedStatements(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	db.exportAs("test", 1)
	db.run("ALTER TABLE millrace_events ADD named bigint", "CREATE FUNCTION named() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM pg_prepared_statements'",
		"ALTER TABLE millrace_events ALTER named SET DEFAULT named()")
	db.exportAs("test", 2)
	require.Equal(t, 1, db.number("SELECT count(*) FROM millrace_events WHERE named = 0"))
}
