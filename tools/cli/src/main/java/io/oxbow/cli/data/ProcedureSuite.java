package io.oxbow.cli.data;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.JsonInput;
import io.oxbow.engine.Caller;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Execution;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.Role;
import io.oxbow.engine.SplitRecords;
import io.oxbow.engine.WriteRefusedException;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.freight.FreightPack;
import io.oxbow.service.Refusal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The file of {@code oxbow procedure test}: definitions, and tests that each start from them. */
final class ProcedureSuite {
  private static final String DEFAULT_ACCEPT_TIME = "2030-01-01T00:00:00Z";

  /** {@code failure} is null if the test passed. */
  record Result(String name, @Nullable String failure) {}

  private ProcedureSuite() {}

  /** Runs the tests in {@code file}. A mistake in the file itself is a {@link CommandException}. */
  static List<Result> runFile(Path file) throws IOException {
    ValueNode suite =
        ValueNode.decode("suite", MemoryDatabase.encodeValue(JsonInput.readObject(file)));
    try {
      suite.checkFieldNames("freight", "procedures", "setup", "tests");
      MemoryDatabase database = createDatabase(file, suite);
      List<Result> results = new ArrayList<>();
      for (ValueNode test : suite.getField("tests").getElements()) {
        test.checkFieldNames("name", "records", "calls", "expected_records");
        results.add(new Result(test.getField("name").getString(), runTest(database.copy(), test)));
      }
      if (results.isEmpty()) {
        throw suite.getField("tests").createError("must list a test");
      }
      return results;
    } catch (InvalidFieldException e) {
      throw new CommandException(file + ": " + e.getMessage(), e);
    }
  }

  private static MemoryDatabase createDatabase(Path file, ValueNode suite) throws IOException {
    MemoryDatabase database = new MemoryDatabase();
    if (suite.getField("freight").withDefault(false).getBoolean()) {
      for (byte[] args : FreightPack.getRegistrationArgs()) {
        database.commitAdminCall("the freight pack", "register_procedure", args);
      }
    }
    for (ValueNode path : suite.getField("procedures").getElements()) {
      database.registerFile(file.resolveSibling(path.getString()));
    }
    for (ValueNode call : suite.getField("setup").getElements()) {
      call.checkFieldNames("procedure", "args");
      database.commitAdminCall(
          call.getPath(), call.getField("procedure").getString(), encodeArgs(call));
    }
    return database;
  }

  /** Returns the first mismatch, or null. */
  private static @Nullable String runTest(MemoryDatabase database, ValueNode test) {
    listRecords(test.getField("records"))
        .forEach((key, record) -> putRecord(database, key, record));
    for (ValueNode call : test.getField("calls").getElements()) {
      call.checkFieldNames(
          "procedure", "args", "site", "principal", "role", "accept_time", "expect");
      Map<String, @Nullable Object> reply = runCall(database, call);
      String mismatch =
          findMismatch(call.getField("expect").withDefault(Map.of("status", "committed")), reply);
      if (mismatch != null) {
        return mismatch + "; the reply is " + formatValue(reply);
      }
    }
    for (Map.Entry<RecordKey, ValueNode> expected :
        listRecords(test.getField("expected_records")).entrySet()) {
      byte[] record = SplitRecords.readRecord(database, expected.getKey());
      String mismatch =
          findMismatch(expected.getValue(), record == null ? null : Values.toJava(record));
      if (mismatch != null) {
        return mismatch;
      }
    }
    return null;
  }

  /** Imports one record, also into a partition that a site owns. */
  private static void putRecord(MemoryDatabase database, RecordKey key, ValueNode record) {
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

  private static Map<String, @Nullable Object> runCall(MemoryDatabase database, ValueNode call) {
    String principal = call.getField("principal").withDefault("tester").getString();
    Caller caller =
        new Caller(principal, principal, parseRole(call.getField("role")), Caller.ANY_SITE);
    Map<String, @Nullable Object> reply = new TreeMap<>();
    try {
      Execution execution =
          database.runCall(
              call.getField("procedure").getString(),
              encodeArgs(call),
              caller,
              call.getField("site").withDefault(Catalog.HEADQUARTERS).getString(),
              parseTime(call.getField("accept_time")).toEpochMilli());
      boolean isRejected = execution.getOutcome() == Outcome.CONFLICT;
      byte[] detail = execution.getDetail();
      reply.put("status", isRejected ? "rejected" : "committed");
      reply.put("outcome", WriteText.formatName(execution.getOutcome()));
      reply.put(isRejected ? "reason" : "result", detail == null ? null : Values.toJava(detail));
    } catch (WriteRefusedException e) {
      Refusal refusal = Refusal.fromException(e);
      reply.put("status", "refused");
      reply.put("code", refusal.code().getCode());
      reply.put("field", refusal.field());
      reply.put("detail", refusal.message());
    }
    return reply;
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

  private static byte[] encodeArgs(ValueNode call) {
    return Values.fromJava(call.getField("args").withDefault(Map.of()).value());
  }

  private static String formatValue(@Nullable Object value) {
    return Values.toJson(Values.fromJava(value));
  }
}
