package io.oxbow.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.DeliveryReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.SignedWrites;
import io.oxbow.api.WriteReference;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.Operation;
import io.oxbow.client.core.BindingConflicts;
import io.oxbow.client.core.BlockedDependencyException;
import io.oxbow.client.core.CopyRecord;
import io.oxbow.client.core.Failure;
import io.oxbow.client.core.MemoryLog;
import io.oxbow.client.core.MemoryOutbox;
import io.oxbow.client.core.OutgoingWrite;
import io.oxbow.client.core.Request;
import io.oxbow.client.core.SessionCore;
import io.oxbow.client.core.SessionObserver;
import io.oxbow.client.core.SigningRecord;
import io.oxbow.client.core.StoredWrite;
import io.oxbow.client.core.Worker;
import io.oxbow.client.http.HttpCall;
import io.oxbow.client.http.HttpCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * A scanner whose device fails. It runs the Java client's core, and receives stock. Owned by one
 * loop.
 */
final class FaultyDevice implements SessionObserver, ScannerTransport.Recorder {
  private static final double DEPENDENCY_RATIO = 0.2;

  /**
   * An outbox, and the writes whose acknowledgement it or the one that it was copied from has seen.
   */
  record Disk(
      MemoryOutbox outbox,
      MemoryLog<SigningRecord> signing,
      MemoryLog<CopyRecord> copyLog,
      Set<WriteReference> acknowledgedIds) {
    Disk() {
      this(new MemoryOutbox(), new MemoryLog<>(), new MemoryLog<>(), new HashSet<>());
    }

    Disk copy() {
      return new Disk(
          outbox.copy(), signing.copy(), copyLog.copy(), new HashSet<>(acknowledgedIds));
    }
  }

  final String name;

  private final OpenWrites openWrites;
  private final SiteContext site;
  private final Disk disk;
  private final Function<String, SiteContext> contextsByPrincipal;
  private final SessionCore core;
  private final DeviceCopy copy;

  /** Opens {@code disk} with the principal and at the site of {@code site}. */
  FaultyDevice(
      String name,
      SiteContext site,
      Disk disk,
      OpenWrites openWrites,
      Function<String, SiteContext> contextsByPrincipal)
      throws IOException {
    this.contextsByPrincipal = contextsByPrincipal;
    this.name = name;
    this.site = site;
    this.disk = disk;
    this.openWrites = openWrites;
    this.core =
        SessionCore.open(
            name,
            disk.outbox(),
            new ScannerTransport(site, this).createPool(),
            site.worker().random()::nextLong,
            this);
    core.startSigning(disk.signing(), Worker.DIRECT);
    copy = new DeviceCopy(name, site, disk.copyLog());
  }

  SiteContext getSite() {
    return site;
  }

  Disk copyDisk() {
    return disk.copy();
  }

  /** Stops the device, and returns its disk as a power loss would leave it. */
  Disk crash() throws IOException {
    Disk remaining = disk.copy();
    core.close();
    copy.stop();
    return remaining;
  }

  /** Leaves nothing that sends requests in the background. The outbox must be empty. */
  void stop() throws IOException {
    var _ = crash();
  }

  List<SessionCore.Entry> listPendingWrites() {
    return core.listPendingWrites();
  }

  void submitReceipt(String partition) throws IOException {
    SplittableRandom random = site.worker().random();

    Operation operation =
        new Operation(
            "receive_stock",
            Map.of("partition", partition, "sku", name, "quantity", random.nextLong(1, 100)));
    long sequence = core.getNextSequence();
    long required = random.nextDouble() < DEPENDENCY_RATIO ? sequence - 1 : 0;
    StoredWrite write;
    try {
      write =
          core.submitWrites(
                  List.of(
                      ApiMessages.toBody(
                          new WorkloadWrite(0, name, sequence, operation, required, false),
                          name,
                          0)))
              .getFirst();
    } catch (BlockedDependencyException _) {
      return;
    }
    String requiredSession = core.resolveSession(required);
    boolean isOwnDependency = requiredSession.equals(write.session());
    site.recordEvent(
        new HistoryEvent.Write(
            write.session(),
            sequence,
            operation,
            isOwnDependency ? List.of(required) : List.of(),
            false));
    if (required > 0 && !isOwnDependency) {
      site.recordEvent(
          new HistoryEvent.Requirement(write.session(), sequence, requiredSession, required));
    }
    recordLink(write);
    openWrites.addWrite(write.toReference(), site);
    site.worker().incrementCount(LoadCounter.DEVICE_WRITES);
  }

  @Override
  public void recordSubmission(OutgoingWrite outgoing) {
    StoredWrite write = outgoing.write();
    if (BindingConflicts.FIRST_ATTEMPT.equals(outgoing.attempt()) && !isWritable(write)) {
      site.recordEvent(new HistoryEvent.ForbiddenAttempt(write.session(), write.sequence()));
    }
  }

  @Override
  public void recordAcceptance(StoredWrite write, WriteReply reply) {
    // A skip may have changed the link.
    recordLink(write);
    openWrites.recordAcceptance(write.toReference(), site, reply);
  }

