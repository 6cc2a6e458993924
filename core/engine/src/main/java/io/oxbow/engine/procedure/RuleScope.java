package io.oxbow.engine.procedure;

import io.oxbow.engine.value.ValueNode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes for which a record rule runs: those that an import, an inline write, or a superseded
 * version of one of {@code procedures}, makes to a key with {@code prefix}.
 *
 * @param generatedFields the fields that the rule sets or removes to identify the importing write
 * @param parameters the arguments that the rule declares
 * @param guard if not null, the rule runs for the changes of every write instead
 * @param audit if not null, the rule runs for every write too, but only at the commit group. For a
 *     call of one of {@code procedures}, it runs for the records that the call read.
 */
public record RuleScope(
    String prefix,
    List<String> procedures,
    List<String> generatedFields,
    List<String> parameters,
    @Nullable GuardOptions guard,
    @Nullable AuditOptions audit) {
  public static final String IS_REVERT = "is_revert";
  public static final String OWNER = "owner";
  public static final String CAN_REJECT = "can_reject";

  /**
   * The options of a rule that is an audit.
   *
   * @param includesUpdates if false, the audit runs only for a created or deleted record
   */
  public record AuditOptions(boolean includesUpdates) {
    private static @Nullable AuditOptions parse(ValueNode audit) {
      if (!audit.isPresent()) {
        return null;
      }
      audit.checkFieldNames("include_updates");
      return new AuditOptions(audit.getField("include_updates").withDefault(false).getBoolean());
    }
  }

  /**
   * The options of a rule that is a guard.
   *
   * @param field the field that restricts its own record; if not null, the guard runs only for
   *     restricted records
   * @param exceptionCode the cause of a write that commits in spite of a restriction
   */
  public record GuardOptions(@Nullable String field, String exceptionCode) {
    private static final int MAX_CODE_LENGTH = 64;

    private static @Nullable GuardOptions parse(ValueNode guard) {
      if (!guard.isPresent()) {
        return null;
      }
      guard.checkFieldNames("field", "exception_code");
      ValueNode field = guard.getField("field");
      ValueNode code = guard.getField("exception_code").withDefault("record_restricted");
      if (code.getString().isEmpty() || code.getString().length() > MAX_CODE_LENGTH) {
        throw code.createError("must have 1 to " + MAX_CODE_LENGTH + " characters");
      }
      return new GuardOptions(field.isPresent() ? field.getString() : null, code.getString());
    }
  }

  /** Reads a definition or a program, and returns null unless it is a rule. */
  public static @Nullable RuleScope parse(ValueNode definition) {
    ValueNode rule = definition.getField("rule");
    if (!rule.isPresent()) {
      return null;
    }
    rule.checkFieldNames("prefix", "procedures", "generated_fields", "guard", "audit");
    AuditOptions audit = AuditOptions.parse(rule.getField("audit"));
    if (audit != null && rule.hasField("guard")) {
      throw rule.createError("cannot have both guard and audit");
    }
    ValueNode parameters = definition.getField("parameters");
    parameters.checkFieldNames(
        Stream.concat(
                Stream.of(
                    "partition",
                    "key",
                    "id",
                    "previous",
                    "procedure",
                    "observes",
                    "predicted",
                    "is_inline",
                    IS_REVERT),
                audit == null ? Stream.empty() : Stream.of(OWNER, CAN_REJECT))
            .toArray(String[]::new));
    return new RuleScope(
        rule.getField("prefix").getString(),
        listStrings(rule.getField("procedures")),
        listStrings(rule.getField("generated_fields")),
        List.copyOf(parameters.getFields().keySet()),
        GuardOptions.parse(rule.getField("guard")),
        audit);
  }

  private static List<String> listStrings(ValueNode list) {
    return list.getElements().stream().map(ValueNode::getString).toList();
  }
}
