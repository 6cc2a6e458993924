# A second copy of the mirror filed live writes as lost

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** One copy was paused across a restore. When it resumed, it moved all writes of the new history to `oxbow_lost_writes`.
- **Cause.** It rewound the shared cursor for any `history_forked`, also when only its own session token was from the lost history.
- **Fix.** It rewinds only if the problem's `field` is `after`. A node checks the cursor before the token, so a lost cursor is never hidden.
- **Cost.** None.
- **Why the checks missed it.** Both copies in the test met the restore at the same time.
- **Test.** `PostgresMirrorTest` now pauses one copy across the restore.
