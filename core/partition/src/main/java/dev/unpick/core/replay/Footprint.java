package dev.unpick.core.replay;

import dev.unpick.core.history.Schema;
import dev.unpick.core.history.Terms;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.RevisionEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a drafted run leaves in its key's cells: its before-images, and a step for each cell that it
 * writes otherwise than history. Working it out changes nothing, so it can be paused.
 */
final class Footprint {
  /** A longer value is stored on its own, so that no entry grows with what its action replaces. */
  static final int LARGE_BYTES = 4096;

  private static final int SMALL_BYTES = 16;

  final List<Step> steps = new ArrayList<>(2);
  final List<Cells> images = new ArrayList<>(2);
  final List<RevisionEntry.FarImage> far = new ArrayList<>(0);

  /** Whether a before-image is not what history has, among the cells that history sets too. */
  boolean imagesDiffer;

  private final KeyView view;
  private final Schema schema;
  private final DraftSource source;
  private final Position position;
  private long inlineBytes;

  Footprint(KeyView view, DraftSource source, Position position, Run published, Run drafted) {
    this.view = view;
    this.source = source;
    this.position = position;
    schema = view.setting.schema();
    Differences.forEachRow(published, drafted, this::addSteps);
    addRanges();
    for (Write write : drafted.writes()) {
      images.add(write.dormant() ? Cells.EMPTY : image(write));
    }
  }

  private void addSteps(RowRef row, @Nullable Write old, @Nullable Write write) {
    DraftRow known = view.draft.find(row);
    long sets = (old == null ? 0 : old.setMask()) | (write == null ? 0 : write.setMask());
    long cells = Write.differences(old, write) | (known == null ? 0 : known.changed & sets);
    for (long rest = cells & schema.cells(row.table()); rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      Step step =
          schema.isCounter(row.table(), cell)
              ? counterStep(row, cell, old, write)
              : valueStep(row, cell, old, write);
      // A cell that does not differ before needs no step to say that it does not after.
      Chain chain = known == null ? null : known.find(cell);
      if (step != null
          && (Step.differs(step) || (chain != null && Step.differs(chain.before(position))))) {
        steps.add(step);
      }
    }
  }

  private Step valueStep(RowRef row, int cell, @Nullable Write old, @Nullable Write write) {
    Value after =
        write != null && write.sets(cell) ? write.values().get(cell) : source.cell(row, cell);
    if (old != null && old.sets(cell) && old.values().get(cell).equals(after)) {
      return Step.of(row, cell, Step.Kind.SAME, 0);
    }
    return isLarge(after)
        ? Step.of(row, cell, Step.Kind.LARGE, view.storeLarge(after))
        : new Step(row, cell, Step.Kind.VALUE, after, 0);
  }

  private @Nullable Step counterStep(
      RowRef row, int cell, @Nullable Write old, @Nullable Write write) {
    boolean wasSet = old != null && old.sets(cell);
    boolean isSet = write != null && write.sets(cell);
    long was = old == null ? 0 : old.values().get(cell).count();
    long is = write == null ? 0 : write.values().get(cell).count();
    if (!wasSet && !isSet) {
      return is == was ? null : Step.of(row, cell, Step.Kind.ADD, is - was);
    }
    was += wasSet ? 0 : source.publishedCell(row, cell).count();
    is += isSet ? 0 : source.cell(row, cell).count();
    // Only history's own set ends a difference: where the draft alone sets it, one may begin again.
    return wasSet && is == was
        ? Step.of(row, cell, Step.Kind.SAME, 0)
        : Step.of(row, cell, Step.Kind.RESET, is - was);
  }

  /** Scans read a pretend row, which differs from the first changed insert or delete on. */
  private void addRanges() {
    int real = steps.size();
    for (int index = real - 1, table = -1; index >= 0; index--) {
      Step step = steps.get(index);
      if (step.cell() == 0
          && Step.differs(step)
          && step.row().table() != table
          && schema.isScannable(step.row().table())) {
        table = step.row().table();
        RowRef range = Terms.range(table, step.row().key());
        var changed = new Step(range, 0, Step.Kind.VALUE, Value.Flag.TRUE, 0);
        if (!steps.subList(real, steps.size()).contains(changed)) {
          steps.add(changed);
        }
      }
    }
  }

  private Cells image(Write write) {
    RowRef row = write.row();
    Write published = source.publishedWrite(row);
    return Cells.gather(
        write.setMask() & schema.cells(row.table()),
        cell -> {
          Value value = source.cell(row, cell);
          imagesDiffer |=
              published != null
                  && published.sets(cell)
                  && !view.isUnchanged(row, cell, position)
                  && !value.equals(source.publishedCell(row, cell));
          if (!isLarge(value)) {
            return value;
          }
          far.add(new RevisionEntry.FarImage(images.size(), cell, view.storeLarge(value)));
          return Value.Missing.ABSENT;
        });
  }

  private boolean isLarge(Value value) {
    int bytes = value.textBytes();
    if (bytes > (inlineBytes < Quota.PAGE_BYTES ? LARGE_BYTES : SMALL_BYTES)) {
      return true;
    }
    inlineBytes += bytes;
    return false;
  }
}
