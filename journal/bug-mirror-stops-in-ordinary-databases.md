# Ordinary settings stopped the mirror

**Found by** independent testers (models), from the manuals of PostgreSQL and its driver.

| Symptom | Cause | Fix |
| --- | --- | --- |
| One U+0000 made every query of `args` fail, and an index on it stopped the mirror | The type `json` stores the character, but its operators refuse it | Both JSON types use one encoder |
| It exited in a database that publishes all tables | `oxbow_lost_writes` had no primary key | It gets one, also if it exists |
| A copy repeated without end | The role's `statement_timeout` applied | The session turns it and `transaction_timeout` off. The mirror's own timer remains |
| It hung on a stalled TLS connection | The driver's `abort` closes the TLS socket, which waits for the blocked writer | The timer closes the TCP socket, which `TrackedSocketFactory` keeps |
| It exited when its first token expired | It read the file once | It reads the file for each request. So do `log` and `watch` |
| By reading: `oxbow_writes` stopped at a member whose log starts later than the others' | One member's `expired` was final | `LogReader` asks the others, as the change feed does |

**Cost.** A number beyond the range of `numeric` is now a string in `args` and `detail` too. Rows that release 0.7.0 stored keep their U+0000.

**Tests.** `MirrorDatabaseTest`, and `LogReaderTest` for the last row.
