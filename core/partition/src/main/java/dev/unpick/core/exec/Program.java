package dev.unpick.core.exec;

import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.EditInput;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A handler or an edit, bound to its decoded input. */
public sealed interface Program {
  /** The handler sees the tables and the effect kinds of its own release. */
  final class Handled<I extends Record> implements Program {
    private final Catalog release;
    private final Handler<I> handler;
    private final I input;
    private boolean spent;

    Handled(Catalog release, Handler<I> handler, I input) {
      this.release = release;
      this.handler = handler;
      this.input = input;
    }

    public Catalog release() {
      return release;
    }

    public Handler<I> handler() {
      return handler;
    }

    I input() {
      return input;
    }

    /** The handler has had the input, and may have changed it. */
    boolean isSpent() {
      return spent;
    }

    @Nullable Object run(Context context) {
      spent = true;
      return handler.body().run(context, input);
    }
  }

  /** The cells of {@code mask} take their {@code values}. */
  record Edit(
      Catalog release, EditInput.Kind kind, Table table, String key, long mask, Cells values)
      implements Program {}

  /** Does nothing but answer, for a {@link dev.unpick.model.history.Bundle}. */
  record Cite() implements Program {}

  /** Deletes some rows of an erased key. */
  record Erase(List<RowRef> rows) implements Program {}

  /** The input does not fit the handler, so running it fails. */
  record Broken(String reason) implements Program {}

  /** There is no code to run. */
  record Missing(String reason) implements Program {}

  default boolean isReadOnly() {
    return this instanceof Handled<?> handled && handled.handler.isReadOnly();
  }

  default boolean isFact() {
    return this instanceof Handled<?> handled && handled.handler.isFact();
  }
}
