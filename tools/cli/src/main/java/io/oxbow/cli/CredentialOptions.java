package io.oxbow.cli;

import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.RefusedException;
import io.oxbow.engine.builtin.CredentialSelector;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name one credential, or all credentials of a principal. */
public final class CredentialOptions {
  @Option(names = "--credential-id", paramLabel = "ID", description = "One token or certificate.")
  private @Nullable String credentialId;

  @Option(
      names = "--principal",
      paramLabel = "NAME",
      description = "All credentials of a principal.")
  private @Nullable String principal;

  public boolean isPrincipal() {
    return principal != null;
  }

  /** Returns the name of the procedure argument, and of the JSON field, that the option sets. */
  public String getField() {
    return isPrincipal() ? "principal" : "credential_id";
  }

  public String getName() {
    if ((credentialId == null) == (principal == null)) {
      throw new CommandException("name either --credential-id or --principal");
    }
    return Objects.requireNonNull(principal != null ? principal : credentialId);
  }

  /**
   * Returns the name, and also Oxbow's spelling if it is one of Oxbow's ids as a certificate tool
   * prints it. Both count, because another identity system's ids are case-sensitive.
   */
  public List<String> listSpellings() {
    String digits = getName().toLowerCase(Locale.ROOT).replaceAll("^0x|[: ]", "");
    return isPrincipal() || !digits.matches("[0-9a-f]{16}")
        ? List.of(getName())
        : Stream.of(getName(), digits).distinct().toList();
  }

  /**
   * Returns a call of {@code procedure} that skips the node's check of the name, for a command that
   * has made its own. {@code unblock_device} and the nodes of release 0.2.0 have no such argument.
   */
  public ProcedureCall createForcedCall(
      OxbowClient client, String procedure, Map<String, ?> arguments) {
    ProcedureCall call = ProcedureCall.of(procedure, arguments);
    ProcedureCall forced = call.withArgument(CredentialSelector.FORCE, true);
    try {
      client.dryRunWrite(forced.withArgument(getField(), getName()));
      return forced;
    } catch (RefusedException e) {
      return ("args." + CredentialSelector.FORCE).equals(e.getProblem().field()) ? call : forced;
    }
  }

  @Override
  public String toString() {
    return (isPrincipal() ? "principal '" + principal : "credential '" + credentialId) + "'";
  }
}
