package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteFeature;
import java.util.List;
import java.util.Map;

/** The built-in procedures that declare and drop secondary indexes. */
public final class IndexProcedures {
  public static final String REGISTER_INDEX = "register_index";

  /** Each index adds work to every write of a record that it covers. */
  private static final int MAX_INDEX_COUNT = 32;

  private IndexProcedures() {}

  /** Starts to build an index, unless it exists with the same definition. */
  static final class RegisterIndex extends CatalogProcedures.CatalogProcedure {
    RegisterIndex() {
      super(
          REGISTER_INDEX,
          """
          {"name": "name", "prefix": {"type": "string", "max": 512},
           "fields": {"type": "list", "items": "string", "min": 1, "max": 8}}
          """);
    }

    @Override
    void checkArguments(Catalog catalog, Write write) {
      ValueNode name = decodeArguments(write).getField("name");
      if (!CatalogProcedures.NAME.matcher(name.getString()).matches()) {
        throw name.createError("must match " + CatalogProcedures.NAME);
      }
    }

    @Override
    public Execution execute(Catalog catalog, Write write, RecordReader reader) {
      ValueNode arguments = decodeArguments(write);
      String name = arguments.getField("name").getString();
      String prefix = arguments.getField("prefix").getString();
      List<String> fields =
          arguments.getField("fields").getElements().stream().map(ValueNode::getString).toList();
      IndexRecord existing = catalog.getIndex(name);
      if (existing != null) {
        boolean isDropping = existing.state() == IndexRecord.State.DROPPING;
        return !isDropping && existing.hasDefinition(prefix, fields)
            ? Execution.NO_CHANGE
            : Execution.createConflict(
                "index_exists",
                "index '%s' %s"
                    .formatted(
                        name, isDropping ? "is still being dropped" : "has another definition"),
                Map.of("state", existing.state().getCode()));
      }
      if (catalog.getIndexes().size() >= MAX_INDEX_COUNT) {
        throw AbortException.createLimitExceeded("index count", MAX_INDEX_COUNT);
      }
      Procedure.link(write.getProgram());
      byte[] record = IndexRecord.encodeRegistration(name, prefix, fields, write.getProgram());
      // Every node decodes this record, and would stop if it could not.
      IndexRecord.decode(record, 0);
      return Execution.createApplied(null, IndexRecord.createKey(name), record);
    }
  }

  /** Makes an index unusable, and starts to delete its entries. */
  static final class DropIndex extends CatalogProcedures.CatalogProcedure {
    DropIndex() {
      super(
          "drop_index",
          """
          {"name": "name", "force": {"type": "bool", "optional": true}}
          """);
    }

    @Override
    public Execution execute(Catalog catalog, Write write, RecordReader reader) {
      ValueNode arguments = decodeArguments(write);
      String name = arguments.getField("name").getString();
      IndexRecord index = catalog.getIndex(name);
      if (index == null) {
        return Execution.createConflict(
            "unknown_index", "index '" + name + "' is not registered", Map.of());
      }
      if (index.state() == IndexRecord.State.DROPPING) {
        return Execution.NO_CHANGE;
      }
      Execution rejection =
          write.hasFeature(WriteFeature.CHECKED_REFERENCES)
                  && !arguments.getField("force").withDefault(false).getBoolean()
              ? CatalogReferences.findIndexUse(catalog, write, name, reader)
              : null;
      return rejection != null
          ? rejection
          : Execution.createApplied(null, IndexRecord.createKey(name), index.encodeDrop());
    }
  }
}
