package io.oxbow.witness;

import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.witness.wire.Append;
import io.oxbow.witness.wire.Entry;
import io.oxbow.witness.wire.Query;
import io.oxbow.witness.wire.Request;
import io.oxbow.witness.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends one generation's committed entries to the witnesses, and finds how far two of them have
 * synced. Each witness has a window of its own, so a slow one delays no other. Owned by its loop.
 */
public final class WitnessShipper {
  /** Any two of the three witnesses share one with any other two. */
  public static final int QUORUM_SIZE = 2;

  /** Per witness and call, so that reading old entries from disk delays no other work for long. */
  private static final int MAX_ADVANCE_BYTES = 1 << 20;

  /** The shipper's owner. Calls arrive on the shipper's loop, and must not call back at once. */
  public interface Host {
    /** Returns the names of the witnesses. It is called ten times a second. */
    List<String> listWitnesses();

    /** A running member's network checks revocations itself. That of a restore has no catalog. */
    default boolean isCredentialRevoked(String credentialId) {
      return false;
    }

    /** Returns whether a witness with a new disk may count without the other two. */
    boolean isFounding();

    /** Returns the index of the oldest retained verified backup, or 0. */
    long getOldestBackupIndex();

    long getExecutedCsn();

    /** Asks for a call of {@link #advance}. */
    void onChange();

    /** A witness has promised the higher {@code generation}. */
    void onFenced(int generation);

    /** {@code witness} has entry {@code index} of this generation, and the source has another. */
    void onUnknownEntry(String witness, long index);
  }

  private static final class Witness {
    final WitnessStream stream;
    final Backfill backfill;
    @Nullable Readmission readmission;

    Witness(WitnessStream stream) {
      this.stream = stream;
      this.backfill = new Backfill(stream);
    }
  }

  private record EncodedAppend(long firstIndex, long lastIndex, byte[] request) {}

  private final Environment environment;
  private final EventLoop loop;
  private final Lineage lineage;
  private final EntrySource source;
  private final Host host;
  private final Metrics.Counter sentBytes;
  private final SortedMap<String, Witness> witnesses = new TreeMap<>();
  private boolean closed;

  /** Starts to dial the witnesses. Call it on {@code loop}. */
  public WitnessShipper(
      Environment environment, EventLoop loop, Lineage lineage, EntrySource source, Host host) {
    this.environment = environment;
    this.loop = loop;
    this.lineage = lineage;
    this.source = source;
    this.host = host;
    sentBytes =
        environment
            .getMetrics()
            .getCounter("commit_witness_sent_bytes", "Log entries that were sent to witnesses");
    runTick();
  }

  /** Sends each witness what it lacks. Witnesses that keep up share one encoding. */
  public void advance() {
    EncodedAppend shared = null;
    for (Witness witness : witnesses.values()) {
      WitnessStream stream = witness.stream;
      long byteCount = 0;
      while (stream.canAppend() && stream.getSentIndex() < source.getCommitIndex()) {
        if (byteCount >= MAX_ADVANCE_BYTES) {
          host.onChange();
          break;
        }
        long baseIndex = source.getBaseIndex();
        EncodedAppend append;
        if (stream.getSentIndex() >= baseIndex) {
          if (shared == null || shared.firstIndex() != stream.getSentIndex() + 1) {
            shared = encodeAppend(stream.getSentIndex() + 1, false);
          }
          append = shared;
        } else if (witness.backfill.advance(listPeers(witness), baseIndex)
            && source.getCommitIndex() > baseIndex) {
          append = encodeAppend(baseIndex + 1, true);
        } else {
          break;
        }
        stream.sendAppend(append.request(), append.lastIndex());
        byteCount += append.request().length;
      }
      sentBytes.add(byteCount);
      advanceReadmission(witness);
    }
  }

  /** Returns the last committed entry that two intact witnesses have synced, or 0. */
  public long getWitnessedIndex() {
    return Math.min(getQuorumValue(WitnessStream::getDurableIndex), source.getCommitIndex());
  }

  /** Asks each witness whether it still accepts this generation. {@code round} must grow. */
  public void sendQueries(long round) {
    Query query = createQuery();
    witnesses.values().forEach(witness -> witness.stream.sendQuery(query, round));
  }

  /** Returns the last round in which two intact witnesses have accepted this generation, or 0. */
  public long getConfirmedRound() {
    return getQuorumValue(WitnessStream::getAnsweredRound);
  }

