package dev.unpick.model.store;

/** The numbered spaces of a {@link Store}. Only those marked as ordered are ever scanned. */
public final class Spaces {
  /** Small single values: the clock, links, directives. */
  public static final int META = 0;

  /** Ordered. Current cells by row. */
  public static final int ROWS = 1;

  /** Ordered. For scannable tables, the keys that are or may be rows at some other position. */
  public static final int TOMBSTONES = 2;

  /** Ordered. Actions that repairs of 0.3.0 touched, by position: see {@link WholeRevisions}. */
  public static final int REVISED = 3;

  /** Postings that only a replay made, and the actions of each repair. */
  public static final int POSTINGS = 4;

  /** Packets to other partitions, until they are acknowledged, and what keeps numbers in step. */
  public static final int PACKETS = 5;

  /** Ordered. Calls that have arrived and wait to run. */
  public static final int INBOX = 6;

  /** Sequences, and the numbers that replays took. */
  public static final int SERIALS = 7;

  /** The coordinator's repairs by id. */
  public static final int REPAIRS = 8;

  /** The coordinator's idempotency keys, and the last idle report of each partition. */
  public static final int CONTROL = 9;

  /** A partition's search for what hangs on open decisions. It is cleared whole. */
  public static final int SEARCH_OF_DECISIONS = 10;

  /** The same for what hangs on unfinished steps. */
  public static final int SEARCH_OF_STEPS = 11;

  /** Ordered. By row, the partitions that have looked it up. */
  public static final int READERS = 12;

  /** The log of changed rows, while the change feed has a follower. */
  public static final int FEED = 13;

  /** Ordered. Where the published revisions of each action are: see {@link RevisionPage}. */
  public static final int REVISION_INDEX = 14;

  /** Ordered. The requests that {@code into} effects have made, by where they ran. */
  public static final int SENT_POSTINGS = 15;

  /** Ordered. The calls that repairs have changed or withdrawn before they ran. */
  public static final int CORRECTED_CALLS = 28;

  /** Ordered. How far repairs have moved counters when, by the time of each switch. */
  public static final int COUNTER_SHIFTS = 26;

  /** How far an attached database has been recorded, and what it holds. */
  public static final int ATTACHED = 27;

  /** The last batch's {@link CommitTime}, and what a restore has left for the machine. */
  public static final int BACKUP = 29;

  /** Ordered. What agents have read over MCP, by task. */
  public static final int READ_SETS = 30;

  /** Ordered. The coordinator's webhooks. */
  public static final int WEBHOOKS = 31;

  /** The first of eight spaces that belong to the outbox. */
  public static final int OUTBOX = 16;

  /** Ordered. The lists of repairs' questions, and at the coordinator the questions themselves. */
  public static final int QUESTIONS = 24;

  /** Ordered. The coordinator's copies of the moves that repairs have claimed. */
  public static final int MOVES = 25;

  // A partition and the coordinator share no store, so these take numbers that only the other uses.

  /** Ordered. In a partition, its copies of the coordinator's pages. */
  public static final int KEPT_PAGES = MOVES;

  /** Ordered. In the coordinator, the pages that too few partitions have yet. */
  public static final int UNCOPIED_PAGES = SEARCH_OF_DECISIONS;

  /** Ordered. In a resumed coordinator, the pages that it has got back. It is cleared whole. */
  public static final int FETCHED_PAGES = SEARCH_OF_STEPS;

  private static final int FIRST_DRAFT = 32;

  private static final int FIRST_REVISIONS = 1 << 30;

  /** Epochs that are this far apart share their spaces. */
  private static final int EPOCHS = FIRST_REVISIONS - FIRST_DRAFT;

  private Spaces() {}

  /** The working state of one epoch of repair. It is cleared whole. */
  public static int ofEpoch(long epoch) {
    return FIRST_DRAFT + Math.floorMod(epoch, EPOCHS);
  }

  public static boolean isOfEpoch(int space) {
    return space >= FIRST_DRAFT && space < FIRST_REVISIONS;
  }

  /** An epoch's blocks and its listing, which stay for as long as history points into them. */
  public static int ofRevisions(long epoch) {
    return FIRST_REVISIONS + Math.floorMod(epoch, EPOCHS);
  }
}
