# The mirror's temporary table held back PostgreSQL's frozen transaction id

- **Found by** an independent tester (a model), from PostgreSQL's source.
- **Symptom.** While the mirror was connected, no `VACUUM FREEZE` advanced `datfrozenxid`. After 2^31 transactions the whole server would refuse writes.
- **Cause.** Only its own session can vacuum a temporary table, and `ON COMMIT DELETE ROWS` leaves `relfrozenxid` alone.
- **Fix.** Each commit returns its transaction id, and the mirror truncates the table after every 10,000. `idle_session_timeout` (PostgreSQL 14) removes the table of a paused mirror. A new table for each transaction would bloat the catalogs, and so would a test of `age(relfrozenxid)` while another session has a long transaction.
- **Cost.** One statement for each 10,000 transactions of the server.
- **Test.** `MirrorDatabaseTest.vacuumAdvancesTheFrozenTransactionId`.
