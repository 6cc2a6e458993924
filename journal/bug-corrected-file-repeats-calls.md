# A corrected file of calls repeated its unchanged rows

An import's sessions are named after the whole file. After one corrected row, `import --procedure receive_stock` thus added every other row's units again. The manual warned of it.

`CallLedger` records the hash of each call before it is sent, and erases that of a rejected one. A new import that has a recorded call is refused, and `--run` with a new name overrides that.
It asks and does not skip: Monday's and Tuesday's files may both receive five units of one SKU.

| Where to remember the calls | Outcome |
| --- | --- |
| A session for each row, named after its content | Exact on every machine, but it skips Tuesday's receipt, and asking first takes a request for each row |
| A session for each of the 32 smallest row hashes | Finds a corrected file, but misses a short file that has one old row |
| The write log | Keeps hours, is not at sites, and must be scanned |
| A file on the user's machine | Chosen. It is exact, but does not cover another machine or account |

An independent tester (a model) found two faults in the first version:

- It hashed a row's cells, so an added empty column or another spelling of a time hid a repetition. It now hashes the arguments without nulls, and with each time in one spelling.
- It counted a call as made once it was about to be sent. After an interruption, its advice to remove those rows lost them. It now asks the node about each call without a recorded verdict.

`CommandLineTest.correctedFileRepeatsNoCall` and `callThatNeverArrivedMayBeImportedAgain` check it.
