package dev.unpick.attach.journal;

import dev.unpick.model.attach.RowName;

/** A row's foreign key to a table. */
public record Reference(Layout table, Layout.Parent key, Image row) {
  /** The row that it refers to, unless that has to be {@linkplain Layout.Parent#sought sought}. */
  public RowName spelled() {
    return new RowName(table.generation(), Values.key(row, key.slots()));
  }
}
