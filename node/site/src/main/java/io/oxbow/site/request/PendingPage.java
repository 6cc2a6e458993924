package io.oxbow.site.request;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A page that a worker may still be reading when its view has become durable. */
final class PendingPage<T> {
  private @Nullable T page;
  private Consumer<T> onPage = _ -> {};

  PendingPage(@Nullable T page) {
    this.page = page;
  }

  void setPage(T readPage) {
    page = readPage;
    onPage.accept(readPage);
  }

  void awaitPage(Consumer<T> consumer) {
    onPage = consumer;
    if (page != null) {
      consumer.accept(page);
    }
  }
}
