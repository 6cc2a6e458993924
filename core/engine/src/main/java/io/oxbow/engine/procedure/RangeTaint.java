package io.oxbow.engine.procedure;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the written keys of a linked program that can contain data of the records that a range read
 * returned. A count or a test of those records contains none. Immutable once constructed.
 */
final class RangeTaint {
  private final Set<Object> taintedSlots = new HashSet<>();
  private final Map<Object, String> prefixesBySlot = new HashMap<>();
  private final Set<String> derivedKeyPrefixes = new HashSet<>();

  /** {@code body} has been linked. */
  RangeTaint(@Nullable Object body) {
    visitBlock(body);
  }

  /** Returns whether the program may compute the written {@code key} from a range's records. */
  boolean mayDeriveKey(String key) {
    return derivedKeyPrefixes.stream().anyMatch(key::startsWith);
  }

  private void visitBlock(@Nullable Object block) {
    for (Object element : block instanceof List<?> statements ? statements : List.of()) {
      List<?> statement = (List<?>) element;
      switch ((String) statement.getFirst()) {
        case "set" -> {
          prefixesBySlot.put(statement.get(1), findPrefix(statement.get(2)));
          addAssignment(statement.get(1), statement.get(2));
        }
        case "put", "delete" -> {
          if (isTainted(statement.get(2))) {
            derivedKeyPrefixes.add(findPrefix(statement.get(2)));
          }
        }
        case "if" -> {
          visitBlock(statement.get(2));
          visitBlock(statement.get(3));
        }
        case "for" -> {
          addAssignment(statement.get(1), statement.get(2));
          visitBlock(statement.get(3));
        }
        default -> {}
      }
    }
  }

  /** Returns the constant that the string {@code expression} starts with, or an empty string. */
  private String findPrefix(@Nullable Object expression) {
    if (!(expression instanceof List<?> operation)) {
      return prefixesBySlot.getOrDefault(expression, "");
    }
    return switch ((String) operation.getFirst()) {
      case "const" -> operation.get(1) instanceof String text ? text : "";
      case "+" -> findPrefix(operation.get(1));
      default -> "";
    };
  }

  /** Notes that {@code slot} gets the value of {@code expression}, or its elements. */
  private void addAssignment(Object slot, @Nullable Object expression) {
    if (isTainted(expression)) {
      taintedSlots.add(slot);
    }
  }

  private boolean isTainted(@Nullable Object expression) {
    if (!(expression instanceof List<?> operation)) {
      return taintedSlots.contains(expression);
    }
    return switch ((String) operation.getFirst()) {
      case "scan", "lookup", "lookup_range" -> true;
      case "const", "size", "has", "in", "all", "exists", "not", "&&", "||" -> false;
      case "==", "!=", "<", "<=", ">", ">=", "starts_with", "ends_with", "contains" -> false;
      case "?" -> isTainted(operation.get(2)) || isTainted(operation.get(3));
      case "record" ->
          operation.get(1) instanceof Map<?, ?> fields
              && fields.values().stream().anyMatch(this::isTainted);
      case "collect" -> {
        addAssignment(operation.get(1), operation.get(2));
        yield isTainted(operation.get(4));
      }
      default -> operation.stream().skip(1).anyMatch(this::isTainted);
    };
  }
}
