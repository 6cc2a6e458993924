package io.oxbow.site;

import io.oxbow.engine.Execution;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.Write;
import io.oxbow.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Accepts the requests that arrive in one turn of the loop together, so that their writes share
 * entries. The log, the peers and the commit group each have a fixed cost per entry. It adds no
 * timer, and the server's limit on requests in flight bounds it.
 *
 * <p>Requests of more than one entry take the loop one after another, for one entry in each turn,
 * so however many there are, a small request waits for at most one entry. Owned by the main loop.
 */
final class AcceptanceQueue {
  private static final int MAX_ENTRY_BYTES = 64 << 10;

  /**
   * The turns for which large requests yield to one rebase. It has to visit every write that is
   * appended while it runs, so it costs less if it ends first.
   */
  private static final int MAX_YIELDED_TURNS = 256;

  private final Replica replica;
  private final EventLoop mainLoop;
  private final Runnable onEntryClosed;
  private List<WriteAcceptance> requests = new ArrayList<>();
  private final ArrayDeque<WriteAcceptance> largeRequests = new ArrayDeque<>();
  private int entryBytes;
  private int yieldedTurnCount;

  AcceptanceQueue(Replica replica, EventLoop mainLoop, Runnable onEntryClosed) {
    this.replica = replica;
    this.mainLoop = mainLoop;
    this.onEntryClosed = onEntryClosed;
  }

  void addRequest(WriteAcceptance request) {
    if (request.getRemainingWriteCount() > Stamp.MAX_ENTRY_WRITES) {
      addLargeRequest(request);
      return;
    }
    if (requests.isEmpty()) {
      mainLoop.execute(this::acceptRequests);
    }
    requests.add(request);
  }

  /** Appends the write that was just predicted. Returns whether it filled and closed the entry. */
  boolean appendWrite(Session session, Write write, Execution execution) {
    entryBytes += write.getLength();
    boolean isFull =
        replica.acceptWrite(session, write, execution) == Stamp.MAX_ENTRY_WRITES
            || entryBytes >= MAX_ENTRY_BYTES;
    if (isFull) {
      closeEntry();
    }
    return isFull;
  }

  void closeEntry() {
    if (entryBytes > 0) {
      replica.closeEntry();
      entryBytes = 0;
      onEntryClosed.run();
    }
  }

  private void acceptRequests() {
    List<WriteAcceptance> current = requests;
    requests = new ArrayList<>();
    current.forEach(WriteAcceptance::acceptNextWrites);
    // A reply's token and its wait for durability name the closed entries only.
    closeEntry();
    for (WriteAcceptance request : current) {
      if (!request.replyOrWait()) {
        addLargeRequest(request);
      }
    }
  }

  private void addLargeRequest(WriteAcceptance request) {
    if (largeRequests.isEmpty()) {
      mainLoop.schedule(0, this::advanceLargeRequest);
    }
    largeRequests.add(request);
  }

  private void advanceLargeRequest() {
    if (replica.getView().isRebasing() && yieldedTurnCount < MAX_YIELDED_TURNS) {
      yieldedTurnCount++;
    } else {
      if (!replica.getView().isRebasing()) {
        yieldedTurnCount = 0;
      }
      WriteAcceptance request = largeRequests.getFirst();
      request.acceptNextWrites();
      closeEntry();
      if (request.replyOrWait()) {
        largeRequests.removeFirst();
      }
    }
    if (!largeRequests.isEmpty()) {
      mainLoop.schedule(0, this::advanceLargeRequest);
    }
  }
}
