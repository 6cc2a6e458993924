package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import java.util.function.Predicate;

/** The arguments that name one credential by its id, or all credentials of a principal. */
public record CredentialSelector(boolean isPrincipal, String name) {
  /** The bool argument with which a call names a credential that the node does not know. */
  public static final String FORCE = "force";

  static final String FORCE_PARAMETER_JSON = "\"force\": {\"type\": \"bool\", \"optional\": true},";

  /**
   * Refuses the validated {@code write} if it has no {@link #FORCE} and names a credential that
   * fails {@code isKnown}, or if it leaves open a choice that has no safe default. Only the
   * accepting node checks this, so no verdict depends on it.
   */
  public static void checkCall(Write write, Predicate<CredentialSelector> isKnown)
      throws WriteRefusedException {
    BuiltInProcedure procedure =
        write.getProcedureVersion() == 0 ? BuiltInProcedure.find(write) : null;
    if (procedure == null || !procedure.needsKnownCredential()) {
      return;
    }
    ValueNode arguments = BuiltInProcedure.decodeArguments(write);
    CredentialSelector selector = fromArguments(arguments);
    if (!arguments.getField(FORCE).withDefault(false).getBoolean() && !isKnown.test(selector)) {
      throw WriteRefusedException.createFrom(
          new InvalidFieldException(
              selector.isPrincipal ? "args.principal" : "args.credential_id",
              "is '%s', which this node does not know; check its spelling, or set force to true"
                  .formatted(selector.name)));
    }
    if (procedure instanceof CatalogProcedures.Revoke
        && !(selector.isPrincipal && selector.name.startsWith(Catalog.NODE_PRINCIPAL_PREFIX))
        && !arguments.getField("since").isPresent()
        && !arguments.getField("all_pending_writes").isPresent()) {
      throw WriteRefusedException.createFrom(
          new InvalidFieldException(
              "args.all_pending_writes",
              "is required without since: true rejects the writes that have no verdict yet, and false runs them"));
    }
  }

  static String createParametersJson(String furtherParametersJson) {
    return """
        {%s "credential_id": {"type": "name", "optional": true},
         "principal": {"type": "name", "optional": true}}
        """
        .formatted(furtherParametersJson);
  }

  static CredentialSelector fromArguments(ValueNode arguments) {
    ValueNode credentialId = arguments.getField("credential_id");
    ValueNode principal = arguments.getField("principal");
    if (credentialId.isPresent() == principal.isPresent()) {
      throw arguments.createError("must have exactly one of credential_id and principal");
    }
    return new CredentialSelector(
        principal.isPresent(), (principal.isPresent() ? principal : credentialId).getString());
  }

  boolean matches(Write write) {
    return name.equals(
        isPrincipal ? write.getSessionKey().getPrincipal() : write.getCredentialId());
  }
}
