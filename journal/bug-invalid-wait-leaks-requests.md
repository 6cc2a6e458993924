# Writes with an invalid `wait_ms` used up a node's request limit

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Each such write got 400, and kept one of `http.max_in_flight_requests`. After 10,000 of them, an idle node answered every client with 429 until it restarted.
- **Cause.** The parameter was parsed between taking the lease and registering its release.
- **Fix.** It is parsed first. The other leases of the HTTP layer were read for the same gap, and have none.
- **Why the checks missed it.** No test of bad input looked at what a refusal leaves behind.
- **Test.** `HttpLimitsTest.refusedWriteKeepsNoShareOfTheRequestLimit`.
