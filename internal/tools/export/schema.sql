-- Each step runs only if what it makes is missing. So a role that may create nothing can export once an owner has run this,
-- and a start does not wait for the other exporters' transactions, as CREATE INDEX IF NOT EXISTS would.
DO $$ BEGIN
    -- Another export may have the same names in a later schema of the path.
    PERFORM set_config('search_path', quote_ident(current_schema()), true);

    IF to_regclass('millrace_events') IS NULL OR to_regclass('millrace_cursors') IS NULL THEN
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
        TRUNCATE millrace_export;
        INSERT INTO millrace_export (mended) VALUES (false);
    END IF;
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'millrace_cursors'::regclass AND attname = 'forks') THEN
        -- Where each restored cluster that the cursor has read before left the one that it was restored from.
        ALTER TABLE millrace_cursors ADD forks jsonb NOT NULL DEFAULT '{}';
    END IF;
    IF to_regclass('millrace_erasures') IS NULL THEN
        -- Events arrive roughly in the order of time, so a BRIN index finds a day and costs an insert little.
        CREATE INDEX IF NOT EXISTS millrace_events_time ON millrace_events USING brin (time) WITH (autosummarize = on);
        CREATE INDEX IF NOT EXISTS millrace_events_business_id ON millrace_events (business_id) WHERE version = 1;
        CREATE INDEX IF NOT EXISTS millrace_events_actor ON millrace_events (actor, time) WHERE actor IS NOT NULL;
        CREATE INDEX IF NOT EXISTS millrace_cursors_due_at ON millrace_cursors (due_at);
        CREATE INDEX IF NOT EXISTS millrace_lost_events_instance ON millrace_lost_events (process_instance_key);

        -- A table that is published for logical replication can be updated only if it has a primary key.
        IF to_regclass('millrace_export_pkey') IS NULL THEN
            ALTER TABLE millrace_export ADD id integer PRIMARY KEY DEFAULT 1;
        END IF;
        IF to_regclass('millrace_lost_events_pkey') IS NULL THEN
            ALTER TABLE millrace_lost_events ADD id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY;
        END IF;
        UPDATE millrace_export SET mended = NOT EXISTS (SELECT FROM millrace_events);

        -- What stays of an erased instance's event says what happened, where and when, but has none of the instance's data.
        CREATE OR REPLACE FUNCTION millrace_without_data(event json) RETURNS json LANGUAGE sql IMMUTABLE AS $body$
            SELECT json_object_agg(key, value) FROM json_each(event) WHERE key IN (
                'processInstanceKey', 'businessId', 'processDefinitionId', 'processDefinitionKey', 'processDefinitionVersion', 'tenantId',
                'version', 'type', 'time', 'elementId', 'actor', 'listenerEventType', 'key', 'name', 'dueAt', 'retries', 'state')
        $body$;

        -- The other views store nothing either. A condition on process_instance_key reaches the table's primary key.
        CREATE VIEW millrace_erasures AS
        SELECT time, process_definition_id, process_instance_key, event->>'state' AS state, actor, tenant_id
        FROM millrace_events WHERE type = 'INSTANCE_ERASED';

        CREATE OR REPLACE VIEW millrace_instances AS
        SELECT first.process_instance_key, last.process_definition_id, last.process_definition_version, first.business_id,
            (SELECT (event->>'key')::bigint FROM millrace_events
                WHERE process_instance_key = first.process_instance_key AND version = 2 AND type = 'CALL_RECEIVED') AS parent_process_instance_key,
            CASE last.type WHEN 'INSTANCE_COMPLETED' THEN 'COMPLETED' WHEN 'INSTANCE_TERMINATED' THEN 'TERMINATED' ELSE coalesce(erasure.state, (
                SELECT CASE type WHEN 'INSTANCE_SUSPENDED' THEN 'SUSPENDED' END FROM millrace_events
                WHERE process_instance_key = first.process_instance_key AND type IN ('INSTANCE_SUSPENDED', 'INSTANCE_RESUMED')
                ORDER BY version DESC LIMIT 1), 'ACTIVE') END AS state,
            first.time AS started_at,
            CASE WHEN last.type IN ('INSTANCE_COMPLETED', 'INSTANCE_TERMINATED') THEN last.time END AS ended_at,
            (SELECT count(*) FROM millrace_events
                WHERE process_instance_key = first.process_instance_key AND type = 'INCIDENT_RAISED') AS incidents_raised,
            last.version AS journal_version, first.tenant_id, erasure.time AS erased_at
        FROM millrace_events AS first
        CROSS JOIN LATERAL (SELECT * FROM millrace_events WHERE process_instance_key = first.process_instance_key AND type <> 'INSTANCE_ERASED'
            ORDER BY version DESC LIMIT 1) AS last
        LEFT JOIN LATERAL (SELECT * FROM millrace_erasures WHERE process_instance_key = first.process_instance_key LIMIT 1) AS erasure ON true
        WHERE first.version = 1;

        -- This folds the variables as docs/events.md says. The nth message to reach an inbox has the place n. Each MESSAGE_CONSUMED
        -- takes the next place, and a MESSAGE_RETURNED gives the last one back, with its own message in it.
        CREATE OR REPLACE VIEW millrace_variables AS
        SELECT DISTINCT ON (e.process_instance_key, variable.key)
            e.process_instance_key, variable.key AS name, variable.value, e.time AS set_at, e.version AS journal_version, e.tenant_id
        FROM millrace_events AS e,
        LATERAL json_each(CASE WHEN e.type <> 'MESSAGE_CONSUMED' THEN e.event->'variables' ELSE (
            SELECT event->'variables' FROM (
                SELECT version, type, event, sum(takes) OVER () AS taken,
                    CASE takes WHEN 0 THEN count(*) FILTER (WHERE takes = 0) OVER so_far ELSE sum(takes) OVER so_far + 1 END AS place
                FROM millrace_events, LATERAL (SELECT CASE type WHEN 'MESSAGE_CONSUMED' THEN 1 WHEN 'MESSAGE_RETURNED' THEN -1 ELSE 0 END AS takes) AS effect
                WHERE process_instance_key = e.process_instance_key AND version <= e.version
                    AND CASE WHEN takes <> 0 OR type = 'MESSAGE_RECEIVED' AND element_id IS NULL THEN event->>'name' = e.event->>'name' END
                    AND (takes <> 0 OR event->'key' IS NULL)
                WINDOW so_far AS (ORDER BY version)
            ) AS inbox
            WHERE type <> 'MESSAGE_CONSUMED' AND place = taken ORDER BY version DESC LIMIT 1
        ) END) AS variable
        WHERE e.event->'local' IS NULL
        ORDER BY e.process_instance_key, variable.key, e.version DESC;

        -- Events do not say which run of an element they belong to, so its nth end is paired with its nth activation.
        -- An end that no activation is left for, as of an event that its trigger activates, counts as both.
        CREATE OR REPLACE VIEW millrace_elements AS
        SELECT process_instance_key, element_id, run,
            (array_agg(process_definition_id ORDER BY version DESC))[1] AS process_definition_id,
            (array_agg(process_definition_version ORDER BY version DESC))[1] AS process_definition_version,
            min(business_id) AS business_id,
            coalesce(min(substr(type, length('ELEMENT_') + 1)) FILTER (WHERE NOT begins),
                (SELECT 'ERASED' FROM millrace_erasures AS erasure WHERE erasure.process_instance_key = judged.process_instance_key), 'ACTIVE') AS state,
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
END $$;
