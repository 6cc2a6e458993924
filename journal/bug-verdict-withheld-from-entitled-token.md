# A token for both sites got a withheld result

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Once the second site had uploaded a resent write, it answered `{"withheld": true}` to a token that was valid at the first site too.
- **Cause.** A site's copy of another site's verdict is withheld by the site's rights, and was served whatever the token's rights.
- **Fix.** A connected site asks the commit group for such a verdict, in look-ups, lists and retries (`CopiedVerdicts`). A cut site still has only its copy.
- **Cost.** One query for each withheld verdict that is returned.
- **Why the checks missed it.** The tests read such a verdict either without a second copy, or with a token for one site.
- **Test.** `DuplicateWriteTest.tokenOfBothSitesGetsTheResultThatTheSecondSiteMayNotHold`.
