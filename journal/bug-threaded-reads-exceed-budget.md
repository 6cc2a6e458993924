# Without io_uring, a batch of cold reads exceeds its memory budget

- **Found by** an independent tester (a model), on real processes whose seccomp filter forbade io_uring.
- **Symptom.** One batch of 1,000 calls each read another uncached record of 480 KB. In two of two runs, one or two members with a heap of 400 MB ended with `OutOfMemoryError`. None did in one run with io_uring, or in one after the fix. It was not tried with the default heap of 3 GB.
- **Cause.** `StoreFetcher` splits a batch over up to 32 threads, and each deducted its bytes from the shared budget only after its whole slice. Threads that started together each read up to the whole budget: 512 MiB in place of 16 for one command. The test ran the slices one after another.
- **Fix.** A task stops at 256 KiB, and a further task continues its slice while the budget lasts. A batch then exceeds its budget by at most that size and one record for each thread.
- **Elsewhere.** Speculation, hints, supplied values and their verifier all read through this class.
- **Test.** `StoreFetcherTest.oneTaskReadsFewLargeRecordsAndLeavesTheRestToFurtherTasks`.
- **Cost.** Without io_uring, a slice of large records probes the filters again for its remaining keys after each 256 KiB. No verdict or format changes.
