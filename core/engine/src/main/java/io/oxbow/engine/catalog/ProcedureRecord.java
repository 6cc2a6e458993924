package io.oxbow.engine.catalog;

import io.oxbow.engine.compiler.ProcedureCompiler;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import java.util.List;

/**
 * One immutable version of a stored procedure in the {@link Catalog}.
 *
 * @param version counts from 1 for each name
 * @param definition the canonical source, kept for operators and to recognize a repeat
 */
public record ProcedureRecord(
    String name, int version, byte[] definition, Procedure procedure, Role requiredRole) {
  public static RecordKey createKey(String name, int version) {
    return RecordKey.of(Catalog.SYSTEM_PARTITION, Catalog.PROCEDURE_PREFIX + name + "/" + version);
  }

  /** Returns the names of the values that a call observes, in their stored order. */
  public List<String> listObservedNames() {
    return ProcedureCompiler.listObservedNames(ValueNode.decode("definition", definition));
  }

  public void checkCallable(boolean isScheduled) {
    if (procedure.isOnlyScheduled() && !isScheduled) {
      throw InvalidFieldException.createForbidden("procedure", "runs only as a scheduled call");
    }
    if (procedure.getRule() != null) {
      throw new InvalidFieldException("procedure", "is a record rule, which cannot be called");
    }
  }

  public static ProcedureRecord decode(byte[] value) {
    ValueNode record = ValueNode.decode("procedure", value);
    String name = record.getField("name").getString();
    int version = (int) record.getField("version").getLong(1, Integer.MAX_VALUE);
    byte[] definition = Values.fromJava(record.getField("definition").value());
    Procedure procedure = Procedure.link(Values.fromJava(record.getField("program").value()));
    Role role = procedure.isOnlyScheduled() ? Role.SCANNER : Role.valueOf(procedure.getRole());
    return new ProcedureRecord(name, version, definition, procedure, role);
  }
}
