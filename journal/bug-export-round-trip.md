# Importing an unedited export changed records

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** After `export --fields` and `import --key '{key}'`, objects and booleans were text, `""` was null, and `lotNumber` had a twin `lotnumber`. The key `stock/A100 ` was copied to `stock/A100`, which doubled its stock.
- **Cause.** The importer treated an export like a hand-made file: it trimmed cells, lower-cased names and took untyped cells for text. The row's digest then differed, so it counted as edited. The export also wrote one cell for two values.
- **The same mistake elsewhere,** found by reading and by the property test:
  - `--partition NAME` stored the column `partition` as a field.
  - A whole-record export with `--key` replaced each record by `{"value": ...}`, in CSV and in JSON Lines.
  - `--fields value` without `--key` merged that field's members into the record.
  - A stored record could have 512 KiB and an imported one 256 KiB, so some exports could not be loaded.
- **Fix.** No two values share a cell: empty text, and text that starts with `{` or `[`, get an apostrophe too. The importer reads a row by the inverse rule, and if the digest matches, the row is unedited and has its exact types.
  In an edited row, names, keys and text are exact, and an untyped number, boolean or JSON value is refused. `exported_version` now always shows that `--fields` was used.
- **Rejected.** A digest for each cell would lengthen every row, and is not needed: an edited row applies only if its record has not changed.
- **Cost.** A `--fields` file of release 0.2.0 cannot tell empty text from null, so it must be exported again.
- **Why the checks missed it.** The round trip was tested with one lower-case text field.
- **Test.** `ExportRoundTripTest`, with 300 seeds over both formats.
