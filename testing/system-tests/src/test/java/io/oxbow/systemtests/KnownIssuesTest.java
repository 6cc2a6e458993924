package io.oxbow.systemtests;

import static io.oxbow.systemtests.DocumentationLinksTest.CHECKOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class KnownIssuesTest {
  private static final Pattern SECTION = Pattern.compile("(?s)\n## Known issues\n(.*?)\n## ");
  private static final Pattern JOURNAL_LINK = Pattern.compile("journal/bug-([\\w-]+)\\.md");
  private static final Pattern EXPECTED_FAILURE =
      Pattern.compile("expectFailure\\(\\s*\"([\\w-]+)\"");

  @Test
  void readmeListsExactlyTheBugsWhoseTestsAreExpectedToFail() throws IOException {
    Set<String> testedBugs = new TreeSet<>();
    for (Path file : DocumentationLinksTest.listFiles(CHECKOUT)) {
      if (file.toString().endsWith(".java") && !file.endsWith("ExpectedFailureTest.java")) {
        testedBugs.addAll(listMatches(EXPECTED_FAILURE, Files.readString(file)));
      }
    }
    String section =
        listMatches(SECTION, Files.readString(CHECKOUT.resolve("README.md"))).getFirst();

    assertThat(listMatches(JOURNAL_LINK, section)).containsExactlyInAnyOrderElementsOf(testedBugs);
  }

  private static List<String> listMatches(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }
}
