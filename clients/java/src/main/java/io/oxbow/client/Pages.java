package io.oxbow.client;

import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Turns a paged read into a stream. */
final class Pages {
  private Pages() {}

  /** Fetches the first page at once, and the others on demand. */
  static <P> Stream<P> streamPages(
      Function<@Nullable String, P> fetchPage, Function<P, @Nullable String> getNext) {
    P firstPage = fetchPage.apply(null);
    Spliterator<P> pages =
        new Spliterators.AbstractSpliterator<>(Long.MAX_VALUE, Spliterator.ORDERED) {
          private @Nullable P page;

          @Override
          public boolean tryAdvance(Consumer<? super P> action) {
            String after = page == null ? null : getNext.apply(page);
            if (page != null && after == null) {
              return false;
            }
            page = page == null ? firstPage : fetchPage.apply(after);
            action.accept(page);
            return true;
          }
        };
    return StreamSupport.stream(pages, false);
  }
}
