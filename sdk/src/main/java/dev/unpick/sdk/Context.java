package dev.unpick.sdk;

import java.time.Instant;
import java.util.List;
import java.util.UUID;

/**
 * Everything that a handler may learn or do. A handler can run more than once for one action, so it
 * must not read clocks, random sources, files, sockets or mutable static state, nor catch what
 * these methods throw.
 *
 * <p>A name tells apart the calls, effects and values of one action, and lines them up in a replay.
 * Derive it from what it is for (a line number, a product), never from a loop's count.
 */
public interface Context {
  /** The partition key that this action runs for. */
  String key();

  /** The principal of a request, or the name of the service whose action called this one. */
  String caller();

  /** A row of this service whose key is {@link #key} or starts with {@code key() + "/"}. */
  Row row(Table table, String key);

  /**
   * The first rows with {@code from <= key < to}, in key order. Both bounds start with {@code key()
   * + "/"}, except that {@code to} may be {@code key() + "0"}, which follows all such keys. The
   * table is {@link Table#scannable scannable}.
   */
  List<Row> scan(Table table, String from, String to, int limit);

  /** The first rows whose keys start with a prefix, which starts with {@code key() + "/"}. */
  default List<Row> scan(Table table, String prefix, int limit) {
    int end = prefix.length();
    while (end > 0 && prefix.charAt(end - 1) == Character.MAX_VALUE) {
      end--;
    }
    String next =
        end == 0 ? "" : prefix.substring(0, end - 1) + (char) (prefix.charAt(end - 1) + 1);
    return scan(table, prefix, next, limit);
  }

  /**
   * Any row of any service, as it was just before this action. A row of another partition costs a
   * round trip, and has all that was committed before the request or call arrived.
   */
  RowView lookUp(Table table, String key);

  /** Calls a handler exactly once after this action commits, in order with calls to that key. */
  <I extends Record> void call(String name, Endpoint<I> endpoint, I input);

  /**
   * Requests an outside effect, sent after this action commits.
   *
   * @param reference what the receiver knows it by: a recipient's address, a parcel, an account
   */
  <P extends Record> void effect(String name, EffectKind<P> kind, String reference, P payload);

  /** When the action first ran. */
  Instant now();

  long random(String name);

  UUID id(String name);

  /**
   * A number from a sequence, unique in this service. A replay gets the same one by its name. A
   * call that is then rejected keeps its number, so check first to leave no gap.
   */
  long serial(String sequence, String name);
}
