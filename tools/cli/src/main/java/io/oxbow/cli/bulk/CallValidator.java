package io.oxbow.cli.bulk;

import io.oxbow.cli.CommandException;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.View;
import io.oxbow.engine.Caller;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.ProcedureRecord;
import io.oxbow.engine.Role;
import io.oxbow.engine.WriteRefusedException;
import io.oxbow.engine.WriteRequest;
import io.oxbow.engine.WriteValidator;
import io.oxbow.engine.procedure.ParameterList;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.fleet.CatalogAdmin;

/**
 * Checks calls before they are sent, as the node that gets them will: with its validator, its site
 * and a copy of the catalog, which only an admin can read. Owned by one thread.
 */
final class CallValidator {
  private static final Caller CALLER = new Caller("import", "import", Role.ADMIN, Caller.ANY_SITE);

  private final WriteValidator validator = new WriteValidator();
  private final Catalog catalog;
  private final String site;

  CallValidator(OxbowClient client) {
    catalog = new CatalogAdmin(client).readCatalog(View.LATEST);
    site = client.getStatus().site();
  }

  ParameterList getParameters(String procedure) {
    ProcedureRecord record = catalog.getProcedure(procedure, WriteRequest.LATEST_VERSION);
    if (record == null) {
      throw new CommandException("--procedure " + procedure + " is not registered");
    }
    return new ParameterList(
        ValueNode.decode("definition", record.definition()).getField("parameters"));
  }

  /** Throws {@link InputException} if the node would refuse the canonical {@code arguments}. */
  void checkCall(long lineNumber, String procedure, byte[] arguments) {
    try {
      WriteRequest request = WriteRequest.createCall("import", 1, procedure, arguments);
      validator.validate(catalog, request, CALLER, site, System.currentTimeMillis());
    } catch (WriteRefusedException e) {
      throw new InputException(lineNumber, String.valueOf(e.getMessage()));
    }
  }
}
