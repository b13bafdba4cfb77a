CREATE TABLE IF NOT EXISTS millrace_events (
    process_instance_key       bigint      NOT NULL,
    version                    bigint      NOT NULL,
    type                       text        NOT NULL,
    time                       timestamptz NOT NULL,
    process_definition_id      text        NOT NULL,
    process_definition_version integer     NOT NULL,
    business_id                text,
    element_id                 text,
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
