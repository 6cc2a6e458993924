# In Chromium, a local copy took the outbox's space

- **Found by** an independent tester (a model).
- **Symptom.** With a copy at the origin's quota, the device stored about 30 scans.
- **Cause.** The store took `navigator.storage.estimate()` for the free space, but Chromium reports a constant.
- **Fix.** A copy first stores 1 MiB of filler, which an outbox deletes when it meets the quota.
- **Cost.** 1 MiB for each origin with a copy, and one look-up of the filler for each stored page.
- **Test.** `check-browser-storage.ts`.