  /** Applies {@link WitnessProbe#isQuorum} to the answers on the current links. */
  public boolean reachesQuorum() {
    return WitnessProbe.isQuorum(
        witnesses.values().stream().map(witness -> witness.stream.findStatus()));
  }

  /** Returns the witnesses in the order of their names. */
  public List<WitnessProgress> listProgress() {
    List<WitnessProgress> progress = new ArrayList<>();
    for (Witness witness : witnesses.values()) {
      Readmission readmission = witness.readmission;
      progress.add(
          witness.stream.describeProgress(readmission != null && readmission.awaitsPeers()));
    }
    return progress;
  }

  public void close() {
    closed = true;
    witnesses.values().forEach(witness -> witness.stream.close());
    witnesses.clear();
  }

  private void runTick() {
    if (closed) {
      return;
    }
    List<String> names = host.listWitnesses();
    for (Witness witness : List.copyOf(witnesses.values())) {
      if (!names.contains(witness.stream.getName())) {
        witnesses.remove(witness.stream.getName());
        witness.stream.close();
        witness.stream.onClose();
      }
    }
    for (String name : names) {
      witnesses.computeIfAbsent(
          name,
          _ -> new Witness(new WitnessStream(environment, loop, name, lineage, new Events())));
    }
    Query query = createQuery();
    for (Witness witness : witnesses.values()) {
      witness.stream.runTick(query);
      witness.backfill.runTick();
    }
    host.onChange();
    loop.schedule(WitnessLink.TICK_MILLIS, this::runTick);
  }

  private Query createQuery() {
    return Query.newBuilder()
        .setBackupIndex(host.getOldestBackupIndex())
        .setExecutedCsn(host.getExecutedCsn())
        .build();
  }

  /** Returns the highest value that two intact witnesses have reached, or 0. */
  private long getQuorumValue(ToLongFunction<WitnessStream> getValue) {
    long highestValue = 0;
    long secondValue = 0;
    for (Witness witness : witnesses.values()) {
      long value = witness.stream.isIntact() ? getValue.applyAsLong(witness.stream) : 0;
      secondValue = Math.max(secondValue, Math.min(highestValue, value));
      highestValue = Math.max(highestValue, value);
    }
    return secondValue;
  }

  private void advanceReadmission(Witness witness) {
    if (witness.readmission != null && witness.readmission.isObsolete()) {
      witness.readmission = null;
    }
    if (witness.stream.getVerifiedStatus() != null && !witness.stream.isIntact()) {
      if (witness.readmission == null) {
        witness.readmission = new Readmission(witness.stream, source.getCommitIndex());
      }
      witness.readmission.advance(listPeers(witness), host.isFounding());
    }
  }

  private List<WitnessStream> listPeers(Witness witness) {
    return witnesses.values().stream()
        .map(peer -> peer.stream)
        .filter(stream -> !stream.equals(witness.stream))
        .toList();
  }

  private EncodedAppend encodeAppend(long firstIndex, boolean leavesHole) {
    List<Entry> entries = source.readEntries(firstIndex, source.getCommitIndex());
    Append.Builder append =
        Append.newBuilder()
            .setFirstIndex(firstIndex)
            .addAllEntries(entries)
            .setLeavesHole(leavesHole);
    return new EncodedAppend(
        firstIndex,
        firstIndex + entries.size() - 1,
        Request.newBuilder().setAppend(append).build().toByteArray());
  }

  private final class Events implements WitnessStream.Listener {
    @Override
    public boolean verifyLastEntry(WitnessStream stream, Status status) {
      long index = Messages.getLastIndex(status);
      if (index <= source.getBaseIndex()) {
        return true;
      }
      if (index <= source.getLastIndex()) {
        Entry entry = source.readEntries(index, index).getFirst();
        if (entry.getTerm() == status.getLastTerm()
            && Messages.computeChecksum(entry.getCommand()) == status.getLastChecksum()) {
          return true;
        }
      }
      host.onUnknownEntry(stream.getName(), index);
      return false;
    }

    @Override
    public boolean isCredentialRevoked(String credentialId) {
      return host.isCredentialRevoked(credentialId);
    }

    @Override
    public void onStatus(Status status) {
      if (status.getPromise().getGeneration() > lineage.getLast().generation()) {
        host.onFenced(status.getPromise().getGeneration());
      }
    }

    @Override
    public void onChange() {
      host.onChange();
    }
  }
}
