package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.Entry;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.state.VerdictFloor;
import io.oxbow.replication.wire.Block;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.FeedAck;
import io.oxbow.replication.wire.Frame;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SiteReport;
import io.oxbow.replication.wire.Subscribe;
import io.oxbow.replication.wire.Upload;
import io.oxbow.replication.wire.UploadOpen;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One site node that speaks the wire protocol, uploads what a test gives it, and keeps its feed.
 */
final class ScriptedSite {
  private static final int BLOCK_BYTES = 2 << 10;

  final String name;
  final String nodeName;
  final long originId;
  final SetRecords setRecords;
  final NavigableMap<RecordKey, Effect> records = new TreeMap<>();
  final List<Entry> entries = new ArrayList<>();
  Position position;
  Position snapshotTarget;
  int closedUploadCount;
  boolean reportsCsn = true;

  private final TestGroup group;
  private final Environment environment;
  private MessageLink uploadLink;
  private MessageLink feedLink;
  private String nextMember = "";
  private String nextFeedMember = "";
  private int sentEntryCount = -1;
  private long sentBytes;
  private long limitBytes;

  ScriptedSite(TestGroup group, String name) {
    this.group = group;
    this.name = name;
    nodeName = name + "-a";
    originId = name.hashCode();
    setRecords = new SetRecords(name);
    environment = group.simulation.addNode(nodeName, name).start();
    SiteRecord site = group.getMember("hq-1").getCatalog().getSite(name);
    position =
        Position.newBuilder()
            .setHistoryId(TestGroup.HISTORY_ID)
            .setSubscriptionVersion(site.history().subscriptionVersion())
            .addAllPartitions(site.getHeldPartitions())
            .build();
    installState("hq-1");
    connectUpload(pickMember());
    connectFeed();
    sendReport();
  }

  /** Copies a member's state, in place of a snapshot transfer. */
  void installState(String member) {
    records.clear();
    for (String partition : position.getPartitionsList()) {
      group.listRecords(member, partition).forEach(record -> records.put(record.key(), record));
    }
    position = position.toBuilder().setCsn(group.getMember(member).getStatus().csn()).build();
    snapshotTarget = null;
  }

  Write createWrite(String session, long sequence, String procedure, Map<String, ?> args) {
    return createWrite(WriteRequest.createCall(session, sequence, procedure, args));
  }

  Write createWrite(WriteRequest request) {
    int version = "noop".equals(request.procedure()) ? 0 : 1;
    return Write.create(request.withVersion(version), TestGroup.SCANNER, name, 0);
  }

  void addEntry(Write... writes) {
    addEntry(Entry.fromWrites(originId, entries.size() + 1L, List.of(writes)));
  }

  void addEntry(Entry entry) {
    entries.add(entry);
    sendBlocks();
  }

  void addBacklog(int writeCount) {
    for (int sequence = 1; sequence <= writeCount; sequence++) {
      Write write = createWrite(name, sequence, "noop", Map.of());
      entries.add(Entry.fromWrites(originId, entries.size() + 1L, List.of(write)));
    }
    sendBlocks();
  }

  /** Sends a block outside the normal order, whatever the credit. */
  void sendBlock(Block block) {
    group.waitUntil(() -> sentEntryCount >= 0);
    sentBytes += block.getRawBytes();
    uploadLink.send(Envelope.newBuilder().setUpload(Upload.newBuilder().setBlock(block)));
  }

  /** Returns the member that has granted this site credit, or null. */
  String getUploadMember() {
    return sentEntryCount < 0 ? null : uploadLink.getPeerName();
  }

  String getFeedMember() {
    return feedLink.getPeerName();
  }

  void moveFeed(String member) {
    nextFeedMember = member;
    feedLink.close();
  }

  void moveUpload(String member) {
    group.waitUntil(() -> sentEntryCount >= 0);
    nextMember = member;
    sentEntryCount = -1;
    uploadLink.close();
    group.waitUntil(() -> member.equals(getUploadMember()));
  }

  void resubscribe() {
    feedLink.close();
  }

  long getCommittedTimestamp() {
    Effect origin = records.get(setRecords.createOriginKey(originId));
    return origin == null ? 0 : SetRecords.decodeTimestamp(origin.getLiveValue());
  }

  boolean isDrained() {
    return getCommittedTimestamp() == entries.size();
  }

  void waitUntilDrained() {
    group.waitUntil(this::isDrained);
  }

  List<VerdictRun> listRuns(String session) {
    RecordKey prefix =
        setRecords.createSessionPrefix(SessionKey.of(TestGroup.SCANNER.principal(), session));
    return listRecords(prefix).stream()
        .map(run -> VerdictRun.decode(SetRecords.getKeyNumber(run.key()), run.getLiveValue()))
        .toList();
  }

  List<Verdict> listVerdicts(String session) {
    return listRuns(session).stream().flatMap(run -> run.verdicts().stream()).toList();
  }

  List<ExceptionRecord> listExceptions() {
    return listRecords(setRecords.getExceptionPrefix()).stream()
        .map(record -> ExceptionRecord.decode(record.getLiveValue()))
        .toList();
  }

  List<Effect> listRecords(RecordKey prefix) {
    return records.tailMap(prefix).values().stream()
        .takeWhile(record -> record.key().startsWith(prefix))
        .filter(record -> !isCovered(record))
        .toList();
  }

