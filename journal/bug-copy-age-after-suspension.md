# A local copy understated its age

**How it showed.** A device was suspended for 10 s during its long poll, and reached no node after it woke. A read showed a superseded value with an age of 0.5 s.

**Cause.** Both clients dated a page when they processed it. The page had waited in the socket.

**Fix.** A page is dated when it is requested. The age is now never too low, and a connected copy's can reach 8 s. Adding the request's wait would halve that, but a page can return at any time within the wait.

**Test.** `DeviceFilesTest.ageIncludesTheTimeForWhichAPageWasUnderWay`, and its twin in `local-copy.test.ts`.
