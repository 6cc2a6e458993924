# `FileStore` refused a whole outbox for a torn last line

- **Found by** an independent tester (a model) of the clients, who zeroed an inner block of the last line.
- **Cause.** Only a line without its line feed counted as torn, but a power loss can keep a line's last block and lose an earlier one.
- **Fix.** A last line with a wrong checksum is dropped, as in Java, unless it is the first line. That one is now always a snapshot, written by an atomic rename, also in a new outbox.
- **Cost.** Later damage to the last line passes for a tear.
- **Why the checks missed it.** The test tore lines only by truncation.
- **Test.** "a torn last line is dropped although it has its line feed" and "a damaged snapshot is refused although it is the last line" in `file-store.test.ts`.
