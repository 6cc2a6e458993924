# An open stream got a second HTTP response after a restore

- **Found by** a review (by a model) of the HTTP server.
- **Symptom.** A watch or log stream whose node followed a restore ended without the `error` event.
- **Cause.** `Exchange.refuseAcrossFork` wrote a whole response, also after the head of a stream.
- **Fix.** The stream ends with an `error` event that has `history_forked` and `fork_csn`.
- **Cost.** None.
- **Why the checks missed it.** The tests opened their streams after the restore.
- **Test.** `HistoryForkTest.endsAnOpenStreamWithAnErrorEvent`.
