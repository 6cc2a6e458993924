package io.oxbow.client;

import io.oxbow.api.ApiJson;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A session's durable state. Each change is on disk before it is visible. Not thread-safe. */
final class Outbox implements Closeable {
  /** How far back {@code requires} may reach, and so how long a refusal is remembered. */
  private static final int DEPENDENCY_WINDOW = 1024;

  private static final long MIN_COMPACTION_BYTES = 256 << 10;

  /**
   * A node refused a write, and a {@code noop} takes its sequence.
   *
   * @param certain false if an earlier attempt may have been accepted, and may still commit
   */
  record Refusal(Problem problem, boolean certain) {}

  /** One line of the file. The application has seen all outcomes through the finished sequence. */
  record Change(
      String session,
      long finishedSequence,
      List<WriteBody> writes,
      Map<Long, Refusal> refusals,
      List<String> sessionTokens) {}

  private final OutboxFile file;
  private final String session;
  private final NavigableMap<Long, WriteBody> writes = new TreeMap<>();
  private final NavigableMap<Long, Refusal> refusals = new TreeMap<>();
  private List<String> sessionTokens = List.of();
  private long finishedSequence;
  private long storedWriteCount;

  private Outbox(OutboxFile file, String session) {
    this.file = file;
    this.session = session;
  }

  /** Calls {@code firstSequence} only if the outbox is new. */
  static Outbox open(Path path, String session, LongSupplier firstSequence) throws IOException {
    Outbox outbox = new Outbox(OutboxFile.lockFile(path), session);
    try {
      List<byte[]> payloads = outbox.file.readPayloads();
      for (byte[] payload : payloads) {
        Change change = ApiJson.MAPPER.readValue(payload, Change.class);
        if (!change.session().equals(session)) {
          throw new IOException(
              "outbox " + path + " belongs to session " + change.session() + ", not " + session);
        }
        outbox.applyChange(change);
      }
      if (payloads.isEmpty()) {
        outbox.finishedSequence = firstSequence.getAsLong() - 1;
        outbox.compactFile();
      }
      return outbox;
    } catch (IOException | RuntimeException e) {
      outbox.close();
      throw e;
    }
  }

  long getFinishedSequence() {
    return finishedSequence;
  }

  long getNextSequence() {
    return finishedSequence + writes.size() + 1;
  }

  Collection<WriteBody> getWrites() {
    return writes.values();
  }

  @Nullable Refusal findRefusal(long sequence) {
    return refusals.get(sequence);
  }

  List<String> getSessionTokens() {
    return sessionTokens;
  }

  void addWrites(List<WriteBody> added, Map<Long, Refusal> refused, List<String> tokens)
      throws IOException {
    storeChange(new Change(session, finishedSequence, added, refused, tokens));
  }

  /** Removes the writes through {@code sequence}. */
  void finishWrites(long sequence, List<String> tokens) throws IOException {
    storeChange(new Change(session, sequence, List.of(), Map.of(), tokens));
  }

  /** Rewrites the file once most of its writes are finished, so the cost per write is constant. */
  void compactIfSparse() throws IOException {
    if (file.getSizeBytes() >= MIN_COMPACTION_BYTES && storedWriteCount > 2L * writes.size()) {
      compactFile();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void storeChange(Change change) throws IOException {
    byte[] payload = Json.encodeValue(change);
    file.appendPayload(payload);
    applyChange(change);
  }

  private void applyChange(Change change) {
    for (WriteBody write : change.writes()) {
      writes.put(Objects.requireNonNull(write.sequence()), write);
    }
    storedWriteCount += change.writes().size();
    refusals.putAll(change.refusals());
    sessionTokens = change.sessionTokens();
    finishedSequence = change.finishedSequence();
    writes.headMap(finishedSequence, true).clear();
    refusals.headMap(finishedSequence - DEPENDENCY_WINDOW, true).clear();
  }

  private void compactFile() throws IOException {
    Change state =
        new Change(session, finishedSequence, List.copyOf(getWrites()), refusals, sessionTokens);
    file.replaceContent(Json.encodeValue(state));
    storedWriteCount = writes.size();
  }
}