  private boolean isCovered(Effect record) {
    Effect floor =
        SetRecords.isVerdictRunKey(record.key())
            ? records.get(VerdictFloor.createKey(record.key()))
            : null;
    return floor != null && VerdictFloor.decode(floor.value()).covers(record);
  }

  private String pickMember() {
    return TestGroup.MEMBERS.get(environment.getRandom().nextInt(TestGroup.MEMBERS.size()));
  }

  private void sendReport() {
    if (sentEntryCount >= 0) {
      SiteReport.Builder report =
          SiteReport.newBuilder()
              .setCsn(reportsCsn ? position.getCsn() : 0)
              .setTentativeCount(entries.size() - getCommittedTimestamp());
      uploadLink.send(Envelope.newBuilder().setSiteReport(report));
    }
    environment.getMainLoop().schedule(500, this::sendReport);
  }

  private void sendBlocks() {
    while (sentEntryCount >= 0 && sentEntryCount < entries.size() && sentBytes < limitBytes) {
      BlockBuilder builder =
          new BlockBuilder(VersionVector.EMPTY.advance(originId, sentEntryCount));
      while (sentEntryCount < entries.size() && builder.getRawBytes() < BLOCK_BYTES) {
        builder.addEntry(entries.get(sentEntryCount++));
      }
      Block block = builder.build(/* allowCompression= */ true);
      sentBytes += block.getRawBytes();
      Upload.Builder upload =
          Upload.newBuilder().setBlock(block).setUnsentWriteCount(entries.size() - sentEntryCount);
      uploadLink.send(Envelope.newBuilder().setUpload(upload));
    }
  }

  private MessageLink connect(String member, Channel channel, MessageLink.Handler handler) {
    return MessageLink.connect(
        environment,
        environment.getMainLoop(),
        MessageLink.Timeouts.DEFAULT,
        member,
        channel,
        handler);
  }

  private void connectUpload(String member) {
    nextMember = "";
    uploadLink = connect(member, Channel.UPLOAD, new UploadHandler());
  }

  private void connectFeed() {
    feedLink =
        connect(
            nextFeedMember.isEmpty() ? pickMember() : nextFeedMember,
            Channel.FEED,
            new FeedHandler());
    nextFeedMember = "";
  }

  private void applyFrame(Frame frame) {
    assertThat(frame.getFromCsn()).isEqualTo(position.getCsn());
    assertThat(frame.getToCsn()).isBetween(frame.getFromCsn(), frame.getSenderCsn());
    for (ByteString chunk : frame.getChunksList()) {
      for (Effect effect : EffectChunks.decode(chunk)) {
        assertThat(effect.version()).isLessThanOrEqualTo(frame.getToCsn());
        if (effect.isDeletion()) {
          records.remove(effect.key());
        } else {
          records.put(effect.key(), effect);
        }
      }
    }
    position = position.toBuilder().setCsn(frame.getToCsn()).build();
  }

  private final class UploadHandler implements MessageLink.Handler {
    @Override
    public void onOpen(MessageLink link) {
      link.send(
          Envelope.newBuilder()
              .setUploadOpen(UploadOpen.newBuilder().setHistoryId(position.getHistoryId())));
    }

    @Override
    public void onMessage(MessageLink link, Envelope message) {
      if (message.hasUploadRedirect()) {
        nextMember = message.getUploadRedirect().getMemberName();
        link.close();
        return;
      }
      if (sentEntryCount < 0) {
        sentEntryCount =
            (int) Vectors.fromWire(message.getCredit().getCommitted()).getTimestamp(originId);
      }
      limitBytes = message.getCredit().getLimitBytes();
      sendBlocks();
    }

    @Override
    public void onClose(MessageLink link) {
      closedUploadCount += sentEntryCount >= 0 ? 1 : 0;
      sentEntryCount = -1;
      sentBytes = 0;
      environment
          .getMainLoop()
          .schedule(50, () -> connectUpload(nextMember.isEmpty() ? pickMember() : nextMember));
    }
  }

  private final class FeedHandler implements MessageLink.Handler {
    @Override
    public void onOpen(MessageLink link) {
      link.send(Envelope.newBuilder().setSubscribe(Subscribe.newBuilder().setPosition(position)));
    }

    @Override
    public void onMessage(MessageLink link, Envelope message) {
      if (message.hasSnapshotRequired()) {
        snapshotTarget = message.getSnapshotRequired().getTarget();
      } else if (message.hasFeedRedirect()) {
        nextFeedMember = message.getFeedRedirect();
        link.close();
      } else if (message.hasFeedOffer()) {
        nextFeedMember = message.getFeedOffer();
        link.close();
      } else if (message.hasHistoryUnauthorized()) {
        // Like a site node, it asks again on a new link.
        link.close();
      } else if (!message.hasSiteRetired()) {
        applyFrame(message.getFrame());
        link.send(Envelope.newBuilder().setFeedAck(FeedAck.newBuilder().setCsn(position.getCsn())));
      }
    }

    @Override
    public void onClose(MessageLink link) {
      environment.getMainLoop().schedule(50, ScriptedSite.this::connectFeed);
    }
  }
}
