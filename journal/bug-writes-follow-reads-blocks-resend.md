# A lost write that follows reads could never be resent

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A lone node acknowledged a `writes_follow_reads` write and lost its disk. Every resend got `session_ahead`, and all later writes waited behind it, in both clients.
- **Cause.** The resend carried the current token, which names the write itself, by a mark and, after any read, by its vector. The write waited for itself.
- **Fix.** The clients store the tokens of the submission in the write's new field `read_token`. A site node accepts the write if its view covers either those or the request's token. The second case keeps `dropReadGuarantees` a way out.
- **Rejected.** Ignoring the write's own mark fails once the scanner has read anything, and for marks of later sessions. Ignoring the token of any resend would break the order that was asked for.
- **Cost.** Such a write is longer by its tokens, in the outbox and on the wire. A node of release 0.2.0 refuses the field, so the write waits for that node's upgrade.
- **What remains.** A write that was submitted after the client had read a write that is now lost waits for `dropReadGuarantees`, as its reads do. So does one that an older client stored, or that is resent to a commit node.
- **Why the checks missed it.** No simulated scanner sets `writes_follow_reads`.
- **Test.** `ResentWriteTest.writeThatFollowsReadsIsAcceptedIfTheTokenOfItsSubmissionIsCovered`, `DeliveryTest.writeThatFollowsReadsCarriesTheTokenOfItsSubmission`, and its twin in `write-identity.test.ts`.
