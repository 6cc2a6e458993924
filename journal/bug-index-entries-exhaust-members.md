# One `put_records` under many indexes exhausted every member's heap

- **Found by** an independent tester (a model) of the core.
- **Symptom.** With 32 indexes, three writes of 170,000 empty records ended all five members with `OutOfMemoryError`. That happened in one of three runs.
- **Cause.** The limits on a write's index entries counted steps and bytes read, but not entries, and the memory budget is tested only between writes. Each write had 5.4 million effects.
- **Fix.** A write that changes over 262,144 entries is rejected with `limit_exceeded`. That is four times what 1,024 records can change under 32 indexes, and so more than any chunk of an import. Writes that an earlier release accepted keep their verdicts.
- **Cost.** A larger `put_records` must be split.
- **Why the checks missed it.** Each limit was tested alone.
- **Test.** `IndexTest.writeWithTooManyEntriesIsRejected`.
