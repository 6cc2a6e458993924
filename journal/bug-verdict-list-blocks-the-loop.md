# A list of verdicts was encoded on the main loop

- **Found by** the developer (a model) who [moved the other long reads to workers](bug-long-reads-block-the-loop.md).
- **Symptom.** A node's other requests waited while it encoded a list of verdicts with megabytes of results. The delay was not measured.
- **Cause.** The encoding asked the service whether each verdict is unprotected, which only the main loop may do. The pages of a verdict stream, the reply to a batch and that to a dry run were encoded there too.
- **Fix.** The loop reads the marks first, and `PageEncoder` encodes all four on its worker from 16 KiB on. The budget for responses never refuses a batch's reply, since its writes have been accepted.
- **Test.** `VerdictStreamTest.largeListOfVerdictsIsEncodedOnAWorker` and `largePageOfAStreamIsEncodedOnAWorker`. The threads of the other two replies have no test.
- **Cost.** Such a reply takes two thread switches, and may wait for one page of each other principal. A large dry run now counts against `http.max_response_bytes`.
- **Not changed.** From reading, a page of 10,000 groups of exceptions holds all its entries in memory.
