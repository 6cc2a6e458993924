package io.oxbow.replication.digest;

import com.google.protobuf.ByteString;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.DigestReply;
import io.oxbow.replication.wire.DigestRequest;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Answers the requests of {@link DigestAuditor}s at a commit node. Owned by the main loop. */
public final class DigestServer implements MessageLink.Handler {
  private static final int MAX_CONCURRENT_SCANS = 2;

  private final EventLoop loop;
  private final DigestSettings settings;
  private final DigestSource source;
  private final BiPredicate<String, String> mayCompare;
  private final Consumer<KeyRange> onSuspected;
  private int scanCount;

  private DigestServer(
      EventLoop loop,
      DigestSettings settings,
      DigestSource source,
      BiPredicate<String, String> mayCompare,
      Consumer<KeyRange> onSuspected) {
    this.loop = loop;
    this.settings = settings;
    this.source = source;
    this.mayCompare = mayCompare;
    this.onSuspected = onSuspected;
  }

  /**
   * Starts to accept links.
   *
   * @param mayCompare takes a site and a partition, and says whether to answer
   * @param onSuspected takes a range on which another node has found a difference
   */
  public static void start(
      Environment environment,
      DigestSettings settings,
      DigestSource source,
      BiPredicate<String, String> mayCompare,
      Consumer<KeyRange> onSuspected) {
    EventLoop loop = environment.getMainLoop();
    DigestServer server = new DigestServer(loop, settings, source, mayCompare, onSuspected);
    MessageLink.listen(
        environment, loop, MessageLink.Timeouts.DEFAULT, Channel.DIGEST, _ -> server);
  }

  @Override
  public void onOpen(MessageLink link) {}

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    if (!message.hasDigestRequest()) {
      throw new MalformedDataException(message.getBodyCase() + " on a digest link");
    }
    DigestRequest request = message.getDigestRequest();
    RecordKey startKey = RecordKey.wrap(request.getStartKey().toByteArray());
    if ((scanCount >= MAX_CONCURRENT_SCANS && !request.getIsSuspected())
        || !mayCompare.test(link.getPeerSite(), startKey.getPartition())) {
      link.close();
      return;
    }
    KeyRange range =
        KeyRange.ofPartition(startKey.getPartition())
            .intersect(new KeyRange(startKey.getEncoded(), request.getEndKey().toByteArray()));
    if (request.getIsSuspected()) {
      link.close();
      if (!range.isEmpty()) {
        onSuspected.accept(range);
      }
      return;
    }
    scanCount++;
    source.readState(
        view -> {
          DigestReply reply = createReply(view, request, range);
          loop.execute(
              () -> {
                scanCount--;
                link.send(Envelope.newBuilder().setDigestReply(reply));
              });
        });
  }

  @Override
  public void onClose(MessageLink link) {}

  private DigestReply createReply(StateView view, DigestRequest request, KeyRange range) {
    // Below the tombstone horizon, the view no longer knows every key that has changed.
    if (view.getPosition().getHistoryId() != request.getHistoryId()
        || view.getPosition().getCsn() < request.getCsn()
        || view.getTombstoneHorizon() > request.getCsn()
        || range.isEmpty()) {
      return DigestReply.getDefaultInstance();
    }
    RangeScan scan = RangeScan.scanRange(view, range, request.getCsn(), settings.rangeBytes());
    DigestReply.Builder reply =
        DigestReply.newBuilder()
            .setComparable(true)
            .setEndKey(ByteString.copyFrom(scan.range().endKey()))
            .setDigest(scan.computeDigest(_ -> true));
    scan.changedKeys().forEach(key -> reply.addChangedKeys(ByteString.copyFrom(key.getEncoded())));
    return reply.build();
  }
}
