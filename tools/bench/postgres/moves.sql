-- Conditional moves of large pallets. With split_details, a move rewrites only a narrow row.
CREATE TEMPORARY TABLE input (id bigint, location text, details text);
\copy input FROM PROGRAM 'cat records-*.tsv'
\if :split_details
    CREATE TABLE pallet WITH (fillfactor = 70) AS SELECT id, location, NULL::text AS holder FROM input;
    CREATE TABLE pallet_details AS SELECT id, details FROM input;
    ALTER TABLE pallet_details ADD PRIMARY KEY (id);
    CREATE VIEW record AS SELECT id, location, details FROM pallet JOIN pallet_details USING (id);
\else
    CREATE TABLE pallet WITH (fillfactor = 70) AS SELECT id, location, NULL::text AS holder, details FROM input;
    CREATE VIEW record AS SELECT id, location, details FROM pallet;
\endif
ALTER TABLE pallet ADD PRIMARY KEY (id);
-- The pages keep their free space for HOT updates. This defers pruning until a page is nearly full.
ALTER TABLE pallet SET (fillfactor = 100);
CREATE TABLE verdict (request_id bigint PRIMARY KEY, accepted bool NOT NULL);

CREATE PROCEDURE decide_batch(request_ids bigint[], ids bigint[], sources text[], targets text[]) LANGUAGE plpgsql AS $$
DECLARE
    moves record;
    current_location text;
    index int;
    accepted bool[] := array_fill(false, ARRAY[cardinality(ids)]);
    moved_rows tid[] := '{}';
    final_locations text[] := '{}';
BEGIN
    -- Each pallet is read once and written once. Its connection is its only writer, so it needs no lock.
    FOR moves IN
        SELECT pallet.ctid, location, indexes
        FROM (SELECT id, array_agg(ordinality::int ORDER BY ordinality::int) AS indexes
              FROM unnest(ids) WITH ORDINALITY AS request (id) GROUP BY id) requested
        JOIN pallet USING (id)
        WHERE holder IS NULL
    LOOP
        current_location := moves.location;
        FOREACH index IN ARRAY moves.indexes LOOP
            IF sources[index] = current_location THEN
                current_location := targets[index];
                accepted[index] := true;
            END IF;
        END LOOP;
        moved_rows := moved_rows || moves.ctid;
        final_locations := final_locations || current_location;
    END LOOP;
    UPDATE pallet SET location = moved.location
    FROM (SELECT unnest(moved_rows) AS row_id, unnest(final_locations) AS location) moved
    WHERE pallet.ctid = moved.row_id;
    INSERT INTO verdict SELECT unnest(request_ids), unnest(accepted);
END $$;
