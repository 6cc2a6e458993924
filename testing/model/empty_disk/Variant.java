/** The rule, and the weakened or extended forms of it that testing/model/check compares. */
enum Variant {
  FULL_RULE,
  NO_FLAG, // An empty disk sets no flag.
  FLAG_IGNORED_BY_UNFLAGGED, // Only a flagged member ignores flagged reports.
  ANY_UNFLAGGED_REPORTER, // A flagged member counts every unflagged report.
  FLAG_NOT_DURABLE,
  FLAG_CLEARED_AT_ADMISSION,
  KEEP_SUPERSEDED_REPORTS, // A report outlives the incarnation that sent it.
  OVERRIDE_UNFLAGGED, // An operator admits unflagged members without reports.
  OVERRIDE_ANY, // The same for flagged members too.
  FOUND_ON_ONE_DISK, // create-group writes one disk; the other four are flagged.
  TERM_ZERO_CLEARS_FLAG, // Founding shortcut: an unflagged peer at term 0 clears the flag.
  FOUND_ON_FIVE_DISKS // The full rule, starting from five unflagged, unadmitted members.
}
