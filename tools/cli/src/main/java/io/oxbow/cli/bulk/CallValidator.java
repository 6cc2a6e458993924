package io.oxbow.cli.bulk;

import io.oxbow.api.StatusReply;
import io.oxbow.cli.CommandException;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.View;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.procedure.ParameterList;
import io.oxbow.engine.procedure.PartitionNames;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.fleet.CatalogAdmin;

/**
 * Checks calls before they are sent, as the node that gets them will: with its validator, its site
 * and a copy of the catalog, which only an admin can read. Thread-safe.
 */
final class CallValidator {
  private static final Caller CALLER = new Caller("import", "import", Role.ADMIN, Caller.ANY_SITE);

  @SuppressWarnings("ThreadLocalUsage") // One instance exists per command.
  private final ThreadLocal<WriteValidator> validators =
      ThreadLocal.withInitial(WriteValidator::new);

  private final Catalog catalog;
  private final String site;
  private final long csn;

  CallValidator(OxbowClient client) {
    catalog = new CatalogAdmin(client).readCatalog(View.LATEST);
    StatusReply status = client.getStatus();
    site = status.site();
    csn = status.csn();
  }

  ParameterList getParameters(String procedure) {
    ProcedureRecord record = catalog.getProcedure(procedure, WriteRequest.LATEST_VERSION);
    if (record == null) {
      throw new CommandException("--procedure " + procedure + " is not registered");
    }
    return new ParameterList(
        ValueNode.decode("definition", record.definition()).getField("parameters"));
  }

  String getSite() {
    return site;
  }

  Catalog getCatalog() {
    return catalog;
  }

  /** Throws {@link InputException} if the node would refuse the canonical {@code arguments}. */
  void checkCall(long lineNumber, String procedure, byte[] arguments) {
    var _ = createWrite(lineNumber, procedure, arguments);
  }

  /** Headquarters finds a mistyped {@code partition} only at the commit, after other chunks. */
  void checkPartition(long lineNumber, String partition) {
    if (site.equals(Catalog.HEADQUARTERS) && !catalog.hasPartition(partition)) {
      throw new InputException(
          lineNumber,
          String.valueOf(
              PartitionNames.createUnknownError("args.partition", partition).getMessage()));
    }
  }

  /** Returns the write that the node would accept, or throws as {@link #checkCall} does. */
  Write createWrite(long lineNumber, String procedure, byte[] arguments) {
    try {
      WriteRequest request =
          WriteRequest.createCall("import", lineNumber, procedure, arguments).withCsns(csn, 0);
      return validators.get().validate(catalog, request, CALLER, site, System.currentTimeMillis());
    } catch (WriteRefusedException e) {
      throw new InputException(lineNumber, String.valueOf(e.getMessage()));
    }
  }
}
