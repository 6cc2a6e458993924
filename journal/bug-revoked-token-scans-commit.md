# Scans of a revoked token commit under the worker's next one

- **Found by** an independent tester (a model), in both libraries.
- **Symptom.** The finder of a lost device scanned a receipt with its revoked token. The worker got the device back and signed in with a new token. The receipt committed, and was not listed.
- **Cause.** Any verified token of a principal sends its queue, so no node learns which token submitted a write.
- **Fix.** A change of the token signs the pending writes with the earlier token's key. If one of them has no acknowledgement, the device now delivers those batches first, also for the same principal. The node then rejects and lists the writes of a revoked token.
- **Second fix.** Another independent tester (a model) found that the TypeScript client still committed the scan if the application kept running. Its sender checked for signed batches with the last token, and the request then took the new one from the source. It now checks again once the request has its token.
- **Cost.** After a renewal, writes wait up to two seconds for the signing, and unacknowledged ones take one more request.
- **What remains.** The scans still commit if the revoked token had no certified key, if it has expired by the worker's return, or if the worker returns at a site that has not certified the key. A node would reject the signed writes of every expired token, so the device does not deliver those. The remedy is a field that names the submitting token's id in each send, which a node checks against its revocations.
- **Tests.** `ShiftScenarios.writesOfARevokedTokenAreRejectedUnderTheWorkersNextOne`, and `local-copy.test.ts` for the second fix. `writesOfARevokedTokenWithoutAKeyDoNotCommit` is expected to fail.
