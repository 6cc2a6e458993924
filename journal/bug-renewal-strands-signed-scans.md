# After a token's renewal, a site of 0.7.0 took no signed scan

- **Found by** an independent tester (a model), with both libraries at real nodes of 0.7.0. The [field `submitted_with`](bug-revoked-token-scans-commit.md) caused it, so no release has it.
- **Symptom.** A worker scanned at a cut site, renewed the token, scanned without Wi-Fi and signed out. The next worker's device never delivered that scan, and reported no error.
- **Cause.** The signed payload began with the first scan, which had no verdict yet, and named its token. A node of 0.7.0 ends a signed batch at a write with an unknown field. A client omits such a field only after a refusal, and by then it has erased the key.
- **Fix.** A key's certificate states the feature version of its site. A payload has `submitted_with` only if all of the key's certificates state version 3 or later.
- **Cost.** One claim in a certificate, which 0.7.0 ignores. A key that was certified before the upgrade's finalization signs without the field until its hourly renewal at that site. The earlier token's revocation then does not apply to an unsent write that this key signs.
- **Tests.** `SignedDeliveryTest.payloadNamesAnEarlierTokenOnlyIfEachCertifyingSiteReadsIt`, its counterpart in `local-copy.test.ts`, and `SignedWriteTest.revocationOfTheSubmittingTokenRejectsAWriteThatTheNextTokenSigned`.
