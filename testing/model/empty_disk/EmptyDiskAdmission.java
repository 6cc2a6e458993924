/*
 * Admission of restarted Raft members, with any number of empty disks and one old disk at a time.
 *
 * Run:
 *   java EmptyDiskAdmission.java VARIANT ELECTIONS RESTARTS [OPTION...]
 *     --atomic-reports  a member collects its three reports in one step (far fewer states)
 *     --no-old-disk     disks are intact or empty
 *     --recovery        also checks liveness from every state, for every set of running members
 *
 * Rule, in addition to restart_rule.pml. A member that starts with an empty disk is durably
 * "flagged" until it has caught up: it is admitted, and its synced log has reached its floor. A flagged
 * member's report counts for nobody. A flagged member counts only reports of members that have caught
 * up since their own start. A report is discarded when its sender's next incarnation becomes known.
 * Founding leaves all five disks unflagged.
 *
 * Properties. One leader per term, and one committed value at index 1. With --recovery, the running
 * members commit again whenever down + flagged + (1 if any other has not caught up) <= 2.
 *
 * Abstracts away. A log is the term of its last entry, so "halfway through catching up" means admitted
 * but below the floor. A request and its reply are one step, and the reply may be lost; counted replies
 * and reports can become arbitrarily stale. No membership change. States are stored as 64-bit hashes.
 * Without --recovery, states that cannot lead to a violation within two elections are pruned.
 * The symmetry reduction is sound but not canonical, so counts can vary slightly between runs.
 */
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;

/** A breadth-first search of all states. */
public class EmptyDiskAdmission {
  record Trace(Trace parent, String format, byte first, byte second) {
    String formatSteps() {
      return (parent == null ? "" : parent.formatSteps())
          + "\n    "
          + format.formatted(first, second);
    }
  }

  record Node(long[] words, Trace trace) {}

  static boolean addFingerprint(AtomicLongArray table, long fingerprint) {
    for (int slot = (int) fingerprint; ; slot++) {
      long previous = table.compareAndExchange(slot & table.length() - 1, 0, fingerprint);
      if (previous == 0 || previous == fingerprint) return previous == 0;
    }
  }

  public static void main(String[] arguments) {
    Options.variant = Variant.valueOf(arguments[0]);
    Options.maxElections = Integer.parseInt(arguments[1]);
    Options.maxRestarts = Integer.parseInt(arguments[2]);
    Options.allowsOldDisk = !List.of(arguments).contains("--no-old-disk");
    Options.checksRecovery = List.of(arguments).contains("--recovery");
    Options.hasAtomicReports = List.of(arguments).contains("--atomic-reports");
    if (Options.maxElections > (Options.checksRecovery ? 2 : 3))
      throw new IllegalArgumentException(
          "maxElections " + Options.maxElections + " overflows the 2-bit term");
    State initial = StateCodec.unpackState(new long[State.SIZE + 1]);
    for (int index = 0; index < State.SIZE; index++) {
      initial.members[index].admitted =
          Options.variant == Variant.FOUND_ON_ONE_DISK
                  || Options.variant == Variant.FOUND_ON_FIVE_DISKS
              ? 0
              : 1;
      initial.members[index].flagged =
          Options.variant == Variant.FOUND_ON_ONE_DISK && index > 0 ? 1 : 0;
    }
    if (Options.checksRecovery) new Liveness(initial).checkRecovery();
    AtomicLongArray visited = new AtomicLongArray(1 << Integer.getInteger("tableBits", 27));
    addFingerprint(visited, new StateCodec(initial).computeFingerprint());
    AtomicReference<String> failure = new AtomicReference<>(initial.violation);
    List<Node> frontier = List.of(new Node(new StateCodec(initial).packState(), null));
    long stateCount = 0;
    while (!frontier.isEmpty() && failure.get() == null) {
      stateCount += frontier.size();
      if (stateCount + frontier.size() > visited.length() * 0.9)
        throw new IllegalStateException("raise -DtableBits: " + stateCount + " states");
      frontier =
          frontier.parallelStream()
              .<Node>mapMulti(
                  (node, output) -> {
                    if (failure.get() != null) return;
                    State state = StateCodec.unpackState(node.words);
                    state.listSteps(
                        (format, first, second, action) -> {
                          State next = state.createCopy();
                          action.accept(next);
                          next.resetUnusedIncarnations();
                          if (next.violation == null
                              && !Options.checksRecovery
                              && !next.canViolateSafety()) return;
                          if (next.violation == null
                              && !addFingerprint(
                                  visited, new StateCodec(next).computeFingerprint())) return;
                          if (next.violation == null && Options.checksRecovery)
                            new Liveness(next).checkRecovery();
                          Trace trace = new Trace(node.trace, format, (byte) first, (byte) second);
                          if (next.violation != null)
                            failure.set(next.violation + trace.formatSteps());
                          output.accept(new Node(new StateCodec(next).packState(), trace));
                        });
                  })
              .toList();
    }
    System.out.printf(
        "%s: %d states, %s%n",
        String.join(" ", arguments),
        stateCount,
        failure.get() == null ? "holds" : "VIOLATED: " + failure.get());
  }
}
