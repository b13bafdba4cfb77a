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

        CREATE VIEW millrace_incidents AS
        SELECT time, process_definition_id, process_instance_key, business_id, element_id, event
        FROM millrace_events WHERE type = 'INCIDENT_RAISED';

        CREATE VIEW millrace_audit AS
        SELECT time, actor, type, process_definition_id, process_instance_key, business_id, element_id, event
        FROM millrace_events WHERE actor IS NOT NULL;

        -- Days are in the session's time zone. The bounds are on the column itself, so that the index applies.
        CREATE VIEW millrace_daily AS
        SELECT day::date AS day, counts.*
        FROM generate_series(date_trunc('day', now()) - interval '30 days', now(), interval '1 day') AS day,
        LATERAL (
            SELECT process_definition_id,
                count(*) FILTER (WHERE type = 'INSTANCE_STARTED')    AS started,
                count(*) FILTER (WHERE type = 'INSTANCE_COMPLETED')  AS completed,
                count(*) FILTER (WHERE type = 'INSTANCE_TERMINATED') AS terminated,
                count(*) FILTER (WHERE type = 'INCIDENT_RAISED')     AS incidents
            FROM millrace_events WHERE time >= day AND time < day + interval '1 day'
            GROUP BY process_definition_id
        ) AS counts;
    END IF;
    IF to_regclass('millrace_cursors_due_at') IS NULL THEN
        CREATE INDEX millrace_cursors_due_at ON millrace_cursors (due_at);
    END IF;
END $$;
