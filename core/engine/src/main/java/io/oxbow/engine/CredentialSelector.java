package io.oxbow.engine;

import io.oxbow.engine.value.ValueNode;

/** The arguments that name one credential by its id, or all credentials of a principal. */
record CredentialSelector(boolean isPrincipal, String name) {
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
