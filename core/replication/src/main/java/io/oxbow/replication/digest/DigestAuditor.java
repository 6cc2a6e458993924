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
import io.oxbow.storage.Disk;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
 * which side is wrong, so it starts a {@link RangeVote}, and the node stops as damaged only once a
 * majority of the group differs from it. Every member is told to hold a vote of its own.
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

  /** Further suspected ranges are left to their next report, or to the rotation. */
  private static final int MAX_VOTE_COUNT = 16;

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
  private final DigestCursorFile cursorFile;
  private final Supplier<List<String>> memberNames;
  private final Metrics.Counter matches;
  private final Metrics.Counter mismatches;
  private final Metrics.Counter comparedRecords;

  /** The open votes, oldest first. They precede the rotation. */
  private final Queue<RangeVote> votes = new ArrayDeque<>();

  /** Where the next range starts. Null before the first, which starts at the stored cursor. */
  private byte @Nullable [] nextKey;

  private int memberIndex;
  private int skippedCount;
  private boolean isComparing;

  /** Only the latest timer starts a comparison. */
  private long timerCount;

  /** The mean delay before the next comparison. A match shortens it in a large store. */
  private long delayMillis;

  public DigestAuditor(
      Environment environment,
      Disk disk,
      DigestSettings settings,
      Subject subject,
      Supplier<List<String>> memberNames) {
    this.environment = environment;
    this.loop = environment.getMainLoop();
    this.settings = settings;
    this.delayMillis = settings.intervalMillis();
    this.subject = subject;
    cursorFile = new DigestCursorFile(disk);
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
    isComparing = false;
    long meanMillis =
        votes.isEmpty()
            ? delayMillis
            : Math.min(settings.intervalMillis(), CONFIRMATION_INTERVAL_MILLIS);
    long timerNumber = ++timerCount;
    loop.schedule(
        meanMillis / 2 + environment.getRandom().nextLong(meanMillis + 1),
        () -> {
          if (timerNumber == timerCount) {
            scanNextRange();
          }
        });
  }

  /**
   * Compares {@code range}, which lies in one partition, with the members next. The result is true
   * once a majority of the group agrees, and false if the vote stays undecided. If a majority
   * differs, the node stops. Main loop only.
   */
  public CompletableFuture<Boolean> verifyRange(KeyRange range) {
    RangeVote vote = openVote(range, /* notifiesMembers= */ false);
    return vote == null ? CompletableFuture.completedFuture(false) : vote.result;
  }

  /** Like {@link #verifyRange}, and makes every member verify {@code range} too. Any thread. */
  public void reportRange(KeyRange range) {
    loop.execute(
        () -> {
          var _ = openVote(range, /* notifiesMembers= */ true);
        });
  }

  /** Completes once the votes that are open now have ended. Any thread may call this. */
  public CompletableFuture<Void> awaitVotes() {
    return CompletableFuture.supplyAsync(
            () -> votes.stream().map(vote -> vote.result).toArray(CompletableFuture<?>[]::new),
            loop)
        .thenCompose(CompletableFuture::allOf);
  }

  /** Returns the vote on {@code range}, or null if too many are open. */
  private @Nullable RangeVote openVote(KeyRange range, boolean notifiesMembers) {
    RangeVote vote = votes.stream().filter(open -> open.hasRange(range)).findFirst().orElse(null);
    if (vote != null || votes.size() >= MAX_VOTE_COUNT) {
      return vote;
    }
    vote = new RangeVote(range);
    votes.add(vote);
    if (notifiesMembers) {
      listOtherMembers().forEach(name -> connectToMember(name, new SuspicionNotice(range)));
    }
    if (!isComparing && votes.size() == 1) {
      scheduleComparison();
    }
    return vote;
  }

  private void closeVote(RangeVote vote, boolean isAgreed) {
    if (isAgreed && Arrays.equals(nextKey, vote.range.startKey())) {
      nextKey = vote.range.endKey();
    }
    votes.remove(vote);
    vote.result.complete(isAgreed);
  }

  private List<String> listOtherMembers() {
    return memberNames.get().stream().filter(name -> !name.equals(subject.nodeName())).toList();
  }

  private void connectToMember(String memberName, MessageLink.Handler handler) {
    MessageLink.connect(
        environment, loop, MessageLink.Timeouts.DEFAULT, memberName, Channel.DIGEST, handler);
  }

  private void sendRequest(MessageLink link, DigestRequest.Builder request, KeyRange range) {
    loop.schedule(REPLY_TIMEOUT_MILLIS + link.getExtraTimeoutMillis(), link::close);
    link.send(
        Envelope.newBuilder()
            .setDigestRequest(
                request
                    .setStartKey(ByteString.copyFrom(range.startKey()))
                    .setEndKey(ByteString.copyFrom(range.endKey()))));
  }

  private void scanNextRange() {
    RangeVote vote = votes.peek();
    if (vote == null
        && !subject.hasSpareCapacity().getAsBoolean()
        && ++skippedCount <= MAX_SKIPPED_COUNT) {
      delayMillis = settings.intervalMillis();
      scheduleComparison();
      return;
    }
    skippedCount = 0;
    isComparing = true;
    byte[] startKey = nextKey;
    KeyRange votedRange = vote == null ? null : vote.getRemainingRange();
    long startMillis = environment.getClock().getMonotonicMillis();
    subject
        .source()
        .readState(
            view -> {
              Position position = view.getPosition();
              List<String> partitions = subject.listPartitions().apply(view);
              if (position.getHistoryId() == 0 || partitions.isEmpty()) {
                loop.execute(
                    () -> {
                      List.copyOf(votes).forEach(open -> closeVote(open, /* isAgreed= */ false));
                      scheduleComparison();
                    });
                return;
              }
              KeyRange range = votedRange;
              if (range == null) {
                range = selectRange(partitions, startKey == null ? cursorFile.readKey() : startKey);
                cursorFile.writeKey(range.startKey());
              }
              RangeScan scan =
                  RangeScan.scanRange(view, range, position.getCsn(), settings.rangeBytes());
              long storedCount = subject.source().estimateRecordCount();
              loop.execute(
                  () -> new Comparison(vote, position, scan, storedCount, startMillis).start());
            });
  }

  /**
   * Returns the first keys at or after {@code startKey} that lie in one of {@code partitions}, or a
   * random partition if {@code startKey} is null.
   */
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

  /** Tells one member that {@code range} may have diverged there. It needs no reply. */
  private final class SuspicionNotice implements MessageLink.Handler {
    private final KeyRange range;

    SuspicionNotice(KeyRange range) {
      this.range = range;
    }

    @Override
    public void onOpen(MessageLink link) {
      sendRequest(link, DigestRequest.newBuilder().setIsSuspected(true), range);
    }

    @Override
    public void onMessage(MessageLink link, Envelope message) {
      link.close();
    }

    @Override
    public void onClose(MessageLink link) {}
  }

  /** One request, on a link of its own. Every outcome ends with the link's close. */
  private final class Comparison implements MessageLink.Handler {
    /** Null for a comparison of the rotation. */
    private final @Nullable RangeVote vote;

    private final Position position;
    private final RangeScan scan;
    private final RecordKey startKey;
    private final long storedCount;
    private final long startMillis;

    Comparison(
        @Nullable RangeVote vote,
        Position position,
        RangeScan scan,
        long storedCount,
        long startMillis) {
      this.vote = vote;
      this.storedCount = storedCount;
      this.startMillis = startMillis;
      this.position = position;
      this.scan = scan;
      this.startKey = RecordKey.wrap(scan.range().startKey());
    }

    void start() {
      // Backs off while members refuse or are down, without losing much of the pass to one refusal.
      delayMillis = Math.min(settings.intervalMillis(), 2 * delayMillis);
      List<String> others = listOtherMembers();
      if (vote != null) {
        requestVote(vote, others);
      } else if (others.isEmpty()) {
        scheduleComparison();
      } else {
        nextKey = startKey.getEncoded();
        connectToMember(selectNextMember(others), this);
      }
    }

    private void requestVote(RangeVote open, List<String> others) {
      // A site node that has dropped the partition holds no wrong record of it.
      boolean lacksPartition =
          position.getPartitionsCount() > 0
              && !position.getPartitionsList().contains(startKey.getPartition());
      if (lacksPartition || open.isExhausted() || others.stream().allMatch(open::hasAnswered)) {
        closeVote(open, /* isAgreed= */ lacksPartition);
        scheduleComparison();
        return;
      }
      String memberName;
      do {
        memberName = selectNextMember(others);
      } while (open.hasAnswered(memberName));
      String selectedName = memberName;
      loop.schedule(open.countRequest(), () -> connectToMember(selectedName, this));
    }

    private String selectNextMember(List<String> others) {
      memberIndex = (memberIndex + 1) % others.size();
      return others.get(memberIndex);
    }

    @Override
    public boolean extendAttempt(MessageLink link) {
      return true;
    }

    @Override
    public void onOpen(MessageLink link) {
      sendRequest(
          link,
          DigestRequest.newBuilder()
              .setHistoryId(position.getHistoryId())
              .setCsn(position.getCsn()),
          scan.range());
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
        handleMismatch(memberName, compared);
        return;
      }
      matches.increment();
      if (vote != null) {
        // A reply that leaves out the only record says nothing about that record.
        boolean isConclusive = changedKeys.isEmpty() || scan.hashes().size() > 1;
        if (isConclusive && vote.addAgreement(memberName, compared, countRequiredAgreements())) {
          closeVote(vote, /* isAgreed= */ true);
        }
        return;
      }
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

    /** Returns how many other members make a majority, with this node if that is a member. */
    private int countRequiredAgreements() {
      List<String> names = memberNames.get();
      return names.size() / 2 + (names.contains(subject.nodeName()) ? 0 : 1);
    }

    private void handleMismatch(String memberName, KeyRange compared) {
      mismatches.increment();
      RangeVote open = vote == null ? openVote(compared, /* notifiesMembers= */ true) : vote;
      if (open == null) {
        return;
      }
      open.differingMembers.add(memberName);
      String description =
          "the records of partition %s at CSN %d differ from those of %s %s"
              .formatted(
                  startKey.getPartition(),
                  position.getCsn(),
                  open.differingMembers,
                  DivergedRanges.formatRange(open.range));
      LOG.error("{}", description);
      if (open.differingMembers.size() > memberNames.get().size() / 2) {
        environment.stopNode(new DamagedDataException(description));
      }
    }
  }
}
