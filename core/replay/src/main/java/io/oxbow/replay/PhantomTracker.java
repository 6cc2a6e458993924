package io.oxbow.replay;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.Stamp;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The part of a {@link ScopedPass} that finds phantoms. Once a row may have appeared under a
 * prefix, its {@linkplain RangeGuards guard} is <em>dirty</em>, and the pass visits each later
 * reader of that prefix. A visit lists the interval that the write covered, and runs it again only
 * if a row there is one that it did not read. While no write has read a range, all this does
 * nothing. Owned by the view's thread.
 */
final class PhantomTracker {
  private final WriteTable writes;
  private final AccessTable accesses;
  private final KeyTable keys;
  private final RangeGuards guards;
  private final RangeViews ranges;
  private final RecordReader publishedBase;
  private final RecordReader nextBase;
  private final Set<Integer> dirtyGuards = new LinkedHashSet<>();

  PhantomTracker(TailTables tables, RecordReader publishedBase, Rebase rebase) {
    writes = tables.writes();
    accesses = tables.accesses();
    keys = tables.keys();
    guards = tables.guards();
    ranges = tables.ranges();
    this.publishedBase = publishedBase;
    nextBase = rebase.base();
    if (isActive() && (rebase.changes() == null || rebase.isFullReplay())) {
      ranges.clear();
      dirtyGuards.addAll(guards.listGuardNodes());
    }
  }

  void onBaseChange(Rebase.Change change) {
    if (isActive() && change.value() != null) {
      ranges.addKey(change.key());
      List<Integer> guardNodes = guards.findGuardNodes(change.key());
      if (!dirtyGuards.containsAll(guardNodes) && publishedBase.read(change.key()) == null) {
        dirtyGuards.addAll(guardNodes);
      }
    }
  }

  /** Call it before a committed write's {@code writer} leaves its chain. */
  void onCommittedWriter(int writer) {
    if (!isActive() || !accesses.matchesOutput(writer, null)) {
      return;
    }
    RecordKey key = RecordKey.wrap(keys.loadKey(accesses.getKeyNode(writer)));
    List<Integer> guardNodes = guards.findGuardNodes(key);
    // A deletion that commits as predicted uncovers nothing.
    if ((!guardNodes.isEmpty() || ranges.coversKey(key))
        && (!accesses.isFirstOfChain(writer) || nextBase.read(key) != null)) {
      ranges.addKey(key);
      dirtyGuards.addAll(guardNodes);
    }
  }

  /** Queues the first reader of each guard that the rebase's commits and changes made dirty. */
  void startVisits() {
    dirtyGuards.forEach(guardNode -> enqueueReader(accesses.getNextWriter(guardNode, NULL)));
  }

  /** Returns whether a row that the write did not read is now in an interval that it covered. */
  boolean hasPhantom(AccessSet visit) {
    if (guards.isEmpty()) {
      return false;
    }
    for (KeyAccess access : visit.getAccesses()) {
      RecordKey key = visit.getKey(access);
      if (RangeGuards.isGuard(key)) {
        RecordKey end = RecordKey.wrap(Objects.requireNonNull(accesses.loadOutput(access.oldNode)));
        // A listing as long as all accesses has a key that was not read.
        int limit = visit.getAccesses().size();
        for (RecordKey found : visit.listInputKeys(RangeGuards.getPrefix(key), end, limit)) {
          KeyAccess old = visit.findAccess(found);
          if (old == null || !accesses.isRead(old.oldNode)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Call it before the new accesses of the write with {@code stamp} replace its old ones. */
  void onChangedEffects(AccessSet visit, Stamp stamp) {
    if (!isActive()) {
      return;
    }
    for (KeyAccess access : visit.getAccesses()) {
      if (mayUncoverRow(access) && !RangeGuards.isGuard(visit.getKey(access))) {
        ranges.addKey(visit.getKey(access));
        for (int guardNode : guards.findGuardNodes(visit.getKey(access))) {
          if (dirtyGuards.add(guardNode)) {
            enqueueReader(accesses.findWriterAfter(guardNode, stamp));
          }
        }
      }
    }
  }

  /** Passes each dirty guard of the visited write on to its next reader. */
  void finishVisit(AccessSet visit, Stamp stamp) {
    if (dirtyGuards.isEmpty()) {
      return;
    }
    for (KeyAccess access : visit.getAccesses()) {
      if (dirtyGuards.contains(access.keyNode)) {
        enqueueReader(accesses.findWriterAfter(access.keyNode, stamp));
      }
    }
  }

  private boolean isActive() {
    return !guards.isEmpty() || !ranges.isEmpty();
  }

  private boolean mayUncoverRow(KeyAccess access) {
    boolean wasWritten = access.oldNode != NULL && accesses.isWriter(access.oldNode);
    boolean wasDeleted = wasWritten && accesses.matchesOutput(access.oldNode, null);
    return access.isWritten ? access.output != null && (wasDeleted || !wasWritten) : wasDeleted;
  }

  private void enqueueReader(int guardAccess) {
    if (guardAccess != NULL) {
      writes.enqueueVisit(accesses.getWriteNode(guardAccess));
    }
  }
}
