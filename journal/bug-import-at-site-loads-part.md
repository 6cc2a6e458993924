# A refused import at a site loaded part of its file

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Line 3 named a partition that the site may not write. The row before it committed, the error named no line, and the corrected file booked that row again.
- **Cause.** The check of the whole file ran as if headquarters accepted the calls. With `--allow-unknown-partition` it skipped the rights altogether.
- **Fix.** The check uses the site of the node that gets the import, for calls and for records. The role needs no check, since only an admin can read the catalog that it uses.
- **What no check can see** is a right that ends during the import, or a partition that a procedure computes from stored records. That refusal now names its line. The same command resumes there.
- **Why the checks missed it.** Every import test used headquarters.
- **Test.** `CommandLineTest.importAtASiteIsCheckedWithThatSitesRights`.
