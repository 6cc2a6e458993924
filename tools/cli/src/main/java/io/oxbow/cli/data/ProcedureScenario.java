package io.oxbow.cli.data;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.Refusal;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One test of a {@link ProcedureSuite}: calls at headquarters and at sites, which can be cut. */
final class ProcedureScenario {
  private static final String DEFAULT_ACCEPT_TIME = "2030-01-01T00:00:00Z";

  /** A call that a cut site has acknowledged. {@code write} has its prediction. */
  private record PendingCall(ValueNode call, Write write) {}

  private record CutSite(MemoryDatabase view, List<PendingCall> pendingCalls) {}

  private final MemoryDatabase database;
  private final ValueNode test;
  private final Map<String, CutSite> cutSites = new LinkedHashMap<>();
  private final List<String> mismatches = new ArrayList<>();
  private long sequence;

  ProcedureScenario(MemoryDatabase database, ValueNode test) {
    this.database = database;
    this.test = test;
  }

  /** Returns the first mismatch, or null. */
  @Nullable String run() {
    List<ValueNode> steps = test.getField("calls").getElements();
    listRecords(test.getField("records")).forEach(this::putRecord);
    steps.stream().filter(step -> step.hasField("cut")).forEach(this::registerCutSite);
    for (int index = 0; index < steps.size() && mismatches.isEmpty(); index++) {
      runStep(steps.get(index));
    }
    List.copyOf(cutSites.keySet()).forEach(this::healSite);
    listRecords(test.getField("expected_records"))
        .forEach(
            (key, expected) -> {
              byte[] record = SplitRecords.readRecord(database, key);
              String mismatch =
                  findMismatch(expected, record == null ? null : Values.toJava(record));
              if (mismatch != null) {
                mismatches.add(mismatch);
              }
            });
    return mismatches.isEmpty() ? null : mismatches.getFirst();
  }

  static byte[] encodeArgs(ValueNode call) {
    return Values.fromJava(call.getField("args").withDefault(Map.of()).value());
  }

  private void runStep(ValueNode step) {
    if (!step.hasField("cut") && !step.hasField("heal")) {
      runCall(step);
      return;
    }
    boolean isCut = step.hasField("cut");
    step.checkFieldNames(isCut ? "cut" : "heal");
    ValueNode site = step.getField(isCut ? "cut" : "heal");
    if (cutSites.containsKey(site.getString()) == isCut) {
      throw site.createError(isCut ? "is already cut" : "is not cut");
    }
    if (isCut) {
      cutSites.put(site.getString(), new CutSite(database.copy(), new ArrayList<>()));
    } else {
      healSite(site.getString());
    }
  }

  private void runCall(ValueNode call) {
    call.checkFieldNames(
        "procedure",
        "args",
        "site",
        "principal",
        "role",
        "accept_time",
        "expect",
        "expect_verdict");
    String site = call.getField("site").withDefault(Catalog.HEADQUARTERS).getString();
    CutSite cut = cutSites.get(site);
    if (cut == null && call.hasField("expect_verdict")) {
      throw call.getField("expect_verdict").createError("needs a call at a cut site");
    }
    Map<String, @Nullable Object> reply;
    try {
      Write write = acceptCall(cut == null ? database : cut.view(), call, site);
      reply = cut == null ? commitWrite(write) : predictWrite(cut, call, write);
    } catch (WriteRefusedException e) {
      Refusal refusal = Refusal.fromException(e);
      reply = new TreeMap<>(Map.of("status", "refused", "code", refusal.code().getCode()));
      reply.put("field", refusal.field());
      reply.put("detail", refusal.message());
    }
    checkReply(
        call.getField("expect")
            .withDefault(Map.of("status", cut == null ? "committed" : "tentative")),
        reply);
  }

  private Write acceptCall(MemoryDatabase state, ValueNode call, String site)
      throws WriteRefusedException {
    String principal = call.getField("principal").withDefault("tester").getString();
    return state.acceptCall(
        WriteRequest.createCall(
            "test", ++sequence, call.getField("procedure").getString(), encodeArgs(call)),
        new Caller(principal, principal, parseRole(call.getField("role")), Caller.ANY_SITE),
        site,
        parseTime(call.getField("accept_time")).toEpochMilli());
  }

  private static Map<String, @Nullable Object> predictWrite(
      CutSite cut, ValueNode call, Write write) {
    Execution prediction = cut.view().predictWrite(write);
    cut.pendingCalls().add(new PendingCall(call, write.withPrediction(prediction)));
    return createReply("tentative", prediction.getOutcome(), prediction.getDetail());
  }

