package io.oxbow.server.witness;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionScan;
import io.oxbow.runtime.Environment;
import io.oxbow.service.ChangePage;
import io.oxbow.service.DryRun;
import io.oxbow.service.NodeService;
import io.oxbow.service.NodeStatus;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionStatus;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.storage.Disk;
import io.oxbow.witness.WitnessNode;
import io.oxbow.witness.WitnessSettings;
import io.oxbow.witness.WitnessStatus;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A witness behind the HTTP API. It has a status, and refuses every request for data. */
public final class WitnessService implements NodeService {
  /** The refusal of every request but those of operators and monitoring. */
  public static final Refusal NO_RECORDS =
      new Refusal(
          ErrorCode.FAILED_PRECONDITION,
          "a witness holds no records; ask a site node or a commit node");

  private final WitnessNode node;
  private final WitnessRevocations revocations;

  /** Call it on the main loop. It blocks on the disk. */
  public WitnessService(
      Environment environment, Disk disk, String nodeName, WitnessSettings settings) {
    node = new WitnessNode(environment, disk, nodeName, settings);
    revocations = new WitnessRevocations(disk);
    revocations.listen(environment);
  }

  @Override
  public NodeStatus getStatus() {
    WitnessStatus status = node.getStatus();
    Map<String, Object> details = status.describe();
    if (!status.isReady()) {
      details.put(
          "not_ready_reason",
          status.isFull()
              ? "this witness is full"
              : "this witness has not caught up since its disk was new");
    }
    return new NodeStatus(status.isReady(), false, status.csn(), 0, details);
  }

  @Override
  public Catalog getCatalog() {
    return revocations.getCatalog();
  }

  @Override
  public String getReplicaSet() {
    return WitnessNode.SITE;
  }

  @Override
  public boolean hasSessions(String principal) {
    return false;
  }

  @Override
  public Registration watchPredictions(
      RequestContext context, String session, Consumer<WriteStatus> listener) {
    return () -> {};
  }

  @Override
  public void getRecord(
      RequestContext context, RecordKey key, ReadView view, Responder<RecordResult> responder) {
    responder.refuse(NO_RECORDS);
  }

  @Override
  public void scanRecords(
      RequestContext context, ScanRequest request, Responder<RecordPage> responder) {
    responder.refuse(NO_RECORDS);
  }

  @Override
  public void getWrite(
      RequestContext context,
      String session,
      long sequence,
      long waitMillis,
      Responder<WriteStatus> responder) {
    responder.refuse(NO_RECORDS);
  }

  @Override
  public void getSession(
      RequestContext context, String session, Responder<SessionStatus> responder) {
    responder.refuse(NO_RECORDS);
  }

  @Override
  public void listVerdicts(
      RequestContext context,
      String session,
      long afterSequence,
      int limit,
      long waitMillis,
      Responder<List<WriteStatus>> responder) {
    responder.refuse(NO_RECORDS);
  }

  @Override
  public void resolveToken(RequestContext context, Responder<Long> responder) {
    responder.refuse(NO_RECORDS);
  }

  @Override
  public void submitWrites(
      RequestContext context,
      List<WriteSubmission> submissions,
      long waitMillis,
      Responder<List<WriteResult>> responder) {
    responder.refuse(NO_RECORDS);
  }

  @Override
  public void dryRunWrite(
      RequestContext context, WriteRequest request, Responder<DryRun> responder) {
    responder.refuse(NO_RECORDS);
  }

  @Override
  public void scanExceptions(
      SessionToken token, ExceptionScan scan, Responder<ExceptionScan> responder) {
    responder.refuse(NO_RECORDS);
  }

  @Override
  public void listChanges(
      RequestContext context,
      String partition,
      long afterCsn,
      int limit,
      long waitMillis,
      Responder<ChangePage> responder) {
    responder.refuse(NO_RECORDS);
  }

  @Override
  public void close() {
    node.close();
  }
}
