# An exception's causes showed what the caller may not read

**Found by** a model that listed the manual's promises; the manual said so itself.

**How it showed.** A write of headquarters or of another site can list an exception at a site, with a cause whose message and details quote any record that the write read. The entry withheld its arguments and result from a token that may not read those partitions, but showed its causes. A search ran over them too.

**Cause.** `ExceptionEntry` filtered only the verdict.

**Fix.** The same rule now covers the causes. A withheld cause keeps its code, and the partition and key that it names if the caller may read that partition, so a supervisor still learns which holding was overridden. Filters, groups and texts all read the filtered entry.

**Cost.** Such a supervisor no longer sees the cause's message. A site's nodes still store the whole record.

**Why the checks missed it.** It was the documented behaviour.

**Test.** `ExceptionApiTest.causeShowsOnlyItsRecordIfItsWriteUsedAnUnreadablePartition`.
