# A new version that reordered its observations ended the retry of earlier calls

- **Found by** a review (by a model) of the promises. It is a regression of [the fix for later holdings](bug-retry-acts-on-later-holding.md).
- **Symptom.** The latest version of a custom procedure had dropped, reordered or inserted a variable of `observe` anywhere but at its end. An earlier call's exception then had no retry, although it had stored every value that was needed.
- **Cause.** Values are stored by position, and the two lists of names had to begin alike.
- **Fix.** The catalog has the called version's names, so `RetryObservations` matches the values by name. With `observe_when_deferred`, a new variable gets its value from the empty view, as one at the end does. Stored formats and execution are unchanged.
- **What has no retry, and why.** Without that option, a new variable's value at the original's acceptance was stored nowhere, so the [argument for holdings](bug-old-exception-has-no-retry.md) applies. A renamed variable counts as new.
  If the lists differ and one defines a name twice, the match is ambiguous.
- **Cost.** None was measured.
- **Why the checks missed it.** The test of another version had one variable.
- **Test.** `RetryTest.retryTakesItsOriginalsObservationsByName`.
