# Commands exited with 0 after their output was cut short

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** On a full disk, `log --json > file` wrote 72 of 500 writes, printed no message and exited with 0. So did `watch` and `scan`.
- **Cause.** `PrintWriter` hides I/O errors. Three commands took any error for a closed pipe, and the others never asked.
- **Fix.** One check after every command: if standard output failed, the status is 1, with a message. The writer uses the descriptor and not `System.out`, which would hide the error too.
- **Cost.** A reader that closes the pipe early, as `head` does, now also gives status 1. Java can tell that case only by the error's localized text.
- **Why the checks missed it.** The tests gave commands a `StringWriter`.
- **Test.** `CommandLineTest.commandFailsIfItsOutputIsLost`.
