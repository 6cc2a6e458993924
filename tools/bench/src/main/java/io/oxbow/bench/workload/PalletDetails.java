package io.oxbow.bench.workload;

import io.oxbow.checker.history.Operation;
import io.oxbow.checker.model.FreightModel;
import io.oxbow.engine.value.Values;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The fields that make a warehouse pallet large. They are a function of its id, so workloads,
 * histories and models omit them: the sender adds them to {@code create_detailed_pallet}, and a
 * reader compares every byte and then replaces them with the model's marker. Thread-safe.
 */
public final class PalletDetails {
  public static final String PROCEDURE = "create_detailed_pallet";

  /** {@code create_pallet} with further fields, as a company would define it beside the pack. */
  private static final String DEFINITION =
      """
      {"name": "create_detailed_pallet",
       "description": "Creates a free pallet that also has the fields of details.",
       "parameters": {"partition": "partition", "pallet_id": "name", "location": "name",
                      "details": {"type": "object", "optional": true}},
       "let": {"key": "'pallet/' + pallet_id"},
       "check": "read(partition, key) == null && read(partition, 'moved_pallet/' + pallet_id) == null",
       "update": [
         {"put": {"partition": "partition", "key": "key",
                  "value": "set_field(set_field(details, 'location', location), 'holder', null)"}},
         {"result": {"pallet_id": "pallet_id"}}],
       "merge": [{"reject": {"code": "already_exists",
                             "details": {"partition": "partition", "key": "key"}}}]}
      """;

  private static final int MIN_RECORD_BYTES = 300;
  private static final int MAX_RECORD_BYTES = 2_048;

  /** The encoded size of {@code location} and {@code holder}. */
  private static final int FREIGHT_FIELD_BYTES = 26;

  /** zstd needs about 6.6 bits for a random character, so this share of them leaves 60%. */
  private static final double RANDOM_RATIO = 0.735;

  private static final String TEXT_FIELD = "notes";
  private static final String REPEATED_TEXT =
      " Keep dry. Do not stack. Inspect on arrival.".repeat(13);
  private static final int SMALL_FIELD_BYTES = 30;
  private static final int SMALL_VALUE_LENGTH = (int) (SMALL_FIELD_BYTES * RANDOM_RATIO);
  private static final List<String> SMALL_FIELDS =
      IntStream.rangeClosed(0, MAX_RECORD_BYTES / SMALL_FIELD_BYTES)
          .mapToObj(index -> "f" + index / 10 + index % 10)
          .toList();

  private PalletDetails() {}

  /** Returns the arguments of the {@code register_procedure} call for {@link #PROCEDURE}. */
  public static Map<String, ?> getRegistrationArguments() {
    return Map.of("definition", Values.toJavaMap(Values.fromJson(DEFINITION)));
  }

  /** Returns the arguments to send for {@code operation}, with the details of a new pallet. */
  public static Map<String, Object> expandArguments(Operation operation) {
    if (!operation.procedure().equals(PROCEDURE)) {
      return operation.arguments();
    }
    Map<String, Object> arguments = new HashMap<>(operation.arguments());
    arguments.put("details", generateFields(String.valueOf(arguments.get("pallet_id"))));
    return arguments;
  }

  /**
   * Returns a record as the model has it if its details are intact, and otherwise unchanged, which
   * then differs from the model.
   */
  public static Map<String, Object> summarizeRecord(String key, Map<String, Object> value) {
    if (!value.containsKey(TEXT_FIELD) && !value.containsKey(SMALL_FIELDS.getFirst())) {
      return value;
    }
    Map<String, Object> expected = generateFields(key.substring(key.indexOf('/') + 1));
    Map<String, Object> summary = new HashMap<>(Map.of(FreightModel.DETAILS_MARKER, true));
    value.forEach(
        (name, field) -> {
          if (!expected.remove(name, field)) {
            summary.put(name, field);
          }
        });
    return expected.isEmpty() ? summary : value;
  }

  static Map<String, Object> generateFields(String palletId) {
    SplittableRandom random = new SplittableRandom(palletId.hashCode());
    int sizeBytes =
        random.nextInt(MIN_RECORD_BYTES, MAX_RECORD_BYTES - SMALL_FIELD_BYTES)
            - FREIGHT_FIELD_BYTES;
    byte[] randomBytes = new byte[sizeBytes * 3 / 4];
    random.nextBytes(randomBytes);
    String text = Base64.getUrlEncoder().encodeToString(randomBytes);
    if (random.nextBoolean()) {
      int randomLength = (int) (sizeBytes * RANDOM_RATIO);
      return new HashMap<>(
          Map.of(
              TEXT_FIELD,
              text.substring(0, randomLength)
                  + REPEATED_TEXT.substring(0, sizeBytes - randomLength)));
    }
    int fieldCount = Math.ceilDiv(sizeBytes, SMALL_FIELD_BYTES);
    Map<String, Object> fields = HashMap.newHashMap(fieldCount);
    for (int index = 0; index < fieldCount; index++) {
      int offset = index * SMALL_VALUE_LENGTH;
      fields.put(
          SMALL_FIELDS.get(index), "L-" + text.substring(offset, offset + SMALL_VALUE_LENGTH));
    }
    return fields;
  }
}
