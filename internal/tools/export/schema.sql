CREATE TABLE IF NOT EXISTS millrace_events (
    process_instance_key       bigint      NOT NULL,
    version                    bigint      NOT NULL,
    type                       text        NOT NULL,
    time                       timestamptz NOT NULL,
    process_definition_id      text        NOT NULL,
    process_definition_version integer     NOT NULL,
    business_id                text,
    element_id                 text,
    -- Who sent the request, for the kinds that operators and people send.
    actor                      text,
    -- The whole event, as the feed gives it. It is not jsonb, which refuses some valid JSON.
    event                      json        NOT NULL,
    PRIMARY KEY (process_instance_key, version)
);

-- One row for each range of slots that the feed has told of.
CREATE TABLE IF NOT EXISTS millrace_cursors (
    id      bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    cluster text        NOT NULL,
    cursor  text        NOT NULL,
    -- When it is next worth reading.
    due_at  timestamptz NOT NULL DEFAULT now(),
    -- When events were last passed over, if ever.
    lost_at timestamptz
);

-- CREATE INDEX IF NOT EXISTS would wait for every other exporter's transaction, even if the index exists.
DO $$ BEGIN
    IF to_regclass('millrace_daily') IS NULL THEN
        -- Events arrive roughly in the order of time, so a BRIN index finds a day and costs an insert little.
        CREATE INDEX millrace_events_time ON millrace_events USING brin (time) WITH (autosummarize = on);
        CREATE INDEX millrace_events_business_id ON millrace_events (business_id) WHERE version = 1;
        CREATE INDEX millrace_events_actor ON millrace_events (actor, time) WHERE actor IS NOT NULL;
    END IF;
    -- The tables may be older than tenants. A column with a fixed default is added without rewriting them.
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'millrace_events'::regclass AND attname = 'tenant_id') THEN
        ALTER TABLE millrace_cursors ADD tenants text NOT NULL DEFAULT '';
        ALTER TABLE millrace_events ADD tenant_id text NOT NULL DEFAULT '<default>';

        CREATE OR REPLACE VIEW millrace_incidents AS
        SELECT time, process_definition_id, process_instance_key, business_id, element_id, event, tenant_id
        FROM millrace_events WHERE type = 'INCIDENT_RAISED';

        CREATE OR REPLACE VIEW millrace_audit AS
        SELECT time, actor, type, process_definition_id, process_instance_key, business_id, element_id, event, tenant_id
        FROM millrace_events WHERE actor IS NOT NULL;

        -- Days are in the session's time zone. The bounds are on the column itself, so that the index applies.
        CREATE OR REPLACE VIEW millrace_daily AS
        SELECT day::date AS day, counts.*
        FROM generate_series(date_trunc('day', now()) - interval '30 days', now(), interval '1 day') AS day,
        LATERAL (
            SELECT process_definition_id,
                count(*) FILTER (WHERE type = 'INSTANCE_STARTED')    AS started,
                count(*) FILTER (WHERE type = 'INSTANCE_COMPLETED')  AS completed,
                count(*) FILTER (WHERE type = 'INSTANCE_TERMINATED') AS terminated,
                count(*) FILTER (WHERE type = 'INCIDENT_RAISED')     AS incidents,
                tenant_id
            FROM millrace_events WHERE time >= day AND time < day + interval '1 day'
            GROUP BY tenant_id, process_definition_id
        ) AS counts;

        -- The other views store nothing either. A condition on process_instance_key reaches the table's primary key.
        CREATE OR REPLACE VIEW millrace_instances AS
        SELECT first.process_instance_key, last.process_definition_id, last.process_definition_version, first.business_id,
            (SELECT (event->>'key')::bigint FROM millrace_events
                WHERE process_instance_key = first.process_instance_key AND version = 2 AND type = 'CALL_RECEIVED') AS parent_process_instance_key,
            CASE last.type WHEN 'INSTANCE_COMPLETED' THEN 'COMPLETED' WHEN 'INSTANCE_TERMINATED' THEN 'TERMINATED' ELSE coalesce((
                SELECT CASE type WHEN 'INSTANCE_SUSPENDED' THEN 'SUSPENDED' END FROM millrace_events
                WHERE process_instance_key = first.process_instance_key AND type IN ('INSTANCE_SUSPENDED', 'INSTANCE_RESUMED')
                ORDER BY version DESC LIMIT 1), 'ACTIVE') END AS state,
            first.time AS started_at,
            CASE WHEN last.type IN ('INSTANCE_COMPLETED', 'INSTANCE_TERMINATED') THEN last.time END AS ended_at,
            (SELECT count(*) FROM millrace_events
                WHERE process_instance_key = first.process_instance_key AND type = 'INCIDENT_RAISED') AS incidents_raised,
            last.version AS journal_version, first.tenant_id
        FROM millrace_events AS first,
        LATERAL (SELECT * FROM millrace_events WHERE process_instance_key = first.process_instance_key ORDER BY version DESC LIMIT 1) AS last
        WHERE first.version = 1;

        -- This folds the variables as docs/events.md says.
        CREATE OR REPLACE VIEW millrace_variables AS
        SELECT DISTINCT ON (e.process_instance_key, variable.key)
            e.process_instance_key, variable.key AS name, variable.value, e.time AS set_at, e.version AS journal_version, e.tenant_id
        FROM millrace_events AS e,
        LATERAL json_each(CASE WHEN e.type <> 'MESSAGE_CONSUMED' THEN e.event->'variables' ELSE (
            SELECT event->'variables' FROM millrace_events
            WHERE process_instance_key = e.process_instance_key AND type = 'MESSAGE_RECEIVED' AND element_id IS NULL AND event->>'name' = e.event->>'name'
            ORDER BY version LIMIT 1 OFFSET (
                SELECT count(*) FROM millrace_events
                WHERE process_instance_key = e.process_instance_key AND version < e.version AND type = e.type AND event->>'name' = e.event->>'name')
        ) END) AS variable
        WHERE e.event->'local' IS NULL
        ORDER BY e.process_instance_key, variable.key, e.version DESC;
    END IF;
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'millrace_events'::regclass AND attname = 'commit_number') THEN
        -- Where the backup ends that the cursor's shard was restored from, if it was.
        ALTER TABLE millrace_cursors ADD backup_commit bigint, ADD backup_setbacks integer;
        -- commit_number is the event's place in its shard's history, and NULL in the rows of earlier releases.
        -- Without a default tenant, an exporter that knows of none is refused.
        ALTER TABLE millrace_events ADD commit_number bigint, ALTER tenant_id DROP DEFAULT;

        -- The events that a restore or an accepted loss has taken back.
        CREATE TABLE IF NOT EXISTS millrace_lost_events (LIKE millrace_events);
        ALTER TABLE millrace_lost_events ADD IF NOT EXISTS commit_number bigint;

        -- It has one row.
        CREATE TABLE IF NOT EXISTS millrace_export (
            -- The tenants and processes whose events are exported, once a page has been.
            scope         json,
            -- The cluster that the cursors' cluster was restored from, if it was.
            restored_from text    NOT NULL DEFAULT '',
            mended        boolean NOT NULL
        );
        DELETE FROM millrace_export;
        INSERT INTO millrace_export (mended) SELECT NOT EXISTS (SELECT FROM millrace_events);

        -- Events do not say which run of an element they belong to, so its nth end is paired with its nth activation.
        -- An end that no activation is left for, as of an event that its trigger activates, counts as both.
        CREATE OR REPLACE VIEW millrace_elements AS
        SELECT process_instance_key, element_id, run,
            (array_agg(process_definition_id ORDER BY version DESC))[1] AS process_definition_id,
            (array_agg(process_definition_version ORDER BY version DESC))[1] AS process_definition_version,
            min(business_id) AS business_id,
            coalesce(min(substr(type, length('ELEMENT_') + 1)) FILTER (WHERE NOT begins), 'ACTIVE') AS state,
            min(time) FILTER (WHERE begins) AS started_at,
            min(time) FILTER (WHERE NOT begins) AS ended_at,
            NOT bool_or(overlaps_others) AND NOT EXISTS (SELECT FROM millrace_events AS other
                WHERE other.process_instance_key = judged.process_instance_key AND other.type = 'INSTANCE_MIGRATED') AS exact,
            min(tenant_id) AS tenant_id
        FROM (
            SELECT *, max(open) OVER element > 1 OR min(open) OVER element < 0 AND bool_or(begins) OVER element AS overlaps_others,
                nth - CASE WHEN begins THEN least(0, min(open) OVER (element ORDER BY version)) ELSE 0 END AS run
            FROM (
                SELECT process_instance_key, element_id, version, type, time, process_definition_id, process_definition_version, business_id, tenant_id,
                    type = 'ELEMENT_ACTIVATED' AS begins,
                    row_number() OVER (PARTITION BY process_instance_key, element_id, type = 'ELEMENT_ACTIVATED' ORDER BY version) AS nth,
                    sum(CASE type WHEN 'ELEMENT_ACTIVATED' THEN 1 ELSE -1 END) OVER (PARTITION BY process_instance_key, element_id ORDER BY version) AS open
                FROM millrace_events WHERE type IN ('ELEMENT_ACTIVATED', 'ELEMENT_COMPLETED', 'ELEMENT_TERMINATED')
            ) AS numbered
            WINDOW element AS (PARTITION BY process_instance_key, element_id)
        ) AS judged
        GROUP BY process_instance_key, element_id, run;
    END IF;
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'millrace_cursors'::regclass AND attname = 'forks') THEN
        -- Where each restored cluster that the cursor has read before left the one that it was restored from.
        ALTER TABLE millrace_cursors ADD forks jsonb NOT NULL DEFAULT '{}';
    END IF;
    IF to_regclass('millrace_cursors_due_at') IS NULL THEN
        CREATE INDEX millrace_cursors_due_at ON millrace_cursors (due_at);
    END IF;
END $$;
