package io.oxbow.client.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.CopyReply;
import io.oxbow.api.RecordReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Both layers of one key in a local copy. Values are JSON text, which is smaller than a tree and
 * immutable.
 *
 * @param committed null if there is no committed record
 * @param tentative null unless {@code hasTentative}, and for a tentative deletion
 */
public record CopyEntry(
    String key,
    @Nullable String committed,
    long version,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasTentative,
    @Nullable String tentative) {
  /** About the heap and the stored bytes that an entry takes beyond its texts. */
  private static final int OVERHEAD_BYTES = 100;

  static CopyEntry fromReply(CopyReply.Entry entry) {
    CopyReply.Committed committed = entry.committed();
    CopyReply.Tentative tentative = entry.tentative();
    return new CopyEntry(
        entry.key(),
        committed == null ? null : formatValue(committed.value()),
        committed == null ? 0 : committed.version(),
        tentative != null,
        tentative == null || tentative.deleted()
            ? null
            : formatValue(Objects.requireNonNull(tentative.value())));
  }

  CopyEntry withoutTentative() {
    return new CopyEntry(key, committed, version, false, null);
  }

  @JsonIgnore
  boolean isEmpty() {
    return committed == null && !hasTentative;
  }

  long estimateBytes() {
    return (long) OVERHEAD_BYTES
        + key.length()
        + (committed == null ? 0 : committed.length())
        + (tentative == null ? 0 : tentative.length());
  }

  /** Returns the value that the view shows, or null if it has no such record. */
  @Nullable String findValue(boolean isTentativeView) {
    return isTentativeView && hasTentative ? tentative : committed;
  }

  RecordReply toRecord(boolean isTentativeView, long csn) {
    byte[] value = Objects.requireNonNull(findValue(isTentativeView)).getBytes(UTF_8);
    try {
      return new RecordReply(
          key,
          Json.decodeStored(value, JsonNode.class),
          version,
          isTentativeView && hasTentative,
          csn);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String formatValue(JsonNode value) {
    return new String(Json.encodeValue(value), UTF_8);
  }
}
