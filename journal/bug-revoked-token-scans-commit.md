# Scans of a revoked token commit under the worker's next one

- **Found by** an independent tester (a model), in both libraries.
- **Symptom.** The finder of a lost device scanned a receipt with its revoked token. The worker got the device back and signed in with a new token. The receipt committed, and was not listed.
- **Cause.** Any verified token of a principal sends its queue, so no node learns which token submitted a write.
- **Fix.** A change of the token signs the pending writes with the earlier token's key. If one of them has no acknowledgement, the device now delivers those batches first, also for the same principal. The node then rejects and lists the writes of a revoked token.
- **Second fix.** Another independent tester (a model) found that the TypeScript client still committed the scan if the application kept running. Its sender checked for signed batches with the last token, and the request then took the new one from the source. It now checks again once the request has its token.
- **Third fix.** The scans still committed if the revoked token had no certified key, had expired, or was certified at another site. An outbox now stores the submitting token's credential id with each write, and sends it as `submitted_with` if another token sends or signs the write.
  A node that knows the id as revoked or blocked logs a refused call, which is rejected and listed. Any other node stores the id in the write, and `CutoffRule` applies its revocation at the commit. The field needs no proof, since it can only add a revocation.
  The signed delivery stays, since nodes of 0.7.0 refuse the field.
- **Cost.** After a renewal, writes wait up to two seconds for the signing, and unacknowledged ones take one more request. The id takes about 35 bytes for each write in an outbox, and 20 in a write that has the field, in write format 6. An acknowledged write of a revoked token is blocked at another site until its verdict.
- **Limit.** A write that a library of 0.7.0 stored has no id. Before the upgrade is finalized, only an upgraded node that knows the revocation applies it, and a [signed payload omits the field](bug-renewal-strands-signed-scans.md).
- **Tests.** `ShiftScenarios.writesOfARevokedTokenAreRejectedUnderTheWorkersNextOne`, and `local-copy.test.ts` for the second fix. For the third, `writesOfARevokedTokenWithoutAKeyDoNotCommit` and `writesOfATokenThatWasRevokedDuringACutAreRejected`.
