# Nodes of release 0.1.0 refused the new session tokens

- **Found by** an independent tester (a model) of the upgrade, in the [fix for reused ids](bug-reused-id-gets-other-verdict.md). No release had it.
- **Symptom.** During a site's upgrade, a scanner with 25 pending writes failed over to an old node, and got 400 for every request.
- **Cause.** The 20 hashes of a session travel as the name of another session, in about 140 bytes. Release 0.2.0 allows 160, and 0.1.0 only 128.
- **Fix.** A mark holds at most 16 hashes.
- **Cost.** About 20 more characters in such a token.
- **Test.** `HashMarksTest`.
