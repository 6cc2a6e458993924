package io.oxbow.engine.procedure;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a program can write in any state, and what it reads first. The analysis follows variables
 * and string concatenation, and gives up on anything else. Immutable.
 */
public final class Footprint {
  /** No key is longer. Without a limit, a program that doubles a string would exhaust the heap. */
  private static final int MAX_TEXT_LENGTH = 512;

  /**
   * A string that starts with {@code prefix}.
   *
   * @param parameter the parameter whose argument follows the prefix, or null
   * @param isExact whether nothing else follows
   */
  public record Text(String prefix, @Nullable String parameter, boolean isExact) {
    static final Text UNKNOWN = new Text("", null, false);

    /** Returns the string for these arguments, or null if it is not known. */
    public @Nullable String resolve(Map<String, ?> arguments) {
      return appendSuffix(parameter == null ? "" : arguments.get(parameter));
    }

    /** Like {@link #resolve}, for a valid encoded map, of which it decodes only one argument. */
    public @Nullable String resolveEncoded(byte[] arguments) {
      return appendSuffix(parameter == null ? "" : KeyTemplate.findString(arguments, parameter));
    }

    private @Nullable String appendSuffix(@Nullable Object suffix) {
      return isExact && suffix instanceof String text && text.length() <= MAX_TEXT_LENGTH
          ? prefix + text
          : null;
    }

    private Text append(Text next) {
      return isExact
              && parameter == null
              && prefix.length() + next.prefix.length() <= MAX_TEXT_LENGTH
          ? new Text(prefix + next.prefix, next.parameter, next.isExact)
          : new Text(prefix, null, false);
    }
  }

  /** The operands of a {@code put}, a {@code delete} or a {@code read}. */
  public record Target(Text partition, Text key) {}

  private final Map<Long, Text> textsBySlot = new HashMap<>();
  private final Set<Target> targets = new LinkedHashSet<>();
  private final List<KeyTemplate> leadingReads = new ArrayList<>();

  /** {@code body} has been linked. The compiler assigns each variable in one statement. */
  Footprint(ParameterList parameters, @Nullable Object body) {
    List<String> names = parameters.getNames();
    for (int slot = 0; slot < names.size(); slot++) {
      // A timestamp is normalized, so it differs from its argument.
      if (parameters.getParameter(slot).getType() != Parameter.Type.TIMESTAMP) {
        textsBySlot.put((long) slot, new Text("", names.get(slot), true));
      }
    }
    visitBlock(body);
    for (Object element : body instanceof List<?> statements ? statements : List.of()) {
      List<?> statement = (List<?>) element;
      if (!"set".equals(statement.getFirst()) && !"observe".equals(statement.getFirst())) {
        break;
      }
      if (statement.get(2) instanceof List<?> call && "read".equals(call.getFirst())) {
        Target target = new Target(evaluateText(call.get(1)), evaluateText(call.get(2)));
        if (target.partition().isExact() && target.key().isExact()) {
          leadingReads.add(new KeyTemplate(target));
        }
      }
    }
  }

  public Iterable<Target> getTargets() {
    return targets;
  }

  /** Returns the reads before the first branch whose keys follow from the arguments alone. */
  public List<KeyTemplate> getLeadingReads() {
    return leadingReads;
  }

  private void visitBlock(@Nullable Object block) {
    for (Object element : block instanceof List<?> statements ? statements : List.of()) {
      List<?> statement = (List<?>) element;
      switch ((String) statement.getFirst()) {
        case "set" -> textsBySlot.put((Long) statement.get(1), evaluateText(statement.get(2)));
        case "put", "delete" ->
            targets.add(new Target(evaluateText(statement.get(1)), evaluateText(statement.get(2))));
        case "if" -> {
          visitBlock(statement.get(2));
          visitBlock(statement.get(3));
        }
        case "choose" -> visitBlock(statement.get(2));
        case "for" -> visitBlock(statement.get(3));
        default -> {}
      }
    }
  }

  private Text evaluateText(@Nullable Object expression) {
    if (expression instanceof Long slot) {
      return textsBySlot.getOrDefault(slot, Text.UNKNOWN);
    }
    if (!(expression instanceof List<?> operation) || operation.size() < 2) {
      return Text.UNKNOWN;
    }
    if ("const".equals(operation.getFirst()) && operation.get(1) instanceof String text) {
      return new Text(text, null, true);
    }
    return "+".equals(operation.getFirst())
        ? operation.stream().skip(1).map(this::evaluateText).reduce(Text::append).orElseThrow()
        : Text.UNKNOWN;
  }
}
