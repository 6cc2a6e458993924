# An undo ran an expired write after newer ones that the archive lacked

- **Found by** a review (by a model) of the recovery's code.
- **Symptom.** The archive had stopped for longer than the retention of verdicts. A receipt from that time ran after another session's newer reservation, which was then rejected.
- **Cause.** [An earlier fix](bug-undo-misses-expired-write.md) staged each expired write at the end of the archive's generation, and so behind the reported writes with verdicts too. Only its own session's writes followed it there.
- **Fix.** The leader gives each chunk the last archived CSN, and such a write is staged directly behind that. A stored step lacks the field, and runs as before. So does the report of a node from an older generation, all of whose writes move together.
- **Cost.** In an undo, each leader reads the staged writes that follow the archive once.
- **Why the checks missed it.** The one test whose archive lacked a write had a single session.
- **Test.** `UndoOrderTest`.