  @Override
  public void recordRefusal(int nodeIndex, StoredWrite write, Problem problem) {
    if (isWritable(write) || !problem.hasCode(ErrorCode.FORBIDDEN)) {
      site.recordRefusal(nodeIndex, write.session(), write.sequence(), problem);
    }
  }

  /** The final audit looks each accepted write up under its signer's name. */
  @Override
  public void recordDelivery(int nodeIndex, SignedWrites signed, DeliveryReply reply) {
    Map<WriteReference, StoredWrite> pending = new HashMap<>();
    core.listPendingWrites()
        .forEach(entry -> pending.put(entry.write().toReference(), entry.write()));
    JsonNode writes;
    try {
      writes = ApiJson.MAPPER.readTree(signed.payload()).path("writes");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (int index = 0; index < reply.acceptedCount(); index++) {
      JsonNode json = writes.path(index);
      StoredWrite write =
          pending.get(
              new WriteReference(json.path("session").asText(), json.path("sequence").asLong()));
      if (write != null) {
        recordLink(write);
        openWrites.recordAcceptance(
            write.toReference(), contextsByPrincipal.apply(write.principal()), reply.durability());
        disk.acknowledgedIds().add(write.toReference());
        site.worker().incrementCount(LoadCounter.SIGNED_WRITES);
      }
    }
    sendForgery(nodeIndex, signed);
  }

  /** Sends the batch again, with another quantity and in another session. */
  private void sendForgery(int nodeIndex, SignedWrites signed) {
    String payload =
        signed.payload().replace(name + ".", "forged.").replace("\"quantity\":", "\"quantity\":1");
    SignedWrites forged = new SignedWrites(signed.certificate(), payload, signed.signature(), 0);
    HttpCall<DeliveryReply> call = HttpCodec.encodeRequest(new Request.DeliverWrites(forged, 0));
    var _ =
        site.endpoints()
            .get(nodeIndex)
            .startRequest(
                call.target(),
                call.body(),
                List.of(),
                reply -> {
                  if (reply.isSuccess()) {
                    throw new LoadException(
                        "SignedDelivery: a node accepted the altered " + payload);
                  }
                  if (reply.status() == ErrorCode.FORBIDDEN.getHttpStatus()) {
                    site.worker().incrementCount(LoadCounter.REFUSED_FORGERIES);
                  }
                });
  }

  @Override
  public void onAcknowledged(StoredWrite write, WriteReply reply) {
    disk.acknowledgedIds().add(write.toReference());
  }

  @Override
  public void onPredictionChanged(StoredWrite write, WriteReply prediction) {}

  @Override
  public void onVerdict(StoredWrite write, WriteReply verdict) {
    if (!write.toReference().equals(new WriteReference(verdict.session(), verdict.sequence()))) {
      throw new LoadException(write.body() + " was reported with " + verdict);
    }
    if (ApiMessages.toVerdict(verdict, /* isRetryResponse= */ false).isWithheld()) {
      if (isWritable(write)) {
        throw new LoadException(site.name() + " withheld the verdict of " + write.body());
      }
      site.worker().incrementCount(LoadCounter.WITHHELD_VERDICTS);
    }
    // The checker compares what the application is told with what the nodes sent.
    site.recordIfVerdict(verdict, /* isRetryResponse= */ false);
    openWrites.removeWrite(write.toReference());
    disk.acknowledgedIds().remove(write.toReference());
    core.confirmDelivery(write);
  }

  @Override
  public void onRefusal(StoredWrite write, Problem problem) {
    if (disk.acknowledgedIds().contains(write.toReference())) {
      throw new LoadException("the acknowledged " + write.body() + " was reported with " + problem);
    }
    site.recordEvent(new HistoryEvent.Skip(write.session(), write.sequence()));
    site.worker().incrementCount(LoadCounter.SKIPPED_WRITES);
    core.confirmDelivery(write);
  }

  @Override
  public void onOutcomeUnknown(StoredWrite write, Problem problem) {
    throw new LoadException(write.body() + " has an unknown outcome: " + problem);
  }

  @Override
  public void onError(Failure failure) {
    if (failure.problem() != null && failure.problem().hasCode(ErrorCode.FORBIDDEN)) {
      site.worker().incrementCount(LoadCounter.BLOCKED_WRITES);
    }
  }

  static String getPartition(StoredWrite write) {
    return Objects.requireNonNull(write.toBody().args()).path("partition").asText();
  }

  private boolean isWritable(StoredWrite write) {
    String partition = getPartition(write);
    return partition.equals(site.name()) || partition.equals(WorkloadShape.GLOBAL_PARTITION);
  }

  private void recordLink(StoredWrite write) {
    WriteReference previous = write.link().previous();
    if (previous == null) {
      site.recordEvent(HistoryEvent.Link.createFirst(write.session(), write.sequence()));
    } else if (!previous.equals(new WriteReference(write.session(), write.sequence() - 1))) {
      site.recordEvent(
          new HistoryEvent.Link(
              write.session(),
              write.sequence(),
              Objects.requireNonNull(previous.session()),
              previous.sequence()));
    }
  }
}
