package io.oxbow.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.oxbow.api.ErrorCode;
import io.oxbow.commit.revert.RevertCommands;
import io.oxbow.engine.builtin.DeviceBlocks;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.runtime.Release;
import io.oxbow.server.process.NodeMetrics;
import io.oxbow.server.process.PrometheusExporter;
import io.oxbow.server.security.TlsContexts;
import io.oxbow.service.NodeStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The requests of supervisors, operators and monitoring. */
final class OperatorEndpoints {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorEndpoints.class);

  private final ApiContext api;
  private final Authenticator authenticator;
  private final Executor metricsWorker;

  /** Created by the first scrape, on {@link #metricsWorker}. */
  private volatile @Nullable PrometheusExporter exporter;

  OperatorEndpoints(ApiContext api, Authenticator authenticator) {
    this.api = api;
    this.authenticator = authenticator;
    metricsWorker = api.threads().createWorkerPool("metrics", 1);
  }

  void recordAcknowledgement(long startNanos) {
    PrometheusExporter current = exporter;
    if (current != null) {
      current.recordAcknowledgement(System.nanoTime() - startNanos);
    }
  }

  void getReadiness(Exchange exchange) {
    NodeStatus status = api.service().getStatus();
    if (!status.ready()) {
      Object reason =
          status.details().getOrDefault("not_ready_reason", "this node has not caught up yet");
      throw new ProblemException(ErrorCode.NOT_READY, null, reason.toString());
    }
    exchange.sendJson(HttpResponseStatus.OK, json -> writeValue(json, Map.of("ready", true)));
  }

  void getStatus(Exchange exchange) {
    NodeStatus status = api.service().getStatus();
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", api.self().name());
    fields.put("site", api.self().site());
    fields.put("role", api.self().getRole());
    fields.put("cluster_id", api.topology().get().clusterId());
    fields.put("ready", status.ready());
    fields.put("leader", status.leader());
    fields.put("csn", status.csn());
    fields.put("tentative_count", status.tentativeCount());
    fields.put("commit_urls", api.getCommitUrls());
    Map<String, Object> details = new LinkedHashMap<>(status.details());
    details.put("keys", describeKeys());
    details.put("software_version", Release.VERSION);
    details.put("clock_millis", System.currentTimeMillis());
    details.put("supported_feature_version", FeatureVersion.CURRENT);
    details.put("member_urls", api.getCommitUrls());
    details.put("site_urls", api.getSiteUrls());
    details.put("witness_urls", api.getWitnessUrls());
    fields.put("details", details);
    // Clients merge their session tokens with this request, which a node serves in any state.
    exchange.<Map<String, Object>>callService(
        responder ->
            responder.respond(fields, api.service().compactToken(exchange.getContext().token())),
        body -> exchange.sendJson(HttpResponseStatus.OK, json -> writeValue(json, body)));
  }

  /** Describes the loaded keys, from which a rotation learns whether its next step is safe. */
  private Map<String, List<String>> describeKeys() {
    Map<String, List<String>> keys = new LinkedHashMap<>();
    keys.put("token_key_ids", api.tokenVerifier().get().listKeyIds());
    if (api.tls() != null) {
      TlsContexts tls = api.tls().get();
      keys.put("trusted_authorities", tls.authorityNames());
      keys.put("certificate_issuers", tls.issuerNames());
    }
    return keys;
  }

  void listDevices(Exchange exchange) {
    DeviceBlocks blocks = api.service().getDeviceBlocks();
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("blocked_credential_ids", blocks.credentialIds());
    fields.put("blocked_principals", blocks.principals());
    fields.put(
        "seen",
        authenticator.listSeenCallers().stream().map(OperatorEndpoints::describeCaller).toList());
    exchange.sendJson(HttpResponseStatus.OK, json -> writeValue(json, fields));
  }

  private static Map<String, String> describeCaller(Caller caller) {
    return Map.of(
        "principal",
        caller.principal(),
        "credential_id",
        caller.credentialId(),
        "role",
        caller.role().name().toLowerCase(Locale.ROOT));
  }

  void getMetrics(Exchange exchange) {
    List<NodeMetrics.Sample> samples = api.metrics().readSamples();
    metricsWorker.execute(
        () -> {
          PrometheusExporter current = exporter;
          if (current == null) {
            current = new PrometheusExporter();
            exporter = current;
          }
          byte[] text = current.formatSamples(samples).getBytes(StandardCharsets.UTF_8);
          api.threads()
              .getMainLoop()
              .execute(() -> exchange.sendBytes("text/plain; version=0.0.4; charset=utf-8", text));
        });
  }

  void runAdminCommand(Exchange exchange) {
    ApiContext.AdminCommands commands = api.adminCommands();
    if (commands == null) {
      throw new ProblemException(
          ErrorCode.FAILED_PRECONDITION, null, "only commit nodes run admin commands");
    }
    String command = exchange.getPathParameter(0);
    Map<String, Object> arguments = new LinkedHashMap<>();
    if (exchange.getRequest().bodyLength() > 0) {
      Values.toJavaMap(RequestJson.readBody(exchange, Values::readJson))
          .forEach((name, value) -> arguments.compute(name, (_, _) -> value));
    }
    if (command.equals(RevertCommands.PLAN_COMMAND)
        || command.equals(RevertCommands.APPLY_COMMAND)) {
      arguments.put(
          RevertCommands.ORIGIN_ARGUMENT,
          new RevertCommands.Origin(exchange.getCaller(), api.topology().get().backupDirectory()));
    }
    LOG.info("{} runs the admin command {}", exchange.getCaller().principal(), command);
    exchange.<Map<String, Object>>callService(
        responder -> commands.runAdminCommand(command, arguments, responder),
        result -> exchange.sendJson(HttpResponseStatus.OK, json -> writeValue(json, result)));
  }

  private static void writeValue(JsonGenerator json, @Nullable Object value) throws IOException {
    switch (value) {
      case Map<?, ?> fields -> {
        json.writeStartObject();
        for (Map.Entry<?, ?> field : fields.entrySet()) {
          json.writeFieldName(field.getKey().toString());
          writeValue(json, field.getValue());
        }
        json.writeEndObject();
      }
      case Collection<?> elements -> {
        json.writeStartArray();
        for (Object element : elements) {
          writeValue(json, element);
        }
        json.writeEndArray();
      }
      case null -> json.writeNull();
      case Number _, Boolean _ -> json.writeObject(value);
      default -> json.writeString(value.toString());
    }
  }
}
