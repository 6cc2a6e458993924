# Given-up writes return from an absent site, if the next backup predates the authorization

This bug is open.

- **Found by** simulator seed 29, and a review (by a model) of the checker's exemption for it.
- **Symptom.** A site is cut or retired while `authorize-history` gives up its receipt of 999. The next restore uses the same backup or an older one. Its recovery commits the receipt again, and no list has it. A backup from after the authorization avoids this.
- **Cause.** The authorization is a record of the history that the second restore discards. The site never followed that history, so it reports as for any lost write.
- **Left to try.** No fix was attempted, because it changes the reports, the staged records and their replay. The nodes that followed the authorization have its record. They would report it, and the group would drop the staged writes whose CSNs it gave up. A write without a verdict has no CSN, so the group would also have to send the record to the absent site before that reports. If no reporting node followed the authorization, no fix is possible.
- **Test.** `RetiredSiteRecoveryTest.givenUpWriteDoesNotReturnFromAnAbsentSite`, whose cases with the same backup are expected to fail.
