package io.oxbow.replication.digest;

import com.google.protobuf.ByteString;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.DigestReply;
import io.oxbow.replication.wire.DigestRequest;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamagedDataException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this replica with the commit group, one bounded key range at a time and in rotation.
 * Owned by the main loop.
 *
 * <p>No view is pinned. The member, which is at this replica's CSN or later, names the keys that
 * have changed since that CSN, and all the others must be identical. One mismatch does not say
 * which side is wrong, so the node stops as damaged only once a majority of the group differs from
 * it.
 */
public final class DigestAuditor {
  private static final Logger LOG = LoggerFactory.getLogger(DigestAuditor.class);

  private static final long REPLY_TIMEOUT_MILLIS = 10_000;

  /** After a mismatch the node may be serving wrong data, so the other members are asked soon. */
  private static final long CONFIRMATION_INTERVAL_MILLIS = 1000;

  /** Bounds the load of a region of large records, or of many short ranges. */
  private static final long MIN_DELAY_MILLIS = 20;

  /** A link that never has room still carries a comparison after this many intervals. */
  private static final int MAX_SKIPPED_COUNT = 20;

  /**
   * The replica to audit.
   *
   * @param listPartitions returns the sorted partitions to compare; any thread may call it
   * @param hasSpareCapacity whether the link to the members has room for a comparison
   */
  public record Subject(
      String nodeName,
      DigestSource source,
      Function<StateView, List<String>> listPartitions,
      BooleanSupplier hasSpareCapacity) {}

  private final Environment environment;
  private final EventLoop loop;
  private final DigestSettings settings;
  private final Subject subject;
  private final Supplier<List<String>> memberNames;
  private final Metrics.Counter matches;
  private final Metrics.Counter mismatches;
  private final Metrics.Counter comparedRecords;

  /** The members that differ from this replica on the range that starts at {@link #nextKey}. */
  private final Set<String> differingMembers = new TreeSet<>();

  /** Where the next range starts. Null before the first, which starts at a random partition. */
  private byte @Nullable [] nextKey;

  private int memberIndex;
  private int skippedCount;

  /** The mean delay before the next comparison. A match shortens it in a large store. */
  private long delayMillis;

  public DigestAuditor(
      Environment environment,
      DigestSettings settings,
      Subject subject,
      Supplier<List<String>> memberNames) {
    this.environment = environment;
    this.loop = environment.getMainLoop();
    this.settings = settings;
    this.delayMillis = settings.intervalMillis();
    this.subject = subject;
    this.memberNames = memberNames;
    Metrics metrics = environment.getMetrics();
    matches = metrics.getCounter("digest_matches", "Key ranges that equal a commit node's");
    mismatches =
        metrics.getCounter("digest_mismatches", "Key ranges that differ from a commit node's");
    comparedRecords = metrics.getCounter("digest_records", "Records in the matching key ranges");
    memberIndex = environment.getRandom().nextInt(Integer.MAX_VALUE);
  }

  /** Schedules the next comparison, with jitter so that nodes which start together spread out. */
  public void scheduleComparison() {
    long meanMillis =
        differingMembers.isEmpty()
            ? delayMillis
            : Math.min(settings.intervalMillis(), CONFIRMATION_INTERVAL_MILLIS);
    loop.schedule(
        meanMillis / 2 + environment.getRandom().nextLong(meanMillis + 1), this::scanNextRange);
  }

  private void scanNextRange() {
    if (!subject.hasSpareCapacity().getAsBoolean() && ++skippedCount <= MAX_SKIPPED_COUNT) {
      delayMillis = settings.intervalMillis();
      scheduleComparison();
      return;
    }
    skippedCount = 0;
    byte[] startKey = nextKey;
    long startMillis = environment.getClock().getMonotonicMillis();
    subject
        .source()
        .readState(
            view -> {
              Position position = view.getPosition();
              List<String> partitions = subject.listPartitions().apply(view);
              if (position.getHistoryId() == 0 || partitions.isEmpty()) {
                loop.execute(this::scheduleComparison);
                return;
              }
              KeyRange range = selectRange(partitions, startKey);
              RangeScan scan =
                  RangeScan.scanRange(view, range, position.getCsn(), settings.rangeBytes());
              long storedCount = subject.source().estimateRecordCount();
              loop.execute(() -> new Comparison(position, scan, storedCount, startMillis).start());
            });
  }

