# One unusual number stopped every commit node

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A scanner sent `10e999999999` to a procedure that passes it to a scheduled call. When the call was due, all five members exited, and again after each restart.
- **Cause.** The call's result decodes its arguments and encodes them again. `BigDecimal` prints that number with ten exponent digits, and a 100-character one with 104 characters. The encoder refused both, inside an execution.
- **Fix.** The encoder moves the point until the text fits, so every decoded value can be encoded, at every place that does so. A number that was encoded before keeps its bytes, so no stored command changes. A group that such a command has stopped should pass it after the upgrade; that was not run.
- **Why the checks missed it.** The round trip was tested from JSON and back, not through Java objects at the limits.
- **Test.** `ValuesTest.everyDecimalSurvivesDecodingAndEncoding`.
