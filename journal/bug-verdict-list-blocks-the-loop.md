# A list of verdicts is encoded on the main loop

- **Found by** the developer (a model) who [moved the other long reads to workers](bug-long-reads-block-the-loop.md). Open.
- **Symptom.** A node's other requests wait while it encodes a list of verdicts with megabytes of results. The delay has not been measured.
- **Cause.** The encoding asks the service whether each verdict is unprotected, which only the main loop may do. From reading, a dry run's reply is also encoded there, and a page of 10,000 groups of exceptions holds all its entries in memory.
- **Possible fix.** Read the marks first, and pass both replies to `PageEncoder`.
- **Test.** `VerdictStreamTest.largeListOfVerdictsIsEncodedOnAWorker`, an expected failure.
