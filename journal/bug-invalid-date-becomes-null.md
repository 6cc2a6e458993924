# The TypeScript client sent an invalid Date as null

- **Found by** an independent tester (a model) of the clients, from the code. A unit test confirmed it.
- **Symptom.** `expires_at: new Date("tomorrow")` was sent as `null`, which stands for no expiry.
- **Cause.** `Date.toJSON` returns `null` for an invalid date, before `formatJson` sees the value.
- **Fix.** `formatJson` throws a `RangeError` that names the field, as it does for `NaN`.
- **Why the checks missed it.** They passed only valid dates.
- **Test.** `encoding.test.ts`.
