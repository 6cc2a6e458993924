# An export with a booking at an unlisted dock could not be loaded elsewhere

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `set_docks` had dropped a dock that kept a booking. An import of the export stopped at that booking with `invalid_record`.
- **Cause.** `booking_rule` took every booking that is new to a partition for a new request, and the import loads the dock list first.
- **Fix.** The list does not apply to a new record that has a `holding_id`, since that booking was granted before.
- **Cost.** An admin can bypass the list with that field. A booking that release 0.1.0 made has none, and needs its dock listed during the import.
- **Why the checks missed it.** No exported partition had changed its dock list.
- **Test.** `ImportRuleTest.exportedBookingMayBeAtADockThatIsNoLongerListed`.
