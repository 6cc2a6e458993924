# In a browser, a resolution that committed reported no change

- **Found by** an independent tester (a model) of the fix in [bug-browser-repeats-retry.md](bug-browser-repeats-retry.md).
- **Symptom.** The connection closed before the reply. `resolveExceptions` returned a count of 0, and the dashboard said "Nothing is left to be resolved" and had no Undo.
- **Cause.** Chromium repeated the request, which then matched no open exception.
- **Fix.** Both send a random `request_id`. The node keeps the selection and the writes under it, and a repetition resends those writes. Reopening does the same.
- **Cost.** Memory for up to 100,000 entries. A restart loses them, but a browser's repetition then finds no node and reports an unknown outcome. Nodes of earlier releases refuse the field.
- **Why the checks missed it.** They repeated only the retry.
- **Tests.** `ExceptionApiTest.repeatedRequestIdGetsTheChangeOfItsFirstRequest`, and `checkRepeatedResolutionAndUndo` in `check-exception-actions.ts`.
