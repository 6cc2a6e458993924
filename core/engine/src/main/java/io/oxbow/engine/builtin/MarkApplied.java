package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import java.util.List;

/**
 * Counts a marker, unless it is of another round or history, or of a node that its site does not
 * have.
 */
final class MarkApplied extends BuiltInProcedure {
  MarkApplied() {
    super(Seal.MARKER_PROCEDURE, Role.SCANNER, "{\"node\": \"name\", \"round\": \"int\"}");
  }

  @Override
  public Execution execute(Catalog catalog, Write write, RecordReader reader) {
    ValueNode arguments = decodeArguments(write);
    String nodeName = arguments.getField("node").getString();
    SiteRecord site = catalog.getAcceptingSite(write);
    if (site == null || !site.nodes().contains(nodeName)) {
      return Execution.NO_CHANGE;
    }
    List<String> nodes = Seal.listNodes(catalog, site.replicaSet());
    Seal seal = Seal.readFrom(reader, site.replicaSet());
    long round = arguments.getField("round").getLong(Long.MIN_VALUE, Long.MAX_VALUE);
    // After a gap, the numbers of the lost rounds repeat, and their markers are resubmitted.
    boolean precedesGap = !catalog.getRestores().isExactSince(write.getAcceptedCsn());
    if (nodes.isEmpty() || round != seal.round() || precedesGap) {
      return Execution.NO_CHANGE;
    }
    return Execution.createApplied(
        null,
        Seal.createKey(site.replicaSet()),
        seal.withMarker(nodes, nodeName, write.getAcceptedCsn()).encode());
  }
}
