# The PostgreSQL mirror exited when PostgreSQL restarted

- **Found by** an independent tester (a model).
- **Symptom.** The mirror ended with an `SQLException`, and stayed down until someone started it. It lost and repeated no write, but its cursor could expire meanwhile.
- **Cause.** It opened one connection, and retried only Oxbow's errors.
- **Fix.** It opens a new connection after an error whose SQLSTATE shows a lost connection or an unavailable server, and reads its cursor again. Other errors still end it. So does a failure of the first connection, since a missing driver or a wrong address has such a state too.
- **Cost.** None.
- **Why the checks missed it.** The test killed the mirror and the commit group, but never the database.
- **Test.** `PostgresMirrorTest.mirrorReconnectsAfterARestartOfPostgres`.
