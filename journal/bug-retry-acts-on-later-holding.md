# The retry of a rejected pick consumed a later reservation

- **Found by** an independent tester (a model) of the freight rules.
- **Symptom.** A cut site picked SO-1, which headquarters had released, and got `unknown_reservation`. The id was then used for other goods, and Retry consumed those, unlisted.
  Every rejection of a procedure that changes a holding allowed this, except `holding_changed`. A retried stock change also crossed a later count unlisted.
- **Cause.** A retry observed the present state, while its arguments refer to the state that the original saw. The [earlier fix](bug-retried-count-erases-changes.md) refused only some rejection codes.
- **Fix.** A retry has its original's observations. That alone would end the retry of a chain, whose pick observed the id of a reservation that never committed. So a retry also has its original's `write_id()`.
  Observations are stored by position, so there was no retry if the latest version observed other names. They are [now matched by name](bug-reordered-observations-have-no-retry.md).
- **Gaps of the first version,** which a second tester found. The original's observation hid an expiry that the retry's node had seen, so a retry's first execution now also runs on fresh observations (`RetryTest`).
  A deferred original may have observed no holding, so the pack refuses its retry. The retry of a resent write keeps that write's first site.
- **Rejected.** Refusing every retry of these procedures ends the chains too. Letting each procedure observe `write_id()` needs no new format, but adds 7 bytes to every reservation, and leaves custom procedures unprotected.
- **Cost.** Write format 4, with 8 more bytes in a retry, and so link protocol 4. It also [refused too many retries](bug-old-exception-has-no-retry.md).
- **Why the checks missed it.** No test reused an id between a rejection and its retry.
- **Tests.** `CommandLineTest.retryActsOnlyOnTheHoldingThatItsWriteSaw`, `ExceptionApiTest.retryNeedsAnObservationForEachOfTheLatestVersions` and `WriteTest.onlyARetryOfVersion4HasTheIdOfItsOriginal`.
