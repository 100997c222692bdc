package dev.unpick.core.repair;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.model.api.Tally;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one epoch makes of an action so far.
 *
 * @param created the action, if it is a call that history does not have yet
 * @param offered the input that its client or parent gives it; null if it is withdrawn
 * @param revision null while it still stands as published, and waits for an answer
 * @param forecasts what it adds to the tally of outside effects
 */
public record Draft(
    @Nullable Action created,
    @Nullable String offered,
    @Nullable Revision revision,
    List<Forecast> forecasts) {
  static final Codec<Draft> CODEC =
      new Codec<>(
          (out, draft) ->
              out.optional(draft.created, HistoryCodec.ACTION.writer())
                  .optional(draft.offered, Encoder::text)
                  .optional(draft.revision, HistoryCodec.REVISION.writer())
                  .list(draft.forecasts, Forecast::write),
          in ->
              new Draft(
                  in.optional(HistoryCodec.ACTION.reader()),
                  in.optional(Decoder::text),
                  in.optional(HistoryCodec.REVISION.reader()),
                  in.list(Forecast::read)));

  /** What will become of one changed outside effect. */
  public record Forecast(String kind, Tally.Outside fate) {
    private static void write(Encoder out, Forecast forecast) {
      ControlCodec.writeOutside(out.text(forecast.kind), forecast.fate);
    }

    private static Forecast read(Decoder in) {
      return new Forecast(in.text(), ControlCodec.readOutside(in));
    }
  }
}
