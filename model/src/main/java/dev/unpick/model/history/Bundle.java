package dev.unpick.model.history;

/**
 * An action that only cites reads, so that its answer's receipt can stand for them all. A repair
 * that changes one of them changes that answer, and so asks about whoever cited it.
 */
public record Bundle(String key) {
  /** The answer while all of its reads are right. */
  public static final String INTACT = "{\"wrongReads\":0}";

  /** It differs whenever their values do, and shows none of them: readers may lack the right. */
  public static String spoilt(long wrongReads, long repair) {
    return "{\"wrongReads\":" + wrongReads + ",\"repair\":" + repair + "}";
  }
}
