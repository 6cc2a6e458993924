# An import resent an acknowledged chunk without its observations

- **Found by** an independent tester (a model) of the freight rules.
- **Symptom.** An isolated node acknowledged an import of 10 units, and was killed. Another site had reserved 10 meanwhile. The command failed over, and the second copy erased that reservation's effect, unlisted.
- **Cause.** The [fix for resent writes](bug-resent-write-observes-again.md) changed the clients' sessions, and the importer sends its batches itself.
- **Fix.** It keeps each chunk's first observations until the verdict. `WriteBody` has the field, so other callers of `sendBatch` can do the same.
- **What remains.** A second command keeps nothing of the first. If it reaches a node without the first copy, it counts the stock as of that moment, as any new import does.
- **Cost.** None.
- **Test.** `ChunkUploaderTest`.
