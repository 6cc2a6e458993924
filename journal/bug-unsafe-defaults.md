# Three defaults were unsafe

A reading of the manual found them. Each needed an option for the safe behaviour.

| Default | Harm | Fix | Test |
| --- | --- | --- | --- |
| `revoke` ran a token's pending writes | A thief's writes at a cut site committed | The admin chooses, in the command and in a direct call | `CredentialScenarios` |
| Resolving or reopening by a filter needed no digest | Another node, or a later moment, selects entries that nobody saw | The node refuses it | `ExceptionApiTest`, `CommandLineTest` |
| `/metrics` needed no token from loopback | A reverse proxy on the node's machine exposed it | Only a node without TLS, which listens on loopback alone, needs none | `ClientSecurityTest` |

Rejecting all pending writes by default would be unsafe too: it discards the shift of a worker whose scanner was merely lost. So `revoke` has no default.
Only the accepting node checks the choice, so stored calls keep their verdicts.

A request that names its entries by CSN needs no digest, since it can change no other entry. `oxbow exceptions` could fetch the digest itself, but that digest would cover entries that its user has not seen.