  /** Returns the first keys at or after {@code startKey} that lie in one of {@code partitions}. */
  private KeyRange selectRange(List<String> partitions, byte @Nullable [] startKey) {
    if (startKey == null) {
      return KeyRange.ofPartition(
          partitions.get(environment.getRandom().nextInt(partitions.size())));
    }
    return partitions.stream()
        .map(KeyRange::ofPartition)
        .map(range -> range.intersect(new KeyRange(startKey, range.endKey())))
        .filter(range -> !range.isEmpty())
        .findFirst()
        .orElse(KeyRange.ofPartition(partitions.getFirst()));
  }

  /** One request, on a link of its own. Every outcome ends with the link's close. */
  private final class Comparison implements MessageLink.Handler {
    private final Position position;
    private final RangeScan scan;
    private final RecordKey startKey;
    private final long storedCount;
    private final long startMillis;

    Comparison(Position position, RangeScan scan, long storedCount, long startMillis) {
      this.storedCount = storedCount;
      this.startMillis = startMillis;
      this.position = position;
      this.scan = scan;
      this.startKey = RecordKey.wrap(scan.range().startKey());
    }

    void start() {
      // Backs off while members refuse or are down, without losing much of the pass to one refusal.
      delayMillis = Math.min(settings.intervalMillis(), 2 * delayMillis);
      List<String> others =
          memberNames.get().stream().filter(name -> !name.equals(subject.nodeName())).toList();
      if (others.isEmpty()) {
        scheduleComparison();
        return;
      }
      if (!Arrays.equals(startKey.getEncoded(), nextKey)) {
        nextKey = startKey.getEncoded();
        differingMembers.clear();
      }
      memberIndex = (memberIndex + 1) % others.size();
      MessageLink.connect(
          environment,
          loop,
          MessageLink.Timeouts.DEFAULT,
          others.get(memberIndex),
          Channel.DIGEST,
          this);
    }

    @Override
    public boolean extendAttempt(MessageLink link) {
      return true;
    }

    @Override
    public void onOpen(MessageLink link) {
      loop.schedule(REPLY_TIMEOUT_MILLIS + link.getExtraTimeoutMillis(), link::close);
      link.send(
          Envelope.newBuilder()
              .setDigestRequest(
                  DigestRequest.newBuilder()
                      .setHistoryId(position.getHistoryId())
                      .setCsn(position.getCsn())
                      .setStartKey(ByteString.copyFrom(scan.range().startKey()))
                      .setEndKey(ByteString.copyFrom(scan.range().endKey()))));
    }

    @Override
    public void onMessage(MessageLink link, Envelope message) {
      if (!message.hasDigestReply()) {
        throw new MalformedDataException(message.getBodyCase() + " on a digest link");
      }
      link.close();
      if (message.getDigestReply().getComparable()) {
        compareDigests(link.getPeerName(), message.getDigestReply());
      }
    }

    @Override
    public void onClose(MessageLink link) {
      scheduleComparison();
    }

    private void compareDigests(String memberName, DigestReply reply) {
      KeyRange compared =
          scan.range()
              .intersect(new KeyRange(startKey.getEncoded(), reply.getEndKey().toByteArray()));
      Set<RecordKey> changedKeys = new HashSet<>();
      reply.getChangedKeysList().forEach(key -> changedKeys.add(RecordKey.wrap(key.toByteArray())));
      long digest =
          scan.computeDigest(
              key -> compared.contains(key) && RangeScan.isUnchanged(key, changedKeys));
      if (digest != reply.getDigest()) {
        handleMismatch(memberName);
        return;
      }
      matches.increment();
      differingMembers.clear();
      nextKey = compared.endKey();
      long comparedCount =
          scan.hashes().keySet().stream().filter(compared::contains).count() + changedKeys.size();
      comparedRecords.add(comparedCount);
      long shareMillis = settings.getShareMillis(Math.max(1, comparedCount), storedCount);
      long elapsedMillis = environment.getClock().getMonotonicMillis() - startMillis;
      delayMillis =
          shareMillis == settings.intervalMillis()
              ? shareMillis
              : Math.max(MIN_DELAY_MILLIS, shareMillis - elapsedMillis);
    }

    private void handleMismatch(String memberName) {
      mismatches.increment();
      differingMembers.add(memberName);
      String description =
          "the records of partition %s at CSN %d differ from those of %s"
              .formatted(startKey.getPartition(), position.getCsn(), differingMembers);
      LOG.error("{}", description);
      if (differingMembers.size() > memberNames.get().size() / 2) {
        environment.stopNode(new DamagedDataException(description));
      }
    }
  }
}
