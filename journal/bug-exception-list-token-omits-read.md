# The token of an exception list could omit what the list had shown

A regression of [the stamps in marks](bug-shared-token-reads-stale.md).

- **Found by** a review (by a model) of that fix, and shown at the HTTP server with a fake service.
- **Symptom.** A supervisor listed exceptions with the token of another principal's tentative write. If that write was the view's last entry, the returned token had no read vector.
  Once the writer had the verdict of a resend, nothing in the token stood for the other tentative resolutions that the list had shown.
- **Cause.** `Route.readsView` omitted both lists, so `ForeignMarks` took the stamp out of the vector again.
- **Fix.** Both count as reads. No other route returns a token with the vector of a view that it has shown.
- **Cost.** As after a read of records, the token then waits for that copy.
- **Why the checks missed it.** The test of a read with a stamp used only a record.
- **Test.** `ClientSecurityTest.keepsAnotherPrincipalsStampInTheVectorOfAListOfExceptions`.
