# An idle site could not be retired while its peer site worked

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `retire-site` told the operator to stop the scanners of a site that had no write. The only ways on were to stop the peer site or to pass `--discard-tentative-writes`.
- **Cause.** A node's `tentative_count` includes its peer site's writes.
- **Fix.** If such a site is connected, the command goes on to the seal, which is what proves that the site holds no write of its own. A cut one is still refused before it loses its rights.
- **Cost.** A connected site with a peer site can become read-only while it still drains its own backlog.
- **Why the checks missed it.** No test retired a site under a peer's load.
- **Test.** `RetireSiteCommandTest`.
