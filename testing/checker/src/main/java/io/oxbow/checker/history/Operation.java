package io.oxbow.checker.history;

import java.util.Map;

/**
 * A call of a stored procedure, as a client sends it.
 *
 * @param arguments JSON as Java values: {@code String}, {@code Long}, {@code Boolean}, {@code List}
 *     and {@code Map}
 */
public record Operation(String procedure, Map<String, Object> arguments) {}
