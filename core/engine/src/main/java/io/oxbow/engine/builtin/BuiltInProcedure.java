package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.NameIndex;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.transaction.NestedCall;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A procedure written in Java. It has version 0 and keeps no state. */
public abstract class BuiltInProcedure {
  public static final String REGISTER_PROCEDURE = "register_procedure";

  private final String name;
  private final Role requiredRole;
  private final Procedure signature;

  BuiltInProcedure(String name, Role requiredRole, String parametersJson) {
    this.name = name;
    this.requiredRole = requiredRole;
    signature = Procedure.createSignature(parametersJson);
  }

  /** Returns the built-in procedure that {@code write} names, if any. */
  public static @Nullable BuiltInProcedure find(Write write) {
    return Registry.BY_NAME.get(
        write.getBuffer(), write.getProcedureStart(), write.getProcedureEnd());
  }

  public static @Nullable BuiltInProcedure find(String name) {
    return Registry.BY_NAME.get(name);
  }

  /**
   * Returns whether a call of {@code procedure} may commit before the sites have resubmitted what a
   * gap lost. A retirement may not, since it would reject the site's writes.
   */
  public static boolean mayPrecedeResubmission(@Nullable String procedure) {
    BuiltInProcedure builtIn = procedure == null ? null : find(procedure);
    return builtIn != null
        && builtIn.changesCatalog()
        && !(builtIn instanceof TopologyProcedures.RemoveSite);
  }

  public final Role getRequiredRole() {
    return requiredRole;
  }

  public final Procedure getSignature() {
    return signature;
  }

  /** Throws {@code InvalidFieldException} unless this procedure may run {@code write}. */
  public final void checkWrite(Catalog catalog, Write write) {
    // A site vouches for its callers' roles, so a compromised one could otherwise grant itself
    // any right.
    if (changesCatalog() && !write.getSite().equals(Catalog.HEADQUARTERS)) {
      throw InvalidFieldException.createForbidden("procedure", "must be sent to a commit node");
    }
    checkArguments(catalog, write);
  }

  /** Returns whether {@link CredentialSelector#checkCall} applies. */
  boolean needsKnownCredential() {
    return false;
  }

  public boolean changesCatalog() {
    return false;
  }

  /** Returns whether the executor runs the record rules on the effects of {@link #execute}. */
  public boolean isSubjectToRules() {
    return true;
  }

  /** Throws {@code InvalidFieldException} for rules that the signature cannot express. */
  void checkArguments(Catalog catalog, Write write) {}

  /** Like {@link #checkArguments}, but only the node that accepts {@code write} calls it. */
  public void checkRequest(Write write) {}

  /** Returns whether a site, which holds the partitions of {@code reader}, can predict it. */
  public boolean canExecuteAtSite(Write write, RecordReader reader) {
    return false;
  }

  /** Returns a call that runs instead of {@link #execute}, or null. */
  public @Nullable NestedCall findNestedCall(Catalog catalog, Write write, RecordReader reader) {
    return null;
  }

  /** Runs a write whose arguments have passed the signature and {@link #checkArguments}. */
  public abstract Execution execute(Catalog catalog, Write write, RecordReader reader);

  public static ValueNode decodeArguments(Write write) {
    return ValueNode.decode("args", write.getArgs());
  }

  /** A separate class, so that initializing this one does not initialize its subclasses. */
  private static final class Registry {
    static final NameIndex<BuiltInProcedure> BY_NAME = createIndex();

    private static NameIndex<BuiltInProcedure> createIndex() {
      Map<String, BuiltInProcedure> procedures = new TreeMap<>();
      for (BuiltInProcedure procedure :
          List.of(
              new AuthorizeHistory(),
              new RecoverHistory(),
              new GapConfirmation.ConfirmGap(),
              new RecordProcedures.Noop(),
              new PutRecords(),
              new ImportLedger(),
              new OverrideOwner(),
              new RevertProcedures.Announce(),
              new RevertProcedures.Apply(),
              new RevertProcedures.Cancel(),
              new RunScheduled(),
              new DeviceBlocks.SetBlock("block_device", true),
              new DeviceBlocks.SetBlock("unblock_device", false),
              new ExceptionProcedures.Clear(),
              new ExceptionProcedures.Resolve(),
              new ExceptionProcedures.Reopen(),
              new ExceptionProcedures.CheckOpen(),
              new ExceptionProcedures.EndRetry(),
              new CatalogProcedures.RegisterProcedure(),
              new CatalogProcedures.SetVersionState("open_procedure_version", true),
              new CatalogProcedures.SetVersionState("close_procedure_version", false),
              new IndexProcedures.RegisterIndex(),
              new IndexProcedures.DropIndex(),
              new CatalogProcedures.Revoke(),
              new CatalogProcedures.Reinstate(),
              new RestrictionProcedures.Place(),
              new RestrictionProcedures.Lift(),
              new TopologyProcedures.ApplyTopology(),
              new TopologyProcedures.PutSite(),
              new TopologyProcedures.RemoveSite(),
              new FinalizeUpgrade(),
              new MarkApplied())) {
        procedures.put(procedure.name, procedure);
      }
      return new NameIndex<>(procedures);
    }
  }
}
