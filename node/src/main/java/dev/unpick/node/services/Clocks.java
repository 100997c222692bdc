package dev.unpick.node.services;

import dev.unpick.sdk.Context;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.time.InstantSource;
import java.util.Calendar;
import java.util.regex.Pattern;

/** The ways to the time that have honest uses too, and so cannot just be refused. */
public final class Clocks {
  /** The clock is the last operand of each. */
  private static final Pattern READS_A_CLOCK =
      Pattern.compile(
          "java/time/.*\\.(now|dateNow)\\(Ljava/time/Clock;\\).*"
              + "|java/time/(Clock|InstantSource)\\.(instant|millis)\\(\\).*");

  private static final Pattern MAKES_A_CALENDAR =
      Pattern.compile(
          "java/util/(Gregorian)?Calendar\\.(getInstance|<init>)\\((Ljava/util/\\w+;)*\\).*");

  private Clocks() {}

  static boolean readsAClock(MemberRefEntry method) {
    return READS_A_CLOCK.matcher(OutsideState.signature(method)).matches();
  }

  static boolean makesACalendar(MemberRefEntry method) {
    return MAKES_A_CALENDAR.matcher(OutsideState.signature(method)).matches();
  }

  /**
   * Called by a service's own code before it reads a clock. One that is fixed may be read. The
   * JDK's clocks tell only in their text what they are built on.
   */
  public static void beforeReading(InstantSource clock) {
    if (clock.getClass().getClassLoader() == null && clock.toString().contains("System")) {
      Fuel.current().refuseInHandler("a system clock");
    }
  }

  /** Called with each new calendar, which is often made only to be set to another time. */
  public static void startAtTheActionsTime(Calendar calendar) {
    Context context = Fuel.current().context();
    if (context != null) {
      calendar.setTimeInMillis(context.now().toEpochMilli());
    }
  }
}
