package export

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"net"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

var (
	//go:embed schema.sql
	schema string
	//go:embed mend.sql
	mending string
)

// openDatabase returns a pool whose sockets are closed when ctx ends. An orderly end would wait for a database that may be frozen.
func openDatabase(ctx context.Context, url string, connections int) (*pgxpool.Pool, error) {
	settings, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	settings.MaxConns = int32(connections)
	settings.ConnConfig.RuntimeParams["client_encoding"] = "UTF8"
	if mode := &settings.ConnConfig.DefaultQueryExecMode; *mode == pgx.QueryExecModeCacheStatement {
		// A pooler gives each transaction another session, so statements must have no names. The other such modes send the data
		// right behind the statement, and the limit on a silent transaction would then not cover it.
		*mode = pgx.QueryExecModeDescribeExec
	}
	dial := settings.ConnConfig.DialFunc
	settings.ConnConfig.DialFunc = func(dialing context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(dialing, network, address)
		if err != nil {
			return nil, err
		}
		return socket{conn, context.AfterFunc(ctx, func() { _ = conn.Close() })}, nil
	}
	return pgxpool.NewWithConfig(ctx, settings)
}

type socket struct {
	net.Conn
	forget func() bool
}

func (s socket) Close() error {
	s.forget()
	return s.Conn.Close()
}

// transact runs a transaction that the database ends, with its locks, once this copy has been silent for lockFor. That
// limit does not cover the data of a COPY, so work must not use one.
func (e *exporter) transact(ctx context.Context, work func(context.Context, pgx.Tx) error) error {
	return pgx.BeginTxFunc(ctx, e.pool, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, fmt.Sprint("SET LOCAL idle_in_transaction_session_timeout = ", lockFor.Milliseconds())); err != nil {
			return err
		}
		return work(ctx, tx)
	})
}

// prepare makes the tables and the first cursor, unless another copy has.
func (e *exporter) prepare(ctx context.Context, tx pgx.Tx) error {
	if err := checkEncoding(ctx, tx); err != nil {
		return err
	}
	if _, err := tx.Exec(ctx, "SELECT pg_advisory_xact_lock(hashtext('millrace_cursors'));"+schema); err != nil {
		return err
	}
	var cluster, tenants, restoredFrom string
	var earlier forks
	const read = "SELECT cluster, tenants, restored_from, forks FROM millrace_cursors, millrace_export LIMIT 1"
	switch err := tx.QueryRow(ctx, read).Scan(&cluster, &tenants, &restoredFrom, &earlier); {
	case errors.Is(err, pgx.ErrNoRows):
		_, err = tx.Exec(ctx, "WITH anew AS (UPDATE millrace_export SET scope = NULL, restored_from = '') "+
			"INSERT INTO millrace_cursors (cluster, tenants, cursor) VALUES ($1, $2, '')", e.Cluster, e.Tenants)
		return err
	case err != nil:
		return err
	case tenants != e.Tenants:
		return e.otherTenants(tenants, "database or schema")
	case cluster == e.Cluster:
		return nil
	case e.RestoredFrom != nil && (cluster == e.RestoredFrom.Cluster || restoredFrom == e.RestoredFrom.Cluster || earlier.name(e.RestoredFrom.Cluster)):
		return e.followRestore(ctx, tx)
	}
	return finalError{fmt.Errorf("it has the events of cluster %s, and this is cluster %s: use another database or schema", cluster, e.Cluster)}
}
