# In a browser, a retry that committed was reported as refused

- **Found by** an independent tester (a model) of the fix in [bug-typescript-retry-reports-refusal.md](bug-typescript-retry-reports-refusal.md).
- **Symptom.** The connection closed before the reply to a retry. The TypeScript client threw `RefusedError`, and the dashboard said "Failed", although the write had committed.
- **Cause.** Chromium repeats such a request by itself, and no script can tell. The node took the repetition for a second retry.
- **Fix.** Both send a random `retry_id`, which names the retry's session. A repetition is then a resend of that write, and gets its status.
- **Cost.** Nodes of earlier releases refuse the field, so upgrade them before the TypeScript client.
- **Why the checks missed it.** They lost the reply above the browser's network layer.
- **Tests.** `checkRetryWithLostReply` in `check-exception-actions.ts`, and `ExceptionApiTest.retryIdNamesTheSessionOfTheRetry`.
