package io.oxbow.testkit;

/**
 * Marks the assertion that an open bug breaks. The test's set-up stays outside of it, so a failed
 * set-up fails the test as usual.
 */
public final class ExpectedFailure {
  /** Asserts the correct behaviour, and throws {@link AssertionError} while the bug is open. */
  public interface Assertion {
    void run() throws Exception;
  }

  private ExpectedFailure() {}

  /**
   * Returns normally only if {@code assertion} throws {@link AssertionError}.
   *
   * @param bugName names the journal entry {@code bug-NAME.md}, which is a known issue in the
   *     README
   */
  public static void expectFailure(String bugName, Assertion assertion) {
    try {
      assertion.run();
    } catch (AssertionError expected) {
      return;
    } catch (Exception e) {
      throw new AssertionError("the assertion of the bug '" + bugName + "' could not run", e);
    }
    throw new AssertionError(
        "the bug '" + bugName + "' did not show; remove expectFailure and the known issue");
  }
}
