package dev.unpick.lab.simulate;

import dev.unpick.sdk.Declaration;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns exact declarations into those that people write. A deployment may change the style. */
record DeclarationMix(Dice dice, Set<Feature> features) {
  private enum Style {
    EXACT,
    NONE,
    SOME_HANDLERS,
    /** One declaration for all its handlers, which names only services, as in a cluster file. */
    WHOLE_SERVICE,
    TOO_NARROW
  }

  /** The releases of one service. */
  List<Service> applyTo(List<Service> releases) {
    var mixed = new ArrayList<Service>();
    Style style = draw();
    for (Service release : releases) {
      Style own = style;
      mixed.add(release.withHandlers(handler -> with(handler, declare(own, release, handler))));
      style = features.contains(Feature.DEPLOYMENTS) && dice.percent(30) ? draw() : style;
    }
    return mixed;
  }

  private Style draw() {
    if (!features.contains(Feature.DECLARATIONS)) {
      return Style.NONE;
    }
    if (features.contains(Feature.NARROW_DECLARATIONS) && dice.percent(40)) {
      return Style.TOO_NARROW;
    }
    return dice.percent(82)
        ? Style.EXACT
        : dice.pick(List.of(Style.NONE, Style.SOME_HANDLERS, Style.WHOLE_SERVICE));
  }

  private @Nullable Declaration declare(Style style, Service service, Handler<?> handler) {
    Declaration exact = Objects.requireNonNull(handler.declaration());
    return switch (handler.isReadOnly() ? Style.EXACT : style) {
      case EXACT -> exact;
      case NONE -> null;
      case SOME_HANDLERS -> dice.percent(75) ? exact : null;
      case TOO_NARROW -> new Declaration(most(exact.writes()), most(exact.calls()));
      case WHOLE_SERVICE -> {
        Declaration all =
            service.handlers().stream()
                .map(each -> Objects.requireNonNull(each.declaration()))
                .reduce(exact, Declaration::plus);
        yield new Declaration(
            all.writes(),
            all.calls().stream().map(name -> name.substring(0, name.indexOf('.'))).toList());
      }
    };
  }

  private List<String> most(List<String> names) {
    return names.stream().filter(_ -> dice.percent(80)).toList();
  }

  private static <I extends Record> Handler<I> with(Handler<I> it, @Nullable Declaration declared) {
    return new Handler<>(
        it.endpoint(),
        it.version(),
        it.body(),
        it.answers(),
        it.isFact(),
        it.isInternal(),
        it.isReadOnly(),
        it.ignoresReceipts(),
        it.description(),
        declared);
  }
}
