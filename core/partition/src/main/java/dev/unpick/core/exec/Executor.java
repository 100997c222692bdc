package dev.unpick.core.exec;

import dev.unpick.core.CodeInvocation;
import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Bundle;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;

/** Turns recorded inputs into programs, and runs them. */
public final class Executor {
  private static final int REASON_CHARS = 2000;

  private final Catalog catalog;
  private final Deployment service;
  private final Settings settings;
  private final KeyReader keys = new KeyReader();

  public Executor(Catalog catalog, Deployment service, Settings settings) {
    this.catalog = catalog;
    this.service = service;
    this.settings = settings;
  }

  /** One version of a handler, as one release has it. {@link Code} says which to use. */
  public Program load(Catalog release, String handlerName, int version, String input) {
    try {
      if (handlerName.equals(Action.EDIT)) {
        return Edits.compile(release, service.firstPartition(), Json.read(input, EditInput.class));
      }
      Handler<?> handler =
          release.ofPartition(service.firstPartition()).handler(handlerName, version);
      return handler == null
          ? new Program.Missing("Version " + version + " of " + handlerName + " is not loaded")
          : bind(release, handler, input);
    } catch (IllegalArgumentException e) {
      return new Program.Broken("The input does not fit " + handlerName + ": " + e.getMessage());
    }
  }

  /** Throws an {@link IllegalArgumentException} if the input does not fit. */
  public <I extends Record> Program.Handled<I> bind(
      Catalog release, Handler<I> handler, String input) {
    begin(release, CodeInvocation.Part.DECODING, handler, input);
    return new Program.Handled<>(release, handler, Json.read(input, handler.endpoint().input()));
  }

  /** Throws an {@link IllegalArgumentException} if it is not a valid partition key. */
  public String keyOf(Program.Handled<?> program) {
    return keys.read(program.handler().endpoint(), program.input());
  }

  /** The most that one run may save on this node. */
  public long actionBytes() {
    return settings.actionBytes();
  }

  /** The highest loaded version of a handler, or 0. Only a guess may rest on it. */
  public int latestVersion(String handlerName) {
    Handler<?> handler = service.latest(handlerName);
    return handler == null ? 0 : handler.version();
  }

  /**
   * Runs a program as an action. Whatever the service's code throws becomes a failed run. What the
   * source throws is passed on, and so is a full heap: neither says anything about the action. A
   * program may be run again, and each run sees the input as it was sent.
   *
   * @throws Suspended if the source did
   */
  public Run run(Action action, String input, Program program, Source source) {
    return action.admit(
        execute(action, input, program, action.erased() ? new EmptyKey(action, source) : source));
  }

  private Run execute(Action action, String input, Program program, Source source) {
    if (program instanceof Program.Erase erasure) {
      return Run.erasing(input, erasure.rows());
    }
    Catalog release =
        switch (program) {
          case Program.Handled<?> handled -> handled.release();
          case Program.Edit edit -> edit.release();
          case Program.Cite _, Program.Erase _, Program.Broken _, Program.Missing _ -> catalog;
        };
    Watched watched =
        program instanceof Program.Handled<?> it && it.handler().body() instanceof Watched body
            ? body
            : null;
    var execution =
        new Execution(
            release, release.ofPartition(service.firstPartition()), keys, action, source, watched);
    StatefulHandlerCheck.Charge charge = watched == null ? null : watched.bar().charge();
    if (charge != null && !input.equals(charge.input())) {
      return execution.finish(Run.Status.FAILED, input, Repeats.KEEPS_READS);
    }
    Run run;
    try {
      run = run(program, input, execution);
    } catch (Suspended e) {
      if (watched != null && watched.mayKeepState()) {
        checkKeepsNoReads(program, input, execution, watched);
      }
      throw e;
    }
    if (watched == null || !watched.mayKeepState()) {
      return run;
    }
    String difference =
        run.status() == Run.Status.FAILED
            ? null
            : Repeats.difference(
                run, run(program, input, execution.again()), watched.bar(), charge);
    if (charge != null) {
      watched.bar().answered(charge);
    }
    return difference == null ? run : execution.finish(Run.Status.FAILED, input, difference);
  }

  /** What a suspended attempt has read is recorded only if the next one reads it too. */
  private void checkKeepsNoReads(Program program, String input, Execution suspended, Watched code) {
    Repeats.barIfAlwaysFewer(
        suspended.reads(),
        () -> {
          Execution again = suspended.againUntilSuspended();
          try {
            run(program, input, again);
          } catch (Suspended _) {
            // It has come as far as the first.
          }
          return again.reads();
        },
        code.bar(),
        input);
  }

  private Run run(Program program, String input, Execution execution) {
    Run.Status status;
    String answer;
    try {
      answer = answer(program, input, execution);
      status = Run.Status.DONE;
    } catch (Rejection e) {
      answer = brief(String.valueOf(e.getMessage()));
      status = Run.Status.REJECTED;
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable e) {
      answer = brief(e.toString());
      status = Run.Status.FAILED;
    }
    Run run = execution.finish(status, input, answer);
    String violation =
        program instanceof Program.Handled<?> it
            ? DeclarationCheck.violation(
                it.release().ofPartition(service.firstPartition()), it.handler(), run)
            : null;
    return violation == null ? run : execution.finish(Run.Status.FAILED, input, brief(violation));
  }

  private String answer(Program program, String input, Execution execution) {
    switch (program) {
      case Program.Handled<?> handled -> {
        Program.Handled<?> fresh =
            handled.isSpent() ? bind(handled.release(), handled.handler(), input) : handled;
        begin(handled.release(), CodeInvocation.Part.HANDLER, handled.handler(), input);
        Object answer = fresh.run(execution);
        if (handled.isReadOnly()) {
          execution.requireNoChange();
        }
        return answer == null ? "" : execution.output(Json.admit(Json.write(answer)));
      }
      case Program.Edit edit -> Edits.apply(edit, execution.row(edit.table(), edit.key()));
      case Program.Cite _ -> {
        return Bundle.INTACT;
      }
      case Program.Erase _ -> throw new IllegalStateException("An erasure needs no context");
      case Program.Broken broken -> throw new IllegalArgumentException(broken.reason());
      case Program.Missing missing -> throw new IllegalArgumentException(missing.reason());
    }
    return "";
  }

  private void begin(Catalog release, CodeInvocation.Part part, Handler<?> handler, String input) {
    settings.begin(
        new CodeInvocation(release, part, service.name(), handler.endpoint().name(), input));
  }

  private static String brief(String reason) {
    return reason.length() <= REASON_CHARS ? reason : reason.substring(0, REASON_CHARS);
  }
}
