package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.engine.builtin.PutRecords;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.MalformedDataException;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Reads a whole input before anything is sent, so that a refused file loads nothing. */
final class InputCheck {
  private static final Pattern PARTITION = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private InputCheck() {}

  /**
   * Passes each valid record and its canonical value to {@code consumer}, and returns their number.
   * It needs 16 bytes of memory for each, to find duplicates.
   */
  static long checkRecords(RecordSource source, BiConsumer<ImportRecord, byte[]> consumer)
      throws IOException {
    LongStream.Builder hashes = LongStream.builder();
    Set<String> validPartitions = new HashSet<>();
    ReadAhead.<ImportRecord>transferItems(
        source::readRecords,
        record -> record.key().length() + record.value().length,
        record -> {
          if (validPartitions.add(record.partition())) {
            checkPartition(record);
          }
          byte[] value = encodeValue(record);
          checkKeyAndValue(record, value);
          hashes.add(hashAddress(record));
          consumer.accept(record, value);
        });
    long[] sortedHashes = hashes.build().toArray();
    Arrays.parallelSort(sortedHashes);
    Set<Long> repeatedHashes = new HashSet<>();
    for (int index = 1; index < sortedHashes.length; index++) {
      if (sortedHashes[index] == sortedHashes[index - 1]) {
        repeatedHashes.add(sortedHashes[index]);
      }
    }
    if (!repeatedHashes.isEmpty()) {
      checkNoDuplicates(source, repeatedHashes);
    }
    return sortedHashes.length;
  }

  private static void checkPartition(ImportRecord record) {
    if (!PARTITION.matcher(record.partition()).matches()) {
      throw new InputException(
          record.lineNumber(),
          "partition is \"" + record.partition() + "\", expected " + PARTITION);
    }
  }

  /** Returns the row's value in the server's encoding, which has the server's limits. */
  static byte[] encodeValue(ImportRecord record) {
    try {
      return Values.fromJson(new String(record.value(), UTF_8));
    } catch (MalformedDataException e) {
      throw new InputException(record.lineNumber(), String.valueOf(e.getMessage()));
    }
  }

  private static void checkKeyAndValue(ImportRecord record, byte[] value) {
    if (record.exportedVersion() == null && hasInvalidCharacter(record.key())) {
      throw new InputException(
          record.lineNumber(), "the key has a control character or an unpaired surrogate");
    }
    if (record.value()[0] != '{') {
      throw new InputException(record.lineNumber(), "value is missing or is not a JSON object");
    }
    String problem = PutRecords.findProblem(record.key(), value);
    if (problem != null) {
      throw new InputException(record.lineNumber(), "the record " + problem);
    }
  }

  private static boolean hasInvalidCharacter(String text) {
    for (int index = 0; index < text.length(); ) {
      int code = text.codePointAt(index);
      if (Character.isISOControl(code)
          || (Character.isBmpCodePoint(code) && Character.isSurrogate((char) code))) {
        return true;
      }
      index += Character.charCount(code);
    }
    return false;
  }

  /** Equal hashes are only candidates, so a second pass compares their keys. */
  private static void checkNoDuplicates(RecordSource source, Set<Long> repeatedHashes)
      throws IOException {
    Map<String, Long> firstLines = new HashMap<>();
    source.readRecords(
        record -> {
          if (repeatedHashes.contains(hashAddress(record))) {
            String address = record.partition() + "/" + record.key();
            Long firstLine = firstLines.putIfAbsent(address, record.lineNumber());
            if (firstLine != null) {
              throw new InputException(
                  record.lineNumber(), "key " + address + " is also on line " + firstLine);
            }
          }
        });
  }

  private static long hashAddress(ImportRecord record) {
    return ((long) RecordKey.of(record.partition(), record.key()).hashCode() << 32)
        ^ Integer.toUnsignedLong(record.key().hashCode());
  }
}
