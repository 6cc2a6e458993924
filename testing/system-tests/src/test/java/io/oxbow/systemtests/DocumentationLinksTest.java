package io.oxbow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.commonmark.ext.heading.anchor.HeadingAnchorExtension;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.html.HtmlRenderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks relative links and their anchors. It follows no link to another host. */
class DocumentationLinksTest {
  static final Path CHECKOUT = Path.of("../..").toAbsolutePath().normalize();
  private static final Set<String> GENERATED_DIRECTORIES = Set.of("target", "node_modules", "dist");
  private static final Pattern SOURCE_FILE =
      Pattern.compile(".*\\.(java|ts|js|py|sh|proto|xml|yml|json|service)");
  private static final Pattern PAGE_PATH = Pattern.compile("\\b(docs|journal)/[\\w/-]+\\.md");
  private static final Parser PARSER = Parser.builder().build();
  private static final HtmlRenderer RENDERER =
      HtmlRenderer.builder().extensions(List.of(HeadingAnchorExtension.create())).build();

  @TempDir Path directory;

  @Test
  void checkoutHasNoDeadLinks() throws IOException {
    assertThat(findDeadLinks(CHECKOUT)).isEmpty();
  }

  @Test
  void releaseArchiveHasNoDeadLinks() throws Exception {
    Path script = CHECKOUT.resolve("tools/release/copy-files.sh");
    Commands.Result result =
        Commands.runProcess(
            new ProcessBuilder("sh", script.toString(), directory.toString())
                .redirectErrorStream(true));

    assertThat(result.exitCode()).as(result.output()).isZero();
    assertThat(listFiles(directory))
        .contains(directory.resolve("README.md"))
        .noneMatch(Files::isSymbolicLink);
    assertThat(findDeadLinks(directory)).isEmpty();
  }

  @Test
  void sourceFilesNameOnlyExistingPages() throws IOException {
    List<String> missingPages = new ArrayList<>();
    for (Path file : listFiles(CHECKOUT)) {
      if (SOURCE_FILE.matcher(file.toString()).matches()) {
        PAGE_PATH
            .matcher(Files.readString(file))
            .results()
            .map(MatchResult::group)
            .filter(page -> !Files.exists(CHECKOUT.resolve(page)))
            .forEach(page -> missingPages.add(CHECKOUT.relativize(file) + ": " + page));
      }
    }

    assertThat(missingPages).isEmpty();
  }

  @Test
  void reportsMissingFilesMissingAnchorsAndLinksOutsideTheRoot() throws IOException {
    Files.writeString(directory.resolve("target.md"), "## Upgrade from `0.1.0`\n");
    Files.writeString(
        directory.resolve("page.md"),
        """
        # Page
        [valid](target.md#upgrade-from-010) [valid](#page) `[code](code.md)`
        [file](absent.md) ![image](absent.png) [anchor](target.md#absent) [outside](..)
        """);

    assertThat(findDeadLinks(directory))
        .containsExactly(
            "page.md: absent.md",
            "page.md: absent.png",
            "page.md: target.md#absent",
            "page.md: ..");
  }

  private static List<String> findDeadLinks(Path root) throws IOException {
    List<String> deadLinks = new ArrayList<>();
    for (Path page : listFiles(root)) {
      if (page.toString().endsWith(".md")) {
        for (String destination : listDestinations(parsePage(page))) {
          URI link = URI.create(destination);
          if (!link.isAbsolute() && !hasTarget(root, page, link)) {
            deadLinks.add(root.relativize(page) + ": " + destination);
          }
        }
      }
    }
    return deadLinks;
  }

  private static boolean hasTarget(Path root, Path page, URI link) throws IOException {
    Path target = link.getPath().isEmpty() ? page : page.resolveSibling(link.getPath()).normalize();
    return target.startsWith(root)
        && Files.exists(target)
        && (link.getFragment() == null
            || RENDERER.render(parsePage(target)).contains(" id=\"" + link.getFragment() + "\">"));
  }

  private static Node parsePage(Path page) throws IOException {
    return PARSER.parse(Files.readString(page));
  }

  private static List<String> listDestinations(Node page) {
    List<String> destinations = new ArrayList<>();
    page.accept(
        new AbstractVisitor() {
          @Override
          public void visit(Link link) {
            destinations.add(link.getDestination());
            visitChildren(link);
          }

          @Override
          public void visit(Image image) {
            destinations.add(image.getDestination());
          }
        });
    return destinations;
  }

  /** Lists the files under {@code parent}, without hidden and generated ones. */
  static List<Path> listFiles(Path parent) throws IOException {
    List<Path> files = new ArrayList<>();
    try (Stream<Path> children = Files.list(parent)) {
      for (Path child : children.toList()) {
        String name = child.getFileName().toString();
        if (!name.startsWith(".") && !GENERATED_DIRECTORIES.contains(name)) {
          files.addAll(Files.isDirectory(child) ? listFiles(child) : List.of(child));
        }
      }
    }
    return files;
  }
}
