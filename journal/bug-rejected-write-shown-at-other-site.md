# A write that was rejected through another site showed as applied

- **Found by** an independent tester (a model) of the whole system under load.
- **Symptom.** A view past the rejection still ran the site's own copy, while a look-up at that node said `rejected`.
- **Cause.** A site hides its copy when a session mark arrives, and only the partitions of a write's effects got one. A rejection has none.
- **Fix.** Commands of version 3 mark every partition that a write has used. For a write that did not run, they mark those that its arguments name, or else those that its site may write.
- **Cost.** One hidden record for each session and partition in a command; see [the related bug](bug-roaming-write-shown-twice.md).
- **Why the checks missed it.** The oracle asked only whether a *committed* write ran again. It now asks that of every decided write.
- **Test.** `DuplicateWriteTest.copyIsHiddenIfTheWriteWasRejectedThroughAnotherSite` and `copyIsHiddenIfItsDependencyWasRejectedThroughAnotherSite`.
