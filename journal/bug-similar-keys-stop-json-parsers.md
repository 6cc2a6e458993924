# Similar record keys and long field names stop JSON parsers

- **Found by** independent testers (models), on real processes.
- **Symptom.** An import of keys such as `location/DC1-A10-B20-L05` stopped halfway, and the node then refused other clients' valid scans with 400. `log`, `export` and the mirror stopped for good at such keys, and at one field name of 9,000 emoji.
- **Cause.** Record keys are field names. Jackson keeps one table of names for all parsers of a factory, and throws when many names collide, as names with several counters do. The full table then stayed for later requests. Separately, the node and its readers counted Jackson's limit of 50,000 for a name differently.
- **Options.** Measured with Jackson 2.20.1 alone, on a batch of 100 freight calls and on one object with 100,000 such keys:

  | Factory | A write | The 100,000 keys |
  | --- | --- | --- |
  | As before | 613 to 641 ns | Fails |
  | Without `FAIL_ON_SYMBOL_HASH_OVERFLOW` | 527 to 617 ns | 687 to 843 ms |
  | Without `CANONICALIZE_FIELD_NAMES` | 644 to 744 ns | 11 to 25 ms |

- **Fix.** The node's, the engine's and the clients' factories keep no table, and read a name of any length that a value can have (`Values.createJsonFactory`, `ApiJson`). The outbox's separate factory is gone.
  Without a table Jackson replaces malformed UTF-8 silently. The node validates UTF-8 itself, and a command's JSON file keeps the table without its failure. The remaining factories only write, or read files with fixed names.
- **Test.** `RequestJsonTest.storedValueSurvivesTheRoundTripThroughAClient` and `ApiJsonTest.readsSimilarKeysAndLongNamesAsFields`.
- **Cost.** Up to 0.1 µs for each parsed write. A Java client of an earlier release still fails on such replies.
