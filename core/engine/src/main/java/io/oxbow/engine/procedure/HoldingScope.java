package io.oxbow.engine.procedure;

import io.oxbow.engine.value.ValueNode;
import org.jspecify.annotations.Nullable;

/**
 * The field {@code holding} of a record rule: its records can be held by a site, whose seal a
 * revert waits for. Only the planning of a revert reads it, so it is no part of the program.
 *
 * @param siteField the record's field that names the holder's site
 * @param markField if not null, the field that is true while a revert waits
 */
public record HoldingScope(String prefix, String siteField, @Nullable String markField) {
  public static final String FIELD = "holding";

  /** Returns null if {@code definition} declares no holding, and throws for an invalid one. */
  public static @Nullable HoldingScope parse(ValueNode definition) {
    ValueNode holding = definition.getField(FIELD);
    if (!holding.isPresent()) {
      return null;
    }
    RuleScope rule = RuleScope.parse(definition);
    if (rule == null) {
      throw holding.createError("is allowed only in a record rule");
    }
    holding.checkFieldNames("site_field", "mark_field");
    ValueNode markField = holding.getField("mark_field");
    return new HoldingScope(
        rule.prefix(),
        holding.getField("site_field").getString(),
        markField.isPresent() ? markField.getString() : null);
  }
}
