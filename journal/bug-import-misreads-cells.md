# CSV import refused ordinary numbers, and misread three kinds of cell

- **Found by** an independent tester (a model) of the clients, and one of input files.

| Input | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `1234,75`, `-1234` | Refused | A strict `DecimalFormat` demands its grouping separators | Each locale also parses without grouping |
| The title `Sorted by,SKU` | Taken for the header, and the header for a record | The first row with the named columns won | A second, different row with those names is refused. Choosing the later one would drop the rows between two headers |
| The key `="00731"` | Stored with its formula | Only an apostrophe protected text | Read as the text |
| The key `3.7610425002123456e+17` | Stored as it stood | Only `E+` with few digits counted as rounded | Any such exponent in a key or in text is refused |

- **Why the checks missed it.** Every number of 1,000 or more in the tests had separators, and no title row repeated a column name.
- **Test.** `CsvSourceTest`: `readsLocalizedNumbers`, `readsSpreadsheetVariantsAlike` and `refusesWithLineAndCause`.
