package io.oxbow.cluster.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.BatchReply;
import io.oxbow.api.Protocol;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.cluster.ClusterException;
import io.oxbow.engine.value.Values;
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

/** Changes the catalog by an admin's writes, and waits until they have committed. */
public final class CatalogAdmin {
  private static final Duration VERDICT_TIMEOUT = Duration.ofSeconds(60);

  private final OxbowClient client;

  /** {@code client} holds an admin's token. */
  public CatalogAdmin(OxbowClient client) {
    this.client = client;
  }

  /** Returns the calls that register the freight procedures. */
  public static List<ProcedureCall> createFreightCalls() {
    List<ProcedureCall> calls = new ArrayList<>();
    for (byte[] arguments : FreightPack.getRegistrationArgs()) {
      try {
        JsonNode json = ApiJson.MAPPER.readTree(Values.toJson(arguments));
        calls.add(ProcedureCall.of("register_procedure", json));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return calls;
  }

  /** Returns the call that registers {@code site}, or changes its partitions. */
  public static ProcedureCall createSiteCall(Topology.Site site) {
    return ProcedureCall.of(
        "put_site",
        Map.of(
            "site", site.name(),
            "replica_set", site.replicaSet(),
            "subscriptions", site.subscriptions(),
            "writable_partitions", site.writablePartitions()));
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
      List<BatchReply.Result> results = client.sendBatch(batch, Duration.ZERO).results();
      for (int index = 0; index < batch.size(); index++) {
        verdicts.add(awaitCommit(batch.get(index).procedure(), results.get(index)));
      }
    }
    return verdicts;
  }

  private WriteReply awaitCommit(String procedure, BatchReply.Result result) {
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
