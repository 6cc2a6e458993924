package io.oxbow.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.BatchReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.api.RecordReply;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.View;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.freight.FreightPack;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;

/** Changes the catalog by an admin's writes, and waits until they have committed. */
public final class CatalogAdmin {
  private static final Duration VERDICT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RESEND_TIMEOUT = Duration.ofSeconds(20);

  private final OxbowClient client;
  private final Duration resendTimeout;

  /** {@code client} holds an admin's token. */
  public CatalogAdmin(OxbowClient client) {
    this(client, RESEND_TIMEOUT);
  }

  CatalogAdmin(OxbowClient client, Duration resendTimeout) {
    this.client = client;
    this.resendTimeout = resendTimeout;
  }

  /**
   * Returns the calls that register the freight procedures. They are compatible, since the record
   * rules check the calls of earlier versions.
   */
  public static List<ProcedureCall> createFreightCalls(boolean keepPreviousOpen) {
    List<ProcedureCall> calls = new ArrayList<>();
    for (byte[] arguments : FreightPack.getRegistrationArgs()) {
      try {
        JsonNode json = ApiJson.MAPPER.readTree(Values.toJson(arguments));
        calls.add(
            createRegistrationCall(
                json.path("definition"), keepPreviousOpen, /* isCompatible= */ true));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return calls;
  }

  public static ProcedureCall createRegistrationCall(
      JsonNode definition, boolean keepPreviousOpen, boolean isCompatible) {
    // A site node of release 0.6.0 refuses the argument "compatible", even if it is false.
    String option = isCompatible && !keepPreviousOpen ? "compatible" : "keep_previous_open";
    return ProcedureCall.of(
        "register_procedure",
        Map.of("definition", definition, option, isCompatible || keepPreviousOpen));
  }

  /** Returns the arguments of {@code apply_topology}. */
  public static Map<String, Object> describeTopology(Topology topology) {
    return Map.of(
        "revision",
        topology.revision(),
        "hosts",
        topology.nodes().stream()
            .collect(Collectors.toMap(Topology.Node::name, Topology.Node::host)),
        "sites",
        topology.sites().stream()
            .map(site -> describeSite(site, topology.listNodeNames(site.name())))
            .toList());
  }

  /** Returns the arguments of {@code put_site}. */
  public static Map<String, Object> describeSite(Topology.Site site, List<String> nodeNames) {
    return Map.of(
        "site",
        site.name(),
        "replica_set",
        site.replicaSet(),
        "subscriptions",
        site.subscriptions(),
        "writable_partitions",
        site.writablePartitions(),
        "owned_partitions",
        site.ownedPartitions(),
        "nodes",
        nodeNames);
  }

  /**
   * Returns the topology's revision after a committed {@code apply_topology} or {@code put_site}.
   */
  public static long getRevision(WriteReply verdict) {
    return Objects.requireNonNull(verdict.result()).path("revision").asLong();
  }

  /** Commits all of {@code topology} in one write, or throws. */
  public WriteReply applyTopology(Topology topology) {
    return commitCall("apply_topology", describeTopology(topology));
  }

  /** Returns a copy of the catalog in {@code view}. */
  public Catalog readCatalog(View view) {
    Catalog.Builder builder = Catalog.EMPTY.toBuilder();
    client
        .scanRecords(Catalog.SYSTEM_PARTITION, "", view)
        .forEach(record -> applyRecord(builder, record));
    return builder.build();
  }

  private static void applyRecord(Catalog.Builder builder, RecordReply record) {
    try {
      builder.applyRecord(
          RecordKey.of(Catalog.SYSTEM_PARTITION, record.key()),
          record.version(),
          Values.fromJson(record.value().toString()));
    } catch (IllegalStateException e) {
      // A fleet that a newer release has finalized is no defect of this program.
      throw record.key().equals(FeatureVersion.KEY)
          ? new ClusterException(String.valueOf(e.getMessage()), e)
          : e;
    }
  }

  /**
   * Commits {@code registrations}, which are separate writes. It first runs several on a copy of
   * the catalog, so that it sends none if one would fail.
   */
  public List<WriteReply> registerProcedures(List<ProcedureCall> registrations) {
    if (registrations.size() > 1) {
      String session = "rehearsal-" + UUID.randomUUID();
      Caller caller = new Caller(session, session, Role.ADMIN, Caller.ANY_SITE);
      Catalog catalog = readCatalog(View.LATEST);
      for (ProcedureCall call : registrations) {
        JsonNode arguments = ApiJson.MAPPER.valueToTree(call.toBody(session, 1, 0).args());
        WriteRequest request =
            WriteRequest.createCall(
                session, 1, "register_procedure", Values.fromJson(arguments.toString()));
        String source =
            "nothing was registered, because of " + arguments.at("/definition/name").asText();
        catalog =
            catalog.withEffects(
                OfflineCalls.executeCall(catalog, _ -> null, caller, request, source),
                Long.MAX_VALUE);
      }
    }
    return commitCalls(registrations);
  }

  /** Returns the verdict of one call, and throws if it does not commit. */
  public WriteReply commitCall(String procedure, Map<String, ?> arguments) {
    return commitCalls(List.of(ProcedureCall.of(procedure, arguments))).getFirst();
  }

  /** Returns the verdicts of {@code calls}, and throws at the first that does not commit. */
  public List<WriteReply> commitCalls(List<ProcedureCall> calls) {
    String session = "admin-" + UUID.randomUUID();
    List<WriteReply> verdicts = new ArrayList<>();
    while (verdicts.size() < calls.size()) {
      List<WriteBody> batch = new ArrayList<>();
      int end = Math.min(calls.size(), verdicts.size() + Protocol.MAX_BATCH_WRITES);
      for (int index = verdicts.size(); index < end; index++) {
        batch.add(calls.get(index).toBody(session, index + 1, 0));
      }
      List<BatchReply.Result> results = sendBatchUntilAccepted(batch);
      for (int index = 0; index < batch.size(); index++) {
        verdicts.add(awaitCommit(batch.get(index), results.get(index)));
      }
    }
    return verdicts;
  }

  /**
   * Resends {@code batch} during an election. A write that one attempt may have delivered keeps the
   * error {@code outcome_unknown}, since a later refusal does not undo that attempt.
   */
  private List<BatchReply.Result> sendBatchUntilAccepted(List<WriteBody> batch) {
    List<BatchReply.Result> results =
        new ArrayList<>(client.sendBatch(batch, Duration.ZERO).results());
    Polling.waitUntil(
        resendTimeout,
        () -> {
          if (results.stream().noneMatch(CatalogAdmin::needsResend)) {
            return true;
          }
          List<BatchReply.Result> retried = client.sendBatch(batch, Duration.ZERO).results();
          for (int index = 0; index < batch.size(); index++) {
            BatchReply.Result previous = results.get(index);
            if (retried.get(index).write() != null
                || (previous.write() == null && !hasError(previous, ErrorCode.OUTCOME_UNKNOWN))) {
              results.set(index, retried.get(index));
            }
          }
          return false;
        });
    return results;
  }

  private static boolean needsResend(BatchReply.Result result) {
    return hasError(result, ErrorCode.COMMIT_UNREACHABLE)
        || hasError(result, ErrorCode.OUTCOME_UNKNOWN);
  }

  private static boolean hasError(BatchReply.Result result, ErrorCode code) {
    return result.error() != null && result.error().hasCode(code);
  }

  private WriteReply awaitCommit(WriteBody body, BatchReply.Result result) {
    String procedure = body.procedure();
    if (hasError(result, ErrorCode.OUTCOME_UNKNOWN)) {
      throw new ClusterException(
          "%s has no verdict, and may still commit; see `oxbow verdict %s %d`"
              .formatted(procedure, body.session(), body.sequence()));
    }
    if (result.error() != null) {
      String field = result.error().field() == null ? "" : " at " + result.error().field();
      throw new ClusterException(
          procedure + " was refused" + field + ": " + result.error().detail());
    }
    WriteReply reply = Objects.requireNonNull(result.write());
    if (!reply.hasVerdict()) {
      reply = client.getWrite(reply.session(), reply.sequence(), VERDICT_TIMEOUT).orElse(reply);
    }
    if (!reply.hasVerdict()) {
      throw new ClusterException(
          "%s has no verdict after %d s, and may still commit; see `oxbow verdict %s %d`"
              .formatted(
                  procedure, VERDICT_TIMEOUT.toSeconds(), reply.session(), reply.sequence()));
    }
    if (reply.reason() != null) {
      throw new ClusterException(procedure + " was rejected: " + reply.reason().message());
    }
    return reply;
  }
}
