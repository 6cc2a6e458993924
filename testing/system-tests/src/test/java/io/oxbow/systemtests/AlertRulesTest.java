package io.oxbow.systemtests;

import static io.oxbow.systemtests.DocumentationLinksTest.CHECKOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class AlertRulesTest {
  private static final Pattern REPAIR_COUNTER =
      Pattern.compile("getCounter\\(\\s*\"([a-z]+_repairs)\"");

  @Test
  void rulesNameEveryCounterOfRepairs() throws IOException {
    List<String> seriesNames = new ArrayList<>();
    for (Path file : DocumentationLinksTest.listFiles(CHECKOUT)) {
      if (file.startsWith(CHECKOUT.resolve("node")) && file.toString().endsWith(".java")) {
        REPAIR_COUNTER
            .matcher(Files.readString(file))
            .results()
            .forEach(match -> seriesNames.add("oxbow_" + match.group(1) + "_total > 0"));
      }
    }

    assertThat(seriesNames).hasSizeGreaterThanOrEqualTo(3);
    assertThat(Files.readString(CHECKOUT.resolve("deploy/prometheus-alerts.yml")))
        .contains(seriesNames);
  }
}
