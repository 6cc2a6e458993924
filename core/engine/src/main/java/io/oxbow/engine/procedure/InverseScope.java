package io.oxbow.engine.procedure;

import io.oxbow.engine.value.ValueNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The field {@code inverse} of a definition: what that procedure takes back in a revert. Only the
 * planning of a revert reads it, so it is no part of the program.
 *
 * @param prefix if not null, the procedure runs once for each changed record under it
 * @param procedures otherwise it runs once for a call of one of these
 * @param restoresRecords whether the records of such a call are restored as well
 */
public record InverseScope(
    @Nullable String prefix, List<String> procedures, boolean restoresRecords) {
  public static final String FIELD = "inverse";

  /** Returns null if {@code definition} is no inverse, and throws if it is an invalid one. */
  public static @Nullable InverseScope parse(ValueNode definition) {
    ValueNode inverse = definition.getField(FIELD);
    if (!inverse.isPresent()) {
      return null;
    }
    // Its arguments state what a write did, which only the planning of a revert may do.
    if (!"scheduler".equals(definition.getField("role").value()) || definition.hasField("rule")) {
      throw inverse.createError("needs the role scheduler, and excludes rule");
    }
    ValueNode parameters = definition.getField("parameters");
    if (inverse.hasField("prefix")) {
      inverse.checkFieldNames("prefix");
      checkParameters(parameters, "partition", "key", "id", "before", "after", "procedure");
      return new InverseScope(inverse.getField("prefix").getString(), List.of(), false);
    }
    inverse.checkFieldNames("prefix", "procedures", "restore_records");
    checkParameters(parameters, "args", "result", "procedure");
    List<String> procedures =
        inverse.getField("procedures").getElements().stream().map(ValueNode::getString).toList();
    if (procedures.isEmpty()) {
      throw inverse.createError("must have prefix, or a non-empty list of procedures");
    }
    return new InverseScope(
        null, procedures, inverse.getField("restore_records").withDefault(false).getBoolean());
  }

  private static void checkParameters(ValueNode parameters, String... names) {
    if (parameters.isPresent()) {
      parameters.checkFieldNames(names);
    }
  }
}
