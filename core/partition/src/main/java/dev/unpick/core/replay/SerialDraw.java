package dev.unpick.core.replay;

import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The serial numbers of one judgement. A replay that needs a new one, and cannot draw it itself, is
 * paused until the partition's thread has. It first runs on with guesses, to find as many more as
 * it has been granted, and so takes a few pauses for any number of them.
 */
final class SerialDraw {
  private record Name(String sequence, String name) {}

  private final KeyView view;
  private final Action action;
  private final SerialGrant.Kind kind;
  private final Map<Name, Long> numbers = new HashMap<>();

  /** By sequence, the highest number that was granted or guessed. */
  private final Map<String, Long> highest = new HashMap<>();

  private final List<Run.Serial> guessed = new ArrayList<>();
  private int granted;

  /** The action has its first run. */
  SerialDraw(KeyView view, Action action, SerialGrant.Kind kind, List<SerialGrant> grants) {
    this.view = view;
    this.action = action;
    this.kind = kind;
    action.run().serials().forEach(this::know);
    for (SerialGrant grant : grants) {
      if (grant.kind() == kind && know(grant.serial())) {
        granted++;
        highest.merge(grant.serial().sequence(), grant.serial().number(), Math::max);
      }
    }
  }

  private boolean know(Run.Serial serial) {
    return numbers.putIfAbsent(new Name(serial.sequence(), serial.name()), serial.number()) == null;
  }

  long number(String sequence, String name) {
    Long known = numbers.get(new Name(sequence, name));
    if (known != null) {
      return known;
    }
    Long drawn =
        kind == SerialGrant.Kind.ISSUED && guessed.isEmpty()
            ? view.setting.serials().drawOnWorker(action, sequence, name, view.bench.store)
            : null;
    if (drawn != null) {
      know(new Run.Serial(sequence, name, drawn));
      highest.merge(sequence, drawn, Math::max);
      return drawn;
    }
    long stride = view.setting.catalog().ofPartition(view.setting.partition()).partitions();
    var guess = new Run.Serial(sequence, name, highest.merge(sequence, stride, Long::sum));
    know(guess);
    guessed.add(guess);
    if (guessed.size() >= granted) {
      pauseIfGuessed();
    }
    return guess.number();
  }

  /** Call it before anything that the replay has found is relied on. */
  void pauseIfGuessed() {
    if (!guessed.isEmpty()) {
      view.bench.findings.add(new Finding.NeedsSerials(action, List.copyOf(guessed), kind));
      throw view.pause();
    }
  }
}
