# A commit node runs a batch's linked write after refusing its predecessor

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** In one batch at headquarters, `first/1` was refused, and `second/2`, which names it as `previous`, committed. A site refuses both.
- **Cause.** The member's validation and the execution each tested only the write's own session.
- **Fix.** Both also test the session that the link names. The execution does so from command version 5 on.
- **Test.** `AdmissionTest.linkedWriteIsRefusedAfterItsPredecessor`.
- **Cost.** None.
