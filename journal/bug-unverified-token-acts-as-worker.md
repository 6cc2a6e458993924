# A device acted as a worker without her token

- **Found by** two independent testers (models), with both libraries and the example page. The forged token was a recorded limit.
- **Symptom.** After `signOut()`, an empty or cut-off token got its scans committed under the last worker's name, read her local copy and consumed her verdicts. So did a forged token with her name. In the example, a second tab kept her token.
- **Cause.** An unreadable token took the last readable one's principal. A queue, a copy and the callbacks were selected by the unverified `sub` claim alone.
- **Fix.** An unreadable token has no principal. The outbox stores the hashes of the tokens that a node has verified, and the ranges of writes whose token is not among them. Only that token sends or signs such writes. If it is still in memory, the client asks a node about it, so a renewal in an outage keeps its writes and their order. Copies, callbacks and the example's notices need a verified token. The example clears the token field at each attempt, and a tab's remembered token ends with any tab's sign-out.
- **Not chosen.** Storing the unverified token would also settle its writes after a restart, but leaves a live token on a shared device. Verifying on the device needs the fleet's public keys, which no earlier release serves, and a forger could name an unknown key.
- **Cost.** One sync for each new token. A token that no node has seen reads no local copy offline. Writes of such a token are blocked if the application restarts with another. An expired token counts as verified, since the manual promises to resend its writes after a renewal. The client recognizes that refusal by its `detail`.
- **Limit.** The device trusts its node URLs and its storage. Whoever can change those can act as any worker with a queue there.
- **Tests.** `TokenScenarios`, `stored-tokens.test.ts` and `check-shared-device.ts`.
