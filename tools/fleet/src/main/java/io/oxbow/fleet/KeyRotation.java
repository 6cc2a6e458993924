package io.oxbow.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.engine.catalog.Catalog;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replacement of a signing key in three steps, between which the operator distributes files.
 * Both keys are trusted from the first step to the last, so a disconnected site keeps working. The
 * methods that take a step return what the operator has to do next.
 */
public interface KeyRotation {
  /** A rotation's steps, in order. */
  enum Step {
    /** Creates the new key, and adds it to the trusted ones. */
    START,
    /** Signs with the new key from now on. */
    SWITCH,
    /** Removes the old key from the trusted ones. */
    FINISH
  }

  Step findNextStep() throws IOException;

  /**
   * Returns why a node would be locked out by {@code step}, given the {@code keys} of its status.
   */
  @Nullable String findNodeBlocker(Step step, JsonNode nodeKeys) throws IOException;

  /** Returns why clients would be locked out by {@link Step#FINISH}. */
  List<String> listClientBlockers(Catalog catalog) throws IOException;

  String addNewKey(String clusterId) throws IOException;

  String switchToNewKey() throws IOException;

  String removeOldKey() throws IOException;

  static List<String> readStrings(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }
}
