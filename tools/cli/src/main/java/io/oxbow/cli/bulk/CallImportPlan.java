package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.engine.procedure.Parameter;
import io.oxbow.engine.procedure.ParameterList;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Values;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Calls a stored procedure with each row's fields as its arguments. */
record CallImportPlan(CallValidator validator, String procedure) implements ImportPlan {
  private static final String PARTITION = "partition";
  private static final KeyTemplate EMPTY_TEMPLATE = new KeyTemplate("");

  /** Derives the columns' types from the parameters, unless {@code declaredTypes} names them. */
  ImportLayout createLayout(KeyTemplate partition, Map<String, ColumnType> declaredTypes) {
    ParameterList parameters = validator.getParameters(procedure);
    Map<String, ColumnType> types = new TreeMap<>();
    Set<String> optionalColumns = new HashSet<>();
    for (int index = 0; index < parameters.getNames().size(); index++) {
      Parameter parameter = parameters.getParameter(index);
      types.put(parameters.getNames().get(index), getColumnType(parameter));
      if (parameter.isOptional()) {
        optionalColumns.add(parameters.getNames().get(index));
      }
    }
    boolean takesPartition = types.containsKey(PARTITION);
    types.replace(PARTITION, ColumnType.SKIP);
    optionalColumns.add(PARTITION);
    types.putAll(declaredTypes);
    return new ImportLayout(
        takesPartition ? partition : EMPTY_TEMPLATE, EMPTY_TEMPLATE, types, optionalColumns);
  }

  @Override
  public String getProcedure() {
    return procedure;
  }

  @Override
  public boolean isCallPerRow() {
    return true;
  }

  @Override
  public long createChunks(RecordSource source, Consumer<Chunk> sink) throws IOException {
    AtomicLong rowCount = new AtomicLong();
    source.readRecords(
        row -> {
          Map<String, byte[]> fields = MapValues.splitMap(InputCheck.encodeValue(row));
          if (!row.partition().isEmpty()) {
            fields.put(PARTITION, Values.fromJava(row.partition()));
          }
          byte[] arguments = MapValues.joinMap(fields);
          validator.checkCall(row.lineNumber(), procedure, arguments);
          sink.accept(
              new Chunk(row.lineNumber(), 1, Values.toJson(arguments).getBytes(UTF_8), false));
          rowCount.incrementAndGet();
        });
    return rowCount.get();
  }

  private static ColumnType getColumnType(Parameter parameter) {
    return switch (parameter.getType()) {
      case BOOL -> ColumnType.BOOLEAN;
      case INT -> parameter.isOptional() ? ColumnType.OPTIONAL_INTEGER : ColumnType.INTEGER;
      case ANY, LIST, OBJECT -> ColumnType.JSON;
      default -> ColumnType.TEXT;
    };
  }
}
