-- This mends the rows that earlier releases wrote, once. It reads the whole table, so it runs beside the export.
DO $$ BEGIN
    IF pg_try_advisory_xact_lock(hashtext('millrace_export')) AND NOT (SELECT mended FROM millrace_export) THEN
        -- The first kept NUL and lone surrogates. Escaped backslashes are spelled otherwise first, so that every \u is an escape.
        UPDATE millrace_events
        SET event = regexp_replace(replace(event::text, '\\', '\u005c'),
            '\\u0000|\\ud[89ab]..(?!\\ud[c-f])|(?<!\\ud[89ab]..)\\ud[c-f]..', '\\ufffd', 'gi')::json
        WHERE commit_number IS NULL AND event::text ~* '\\u(0000|d[89a-f])';
        -- It knew no tenants.
        UPDATE millrace_events SET tenant_id = event->>'tenantId' WHERE commit_number IS NULL AND tenant_id <> event->>'tenantId';
        -- The later ones copied erasures from a newer cluster, but dropped nothing.
        UPDATE millrace_events SET event = millrace_without_data(event) WHERE process_instance_key IN (SELECT process_instance_key FROM millrace_erasures);
        UPDATE millrace_lost_events SET event = millrace_without_data(event) WHERE process_instance_key IN (SELECT process_instance_key FROM millrace_erasures);
        UPDATE millrace_export SET mended = true;
    END IF;
END $$;
