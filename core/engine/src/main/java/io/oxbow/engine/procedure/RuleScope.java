package io.oxbow.engine.procedure;

import io.oxbow.engine.value.ValueNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes for which a record rule runs: those that an import, an inline write, or a superseded
 * version of one of {@code procedures}, makes to a key with {@code prefix}.
 *
 * @param generatedFields the fields that the rule sets or removes to identify the importing write
 * @param parameters the arguments that the rule declares
 */
public record RuleScope(
    String prefix, List<String> procedures, List<String> generatedFields, List<String> parameters) {
  public static final String IS_REVERT = "is_revert";

  /** Reads a definition or a program, and returns null unless it is a rule. */
  public static @Nullable RuleScope parse(ValueNode definition) {
    ValueNode rule = definition.getField("rule");
    if (!rule.isPresent()) {
      return null;
    }
    rule.checkFieldNames("prefix", "procedures", "generated_fields");
    ValueNode parameters = definition.getField("parameters");
    parameters.checkFieldNames(
        "partition",
        "key",
        "id",
        "previous",
        "procedure",
        "observes",
        "predicted",
        "is_inline",
        IS_REVERT);
    return new RuleScope(
        rule.getField("prefix").getString(),
        listStrings(rule.getField("procedures")),
        listStrings(rule.getField("generated_fields")),
        List.copyOf(parameters.getFields().keySet()));
  }

  private static List<String> listStrings(ValueNode list) {
    return list.getElements().stream().map(ValueNode::getString).toList();
  }
}
