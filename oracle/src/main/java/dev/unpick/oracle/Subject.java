package dev.unpick.oracle;

import dev.unpick.model.ActionId;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An action whose turn has come in the replay.
 *
 * @param recorded what the engine holds about it; never revised, if it does not know the action
 * @param offered the input that its client or parent gives it in the replay; null if withdrawn
 */
record Subject(int partition, Revised recorded, @Nullable String offered) {
  Action action() {
    return recorded.action();
  }

  ActionId id() {
    return new ActionId(partition, action().position());
  }

  /** The record without its latest revision, which is the one being judged. */
  Revised earlier() {
    List<Revision> revisions = recorded.revisions();
    return revisions.isEmpty()
        ? recorded
        : new Revised(action(), revisions.subList(0, revisions.size() - 1), null);
  }

  /** With the kept doubts in place of the questions that were asked about their results. */
  Subject withoutQuestionsOverOthers() {
    if (!action().isPosting()) {
      return this;
    }
    List<Revision> plain =
        recorded.revisions().stream()
            .map(
                it ->
                    it.doubt() == null || it.doubt().beneath() == null
                        ? it
                        : it.withDoubt(it.doubt().beneath()))
            .toList();
    return new Subject(partition, new Revised(action(), plain, recorded.writes()), offered);
  }

  /** The serial numbers of all its runs, oldest first. */
  List<Run.Serial> serials() {
    return recorded.revisions().isEmpty()
        ? action().run().serials()
        : Stream.concat(Stream.of(action().run()), recorded.revisions().stream().map(Revision::run))
            .flatMap(run -> run.serials().stream())
            .distinct()
            .toList();
  }
}
