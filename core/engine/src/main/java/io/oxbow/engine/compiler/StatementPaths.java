package io.oxbow.engine.compiler;

import io.oxbow.engine.value.ValueNode;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** The part of a definition from which each statement was compiled, for evaluation errors. */
final class StatementPaths {
  private final IdentityHashMap<Object, String> pathsByStatement = new IdentityHashMap<>();
  private final int rootLength;

  StatementPaths(ValueNode definition) {
    rootLength = definition.getPath().isEmpty() ? 0 : definition.getPath().length() + 1;
  }

  /** Notes the source of {@code statement}, unless it has one, and returns the statement. */
  Object addStatement(ValueNode source, Object statement) {
    pathsByStatement.putIfAbsent(statement, source.getPath().substring(rootLength));
    return statement;
  }

  /** Returns the path of each statement of {@code block}, before those of its nested ones. */
  List<String> listPaths(List<?> block) {
    List<String> paths = new ArrayList<>();
    for (Object element : block) {
      List<?> statement = (List<?>) element;
      paths.add(pathsByStatement.getOrDefault(statement, ""));
      List<?> nestedBlocks =
          switch ((String) statement.getFirst()) {
            case "if" -> statement.subList(2, 4);
            case "for" -> statement.subList(3, 4);
            case "choose" -> statement.subList(2, 3);
            default -> List.of();
          };
      nestedBlocks.forEach(nested -> paths.addAll(listPaths((List<?>) nested)));
    }
    return paths;
  }
}
