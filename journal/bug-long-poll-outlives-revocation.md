# A long poll returned records after its token was revoked

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A poll of `/v1/changes` returned a record that was written 12 s after its principal had been revoked. A blocked device got the same.
- **Cause.** Only event streams checked the token again after waiting.
- **Fix.** Every `GET` with `wait_ms` checks it again before it answers. A write still gets its verdict, since a 401 would say that it had no effect.
- **Why the checks missed it.** The revocation tests covered new requests and streams.
- **Test.** `ClientSecurityTest.refusesALongPollWhoseTokenWasRevokedWhileItWaited`.
