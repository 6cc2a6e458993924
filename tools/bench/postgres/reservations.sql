-- Conditional stock reservations. An accepted verdict row is also the reservation.
CREATE TABLE stock (id int PRIMARY KEY, available int NOT NULL) WITH (fillfactor = 70);
CREATE TABLE verdict (request_id bigint PRIMARY KEY, id int NOT NULL, quantity int NOT NULL, accepted bool NOT NULL);
CREATE VIEW record AS TABLE stock;
\copy stock FROM PROGRAM 'cat records-*.tsv'
-- The pages keep their free space for HOT updates. This defers pruning until a page is nearly full.
ALTER TABLE stock SET (fillfactor = 100);

CREATE PROCEDURE decide_batch(request_ids bigint[], ids int[], quantities int[]) LANGUAGE plpgsql AS $$
DECLARE
    satisfied_ids int[];
    accepted_request_ids bigint[] := '{}';
    candidate record;
BEGIN
    -- One update for each key whose whole demand in this batch is available.
    WITH satisfied AS (
        UPDATE stock SET available = available - demand.total
        FROM (SELECT id, sum(quantity)::int AS total
              FROM (SELECT unnest(ids) AS id, unnest(quantities) AS quantity) request
              GROUP BY id ORDER BY id) demand
        WHERE stock.id = demand.id AND available >= demand.total
        RETURNING stock.id)
    SELECT array_agg(id) INTO satisfied_ids FROM satisfied;
    -- Those requests for the other keys that can still succeed run one at a time, in order.
    FOR candidate IN
        SELECT request.*
        FROM (SELECT unnest(request_ids) AS request_id, unnest(ids) AS id, unnest(quantities) AS quantity) request
        JOIN stock USING (id)
        WHERE request.id NOT IN (SELECT unnest(satisfied_ids)) AND available >= quantity
        ORDER BY request_id
    LOOP
        UPDATE stock SET available = available - candidate.quantity
        WHERE id = candidate.id AND available >= candidate.quantity;
        IF FOUND THEN accepted_request_ids := accepted_request_ids || candidate.request_id; END IF;
    END LOOP;
    INSERT INTO verdict
    SELECT request.*, id IN (SELECT unnest(satisfied_ids)) OR request_id = ANY (accepted_request_ids)
    FROM (SELECT unnest(request_ids) AS request_id, unnest(ids) AS id, unnest(quantities) AS quantity) request;
END $$;
