# The unprotected mark blocked a site node's main loop

- **Found by** simulator seed 16, after a change of timing.
- **Symptom.** A node with a blocked disk got a query's reply from an unprotected commit group. It stopped entirely, and so never reported that it was not ready.
- **Cause.** `UnprotectedMark` synced its file on the main loop.
- **Fix.** The store's loop writes and deletes the file. A query's reply is used once that has finished, and a snapshot's chunk follows the mark on the same loop.
- **Test.** The simulator's check of progress under `blocked_site_disk`.