  private void healSite(String site) {
    for (PendingCall pending : Objects.requireNonNull(cutSites.remove(site)).pendingCalls()) {
      checkReply(
          pending
              .call()
              .getField("expect_verdict")
              .withDefault(Map.of("status", "committed", "changed", false)),
          commitWrite(pending.write()));
    }
  }

  private Map<String, @Nullable Object> commitWrite(Write write) {
    Execution verdict = database.commitWrite(write);
    Map<String, @Nullable Object> reply =
        createReply(
            verdict.isSuccess() ? "committed" : "rejected",
            verdict.getOutcome(),
            verdict.getDetail());
    reply.put("changed", write.differsFromPrediction(verdict));
    Outcome predicted = write.getPredictedOutcome();
    if (predicted != null && write.differsFromPrediction(verdict)) {
      reply.put("predicted", createReply(null, predicted, write.getPredictedResult()));
    }
    return reply;
  }

  private static Map<String, @Nullable Object> createReply(
      @Nullable String status, Outcome outcome, byte @Nullable [] detail) {
    Map<String, @Nullable Object> reply = new TreeMap<>();
    reply.put("status", status);
    reply.put("outcome", WriteText.formatName(outcome));
    reply.put(
        outcome == Outcome.CONFLICT ? "reason" : "result",
        detail == null ? null : Values.toJava(detail));
    reply.values().removeIf(Objects::isNull);
    return reply;
  }

  private void checkReply(ValueNode expected, Map<String, @Nullable Object> reply) {
    String mismatch = findMismatch(expected, reply);
    if (mismatch != null) {
      mismatches.add(mismatch + "; the reply is " + formatValue(reply));
    }
  }

  /** Unless the setup has registered the site, it gets every partition of the test's records. */
  private void registerCutSite(ValueNode step) {
    String site = step.getField("cut").getString();
    if (database.getCatalog().getSite(site) == null) {
      Set<String> partitions = new TreeSet<>(test.getField("records").getFields().keySet());
      partitions.addAll(test.getField("expected_records").getFields().keySet());
      database.commitAdminCall(
          step.getPath(),
          "put_site",
          Values.fromJava(
              Map.of(
                  "site", site,
                  "subscriptions", List.copyOf(partitions),
                  "writable_partitions", List.copyOf(partitions))));
    }
  }

  /** Imports one record, also into a partition that a site owns. */
  private void putRecord(RecordKey key, ValueNode record) {
    Map<String, Object> args =
        Map.of(
            "partition", key.getPartition(),
            "records", Collections.singletonMap(key.getKey(), record.value()),
            "allow_unknown_partition", true);
    database.commitAdminCall(
        record.getPath(),
        "override_owner",
        Values.fromJava(Map.of("procedure", "put_records", "args", args)));
  }

  /** An expected object constrains only the fields that it lists, and null means absent. */
  private static @Nullable String findMismatch(ValueNode expected, @Nullable Object actual) {
    List<@Nullable String> mismatches = new ArrayList<>();
    if (expected.value() instanceof Map && actual instanceof Map<?, ?> fields) {
      expected
          .getFields()
          .forEach((name, field) -> mismatches.add(findMismatch(field, fields.get(name))));
    } else if (expected.value() instanceof List<?> list
        && actual instanceof List<?> elements
        && list.size() == elements.size()) {
      for (ValueNode element : expected.getElements()) {
        mismatches.add(findMismatch(element, elements.get(mismatches.size())));
      }
    } else if (!formatValue(expected.value()).equals(formatValue(actual))) {
      return "%s: expected %s, got %s"
          .formatted(expected.getPath(), formatValue(expected.value()), formatValue(actual));
    }
    return mismatches.stream().filter(Objects::nonNull).findFirst().orElse(null);
  }

  /** Flattens {@code {partition: {key: record}}}. */
  private static Map<RecordKey, ValueNode> listRecords(ValueNode partitions) {
    Map<RecordKey, ValueNode> records = new TreeMap<>();
    partitions
        .withDefault(Map.of())
        .getFields()
        .forEach(
            (partition, keys) ->
                keys.getFields()
                    .forEach((key, record) -> records.put(RecordKey.of(partition, key), record)));
    return records;
  }

  private static Role parseRole(ValueNode field) {
    String name = field.withDefault("scanner").getString();
    return Arrays.stream(Role.values())
        .filter(role -> WriteText.formatName(role).equals(name))
        .findFirst()
        .orElseThrow(() -> field.createError("must be scanner, supervisor or admin"));
  }

  private static Instant parseTime(ValueNode field) {
    try {
      return Instant.parse(field.withDefault(DEFAULT_ACCEPT_TIME).getString());
    } catch (DateTimeParseException e) {
      throw field.createError("must be an RFC 3339 time: " + e.getMessage());
    }
  }

  private static String formatValue(@Nullable Object value) {
    return Values.toJson(Values.fromJava(value));
  }
}
