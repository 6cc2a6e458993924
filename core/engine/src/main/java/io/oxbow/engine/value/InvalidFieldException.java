package io.oxbow.engine.value;

/** A field of a definition, a program or a write's arguments breaks a rule. */
public final class InvalidFieldException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String path;
  private final String problem;
  private final boolean isForbidden;

  /** {@code problem} completes a sentence that starts with the path, as in "must be an int". */
  public InvalidFieldException(String path, String problem) {
    this(path, problem, false);
  }

  private InvalidFieldException(String path, String problem, boolean isForbidden) {
    super(path + " " + problem, null, false, false);
    this.path = path;
    this.problem = problem;
    this.isForbidden = isForbidden;
  }

  /** Creates the error for a well-formed value that the caller has no right to use. */
  public static InvalidFieldException createForbidden(String path, String problem) {
    return new InvalidFieldException(path, problem, true);
  }

  /** Returns the same error as seen from the enclosing field or element, such as {@code [2]}. */
  public InvalidFieldException withParent(String parent) {
    return new InvalidFieldException(joinPath(parent, path), problem, isForbidden);
  }

  public String getPath() {
    return path;
  }

  public boolean isForbidden() {
    return isForbidden;
  }

  static String joinPath(String parent, String child) {
    return parent.isEmpty() || child.isEmpty() || child.startsWith("[")
        ? parent + child
        : parent + "." + child;
  }
}
