# reserve_oldest_pallet ignored imported pallets

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** An import stored `2026-03-01` as `received_at`, and exited with 0. `reserve_oldest_pallet` granted a newer pallet, and then none. A numeric `sku` did the same, and a pallet with a numeric `location` could not move.
- **Cause.** `pallet_rule` checked no type, and a failed index expression gives no entry.
- **Fix.** The rule rejects such a field, unless the record already has that value, so stored pallets can still be edited. A time without an offset is ambiguous, so it is not converted.
- **Cost.** Such a file must be corrected. Pallets that are already stored take part only once an import has corrected them.
- **Why the checks missed it.** The tests imported only well-formed times.
- **Test.** `ImportedPalletTest`.
