# The dashboard offered Retry for a call with invalid arguments

- **Found by** an independent tester (a model), with a queued receipt of 0 units.
- **Symptom.** The exception had a Retry button, and the node refused each retry with 400.
- **Cause.** `retryable` did not consider that a refused call is listed without having passed validation.
- **Fix.** A call that was rejected as `invalid` or `unknown_procedure` is retryable only once an open version accepts its arguments. Until then a retry gets `failed_precondition`.
- **Cost.** Listing such an entry checks its arguments.
- **Test.** `ExceptionApiTest.refusedCallIsRetryableOnceAnOpenVersionAcceptsIt`.
