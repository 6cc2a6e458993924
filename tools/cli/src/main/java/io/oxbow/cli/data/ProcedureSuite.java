package io.oxbow.cli.data;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.JsonInput;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.freight.FreightPack;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The file of {@code oxbow procedure test}: definitions, and tests that each start from them. */
final class ProcedureSuite {
  /** {@code failure} is null if the test passed. */
  record Result(String name, @Nullable String failure) {}

  private ProcedureSuite() {}

  /** Runs the tests in {@code file}. A mistake in the file itself is a {@link CommandException}. */
  static List<Result> runFile(Path file) throws IOException {
    ValueNode suite =
        ValueNode.decode("suite", MemoryDatabase.encodeValue(JsonInput.readObject(file)));
    try {
      suite.checkFieldNames("freight", "procedures", "setup", "tests");
      MemoryDatabase database = createDatabase(file, suite);
      List<Result> results = new ArrayList<>();
      for (ValueNode test : suite.getField("tests").getElements()) {
        test.checkFieldNames("name", "records", "calls", "expected_records");
        results.add(
            new Result(
                test.getField("name").getString(),
                new ProcedureScenario(database.copy(), test).run()));
      }
      if (results.isEmpty()) {
        throw suite.getField("tests").createError("must list a test");
      }
      return results;
    } catch (InvalidFieldException e) {
      throw new CommandException(file + ": " + e.getMessage(), e);
    }
  }

  private static MemoryDatabase createDatabase(Path file, ValueNode suite) throws IOException {
    MemoryDatabase database = new MemoryDatabase();
    if (suite.getField("freight").withDefault(false).getBoolean()) {
      for (byte[] args : FreightPack.getRegistrationArgs()) {
        database.commitAdminCall("the freight pack", "register_procedure", args);
      }
    }
    for (ValueNode path : suite.getField("procedures").getElements()) {
      database.registerFile(file.resolveSibling(path.getString()));
    }
    for (ValueNode call : suite.getField("setup").getElements()) {
      call.checkFieldNames("procedure", "args");
      database.commitAdminCall(
          call.getPath(),
          call.getField("procedure").getString(),
          ProcedureScenario.encodeArgs(call));
    }
    return database;
  }
}
