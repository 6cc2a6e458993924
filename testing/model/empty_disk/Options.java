/** The command line of one search. It is set once, before the search starts. */
final class Options {
  static Variant variant;
  static int maxElections, maxRestarts;
  static boolean allowsOldDisk, checksRecovery, hasAtomicReports;

  private Options() {}
}
