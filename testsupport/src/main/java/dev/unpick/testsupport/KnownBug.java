package dev.unpick.testsupport;

/**
 * Marks the one assertion of a test that an open bug breaks. The test's other steps run as usual,
 * so a broken set-up cannot pass for the bug.
 */
public final class KnownBug {
  /** An assertion of the right behaviour. */
  public interface Demand {
    void check() throws Exception;
  }

  private KnownBug() {}

  /** Passes only if the demand throws an {@link AssertionError}. */
  public static void stillBreaks(Demand demand) {
    try {
      demand.check();
    } catch (AssertionError _) {
      return;
    } catch (Exception e) {
      throw new AssertionError("This failed in another way than the known bug does", e);
    }
    throw new AssertionError(
        "The known bug did not show. If it is fixed, unwrap this assertion and remove the bug from"
            + " docs/known-issues.md");
  }
}
