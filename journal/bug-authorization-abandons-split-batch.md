# A recovery loses the kept part of a batch that an `authorize-history` had split

This bug is open.

- **Found by** a developer (a model), as a limit of [a fix](bug-authorization-abandons-kept-writes.md), and reproduced in the simulator.
- **Symptom.** The fork point of a restore without a recovery lies between two writes of one batch. The first is kept, and its verdict expires. A second restore starts from before it. Its recovery omits the write, and no list has it. A backup from after the authorization avoids this.
- **Cause.** The fork vector counts whole entries, and covers only those that had run to their end. A node abandons the rest.
- **Left to try.** No fix was attempted, because it changes two stored formats. The restore would record how many writes of each interrupted entry had run, and `site.log.LeftHistory` would keep that index with its vector. Keeping the whole entry would bring back its given-up writes.
- **Test.** `RecoveryRetentionTest.expiredWriteOfABatchThatAnAuthorizationKeptIsRecovered`, whose split case is expected to fail.
