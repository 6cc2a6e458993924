# `write --dry-run --json` printed `APPLIED`

The command passed an API record to its own JSON mapper, which printed an enum by its Java name and kept null fields. It now prints the record as the API maps it.
The commands' own mapper writes enums in lower case too, so no other report can repeat this. `JavaClientTest` checks the output.
