package io.oxbow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReference;
import io.oxbow.client.core.ChainPosition;
import io.oxbow.client.core.Json;
import io.oxbow.client.core.OutboxRecord;
import io.oxbow.client.core.StoredWrite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts an outbox of format version 1, which has one session and names no principal. */
final class OutboxMigration {

  /** {@code certain} is false if an earlier attempt may have been accepted. */
  record Refusal(Problem problem, boolean certain) {}

  /** One line of the file. */
  record Change(
      String session,
      long finishedSequence,
      List<JsonNode> writes,
      Map<Long, Refusal> refusals,
      List<String> sessionTokens) {}

  private OutboxMigration() {}

  /**
   * If the file does not show its principal, {@code legacyPrincipal} gets it. {@code
   * openingPrincipal} gets it only if it has no pending write.
   */
  static OutboxRecord convertPayloads(
      List<byte[]> payloads, @Nullable String openingPrincipal, @Nullable String legacyPrincipal)
      throws IOException {
    List<Change> changes = new ArrayList<>();
    NavigableMap<Long, JsonNode> bodies = new TreeMap<>();
    NavigableMap<Long, Refusal> refusals = new TreeMap<>();
    for (byte[] payload : payloads) {
      Change change = Json.decodeStored(payload, Change.class);
      changes.add(change);
      change.writes().forEach(body -> bodies.put(body.path("sequence").asLong(), body));
      refusals.putAll(change.refusals());
    }
    Change last = changes.get(changes.size() - 1);
    String owner = findPrincipal(last).orElse(legacyPrincipal);
    // A node may hold the writes under their principal, and would run them again for another.
    if (owner == null && bodies.higherKey(last.finishedSequence()) != null) {
      throw new IOException(
          "outbox "
              + last.session()
              + " of release 0.1.0 does not show whose writes it holds; name that principal with"
              + " ClientOptions.setLegacyOutboxPrincipal");
    }
    String principal = owner == null ? openingPrincipal : owner;
    if (principal == null) {
      throw new IOException("an outbox of release 0.1.0 must first be opened with a valid token");
    }
    long finishedSequence = last.finishedSequence();
    ChainPosition link =
        new ChainPosition(
            1,
            finishedSequence == 0 ? null : new WriteReference(last.session(), finishedSequence),
            List.of());
    List<StoredWrite> writes = new ArrayList<>();
    for (JsonNode json : bodies.tailMap(finishedSequence, false).values()) {
      ((ObjectNode) json).remove("acknowledged_sequence");
      WriteBody body = ApiJson.MAPPER.treeToValue(json, WriteBody.class);
      Refusal refusal = refusals.get(body.sequence());
      StoredWrite write =
          StoredWrite.create(principal, link, body, refusal == null ? null : refusal.problem());
      if (refusal != null && refusal.certain()) {
        writes.add(write.withRefusal(refusal.problem()));
        link = write.getNextLink().skipWrite(write);
      } else {
        writes.add(write);
        link = write.getNextLink();
      }
    }
    long lastSequence = finishedSequence + writes.size();
    List<Long> refusedSequences = List.copyOf(refusals.headMap(finishedSequence, true).keySet());
    return new OutboxRecord(
        last.session(),
        principal,
        lastSequence + 1,
        link,
        lastSequence,
        last.sessionTokens(),
        writes,
        List.of(),
        new OutboxRecord.History(Map.of(1L, last.session()), refusedSequences),
        null);
  }

  /** A saved session token names the session's principal, once a node has acknowledged a write. */
  private static Optional<String> findPrincipal(Change change) {
    String suffix = "\0" + change.session();
    return change.sessionTokens().stream()
        .flatMap(token -> readSessionKeys(token).stream())
        .filter(key -> key.endsWith(suffix))
        .reduce((older, newer) -> newer)
        .map(key -> key.substring(0, key.length() - suffix.length()));
  }

  /** A token is a version byte, a CSN, two version vectors and a mark for each session. */
  private static List<String> readSessionKeys(String token) {
    ByteBuffer input = ByteBuffer.wrap(Base64.getUrlDecoder().decode(token));
    List<String> keys = new ArrayList<>();
    // A client of release 0.1.0 may have saved the token of a newer node.
    byte version = input.get();
    if (version != 1 && version != 2) {
      return keys;
    }
    readVarint(input);
    for (int vectorIndex = 0; vectorIndex < 2; vectorIndex++) {
      for (long remaining = readVarint(input); remaining > 0; remaining--) {
        input.getLong();
        readVarint(input);
      }
    }
    for (long remaining = readVarint(input); remaining > 0; remaining--) {
      byte[] key = new byte[(int) readVarint(input)];
      input.get(key);
      keys.add(new String(key, UTF_8));
      readVarint(input);
      readVarint(input);
    }
    return keys;
  }

  private static long readVarint(ByteBuffer input) {
    byte first = input.get();
    return first >= 0 ? first : (first & 0x7f) | (readVarint(input) << 7);
  }
}
