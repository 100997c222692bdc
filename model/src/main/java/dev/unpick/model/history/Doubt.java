package dev.unpick.model.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.RunCodec;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Why an action could not be replayed safely, and has the results of its kept run.
 *
 * @param subject the field that changed, as {@code service.table.field}, or empty
 * @param detail a sentence for the decider, such as the handler's reason for rejecting it
 * @param seen a hash of the replay's input and reads; a decision to keep holds only for these
 * @param kept whether somebody has decided to keep it
 * @param held whether it has the results that it had before instead, since its kept run would bring
 *     back a value that had been put right
 * @param beneath the doubt whose results it has, if that is kept and this one is only asked aside
 */
public record Doubt(
    Cause cause,
    String subject,
    String detail,
    long seen,
    boolean kept,
    boolean held,
    @JsonIgnore @Nullable Doubt beneath) {
  public Doubt(Cause cause, String subject, String detail, long seen, boolean kept, boolean held) {
    this(cause, subject, detail, seen, kept, held, null);
  }

  public Doubt(Cause cause, String subject, String detail, long seen, boolean kept) {
    this(cause, subject, detail, seen, kept, false);
  }

  /** The only reasons for which an action waits for a person, in the order that they are tried. */
  public enum Cause {
    /** A chain of replay-only calls passed the depth limit. */
    TOO_DEEP,
    /** A cell that its author read and cited has changed. */
    CITED_READ_CHANGED,
    /** The handler version that ran it is not on this node, or no handler takes the call. */
    HANDLER_MISSING,
    /** It records a fact, and its input or reads have changed. */
    FACT_CHANGED,
    /** It is an edit of a row that no longer exists. */
    ROW_MISSING,
    /** It succeeded and would now be rejected. */
    NOW_REJECTED,
    /** It would now throw. */
    NOW_THROWS,
    /** Release 0.4.0 took its add for a fix by hand. Its replay's results count. */
    FIXED_BY_HAND,
    /**
     * It brings back a row from before its table gained a field. Its replay's results count too.
     */
    ROW_INCOMPLETE,
    /** It is a call that fails and has never succeeded. No client has been told of that. */
    CALL_FAILED,
    /** It may have come after the order to revoke its principal. Its replay's results count. */
    MAYBE_SLIPPED,
    /**
     * Its code was never kept, and nothing can prove that the version which is loaded is the same.
     */
    CODE_UNKEPT,
    /** A resume or a restore has lost its first run, or the whole partition that sent it. */
    RUN_LOST,
    /** It looked up a write that a resume or a restore has lost. */
    READ_LOST,
    /**
     * It is an attached database's transaction that met a wrong row. Its replay's results count.
     */
    WRONG_ROW,
    /** Its author may not have been told of a repair. Its replay's results count. */
    MAYBE_STALE,
    /** It is a posting whose sender has taken another answer. Its replay's results count. */
    ANSWER_CHANGED;

    /** Whether the action is replayed as if nothing were asked. */
    public boolean isAside() {
      return this == MAYBE_SLIPPED
          || this == RUN_LOST
          || this == WRONG_ROW
          || this == MAYBE_STALE
          || this == ANSWER_CHANGED;
    }
  }

  /** This question, about the results that another doubt keeps. */
  public Doubt over(Doubt other) {
    return new Doubt(cause, subject, detail, seen, kept, held, other);
  }

  public Doubt onceKept() {
    return new Doubt(cause, subject, detail, seen, true, held);
  }

  /** The results count too: a keep must not cover others than those that the decider saw. */
  public static long seenOf(Run results) {
    var bytes = new Encoder();
    RunCodec.write(bytes, results);
    return Hashes.of(0, new String(bytes.toBytes(), StandardCharsets.ISO_8859_1));
  }
}
