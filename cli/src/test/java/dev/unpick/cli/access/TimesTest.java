package dev.unpick.cli.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneId;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-05T14:00Z",
        "2027-01-05t14:00:00.000z",
        "2027-01-05 15:00+01:00",
        "2027-01-05T19:30:00+0530",
        "2027-01-05T19:30:00,000000000+05:30",
        "2027-01-05T15:00:00+01:00[Europe/Paris]",
        "20270105T140000Z",
        "2027-01-05 19:30:00 +0530",
        "2027-01-05 06:00:00.000000-08",
        "2027-01-05 14:00:00.000 UTC",
        "2027-01-05 14:00:00UTC",
        "2027-01-05 15:00:00 +0100 CET",
        "Tue 2027-01-05 15:00:00 CET",
        "Tue Jan  5 14:00:00 UTC 2027",
        "Tue Jan  5 18:00:00 +04 2027",
        "Tue Jan  5 02:00:00 PM UTC 2027",
        "Tue 05 Jan 2027 09:00:00 AM EST",
        "Tue  5 Jan 14:00:00 GMT 2027",
        "Tue Jan 5 19:30:00 2027 +0530",
        "Tue Jan 05 14:00:00.0 2027 UTC",
        "Tue, 05 Jan 2027 06:00:00 -0800",
        "Tue, 5 Jan 2027 14:00:00 GMT",
        "[05/Jan/2027:19:30:00 +0530]",
        "Tue Jan 05 2027 19:30:00 GMT+0530 (India Standard Time)"
      })
  void aTimeIsReadAsCommonToolsWriteIt(String text) {
    assertThat(Times.moment(text)).isEqualTo("2027-01-05T14:00:00Z");
  }

  @Test
  void aFractionIsKept() {
    assertThat(Times.moment("2027-01-05 15:00:00.123456+01"))
        .isEqualTo("2027-01-05T14:00:00.123456Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-05",
        "2027-01-05 14:00:00",
        "2027-01-05 14:00:00 0530",
        "2027-01-05T14:00.5Z",
        "2027-01-05T14:00+25:00",
        "2027-02-30T14:00Z",
        "01/05/2027 14:00:00 UTC",
        "Jan  5 14:00:00 UTC",
        "Tue 05 Jan 2027 02:00:00 PM",
        "Wed Jan  5 14:00:00 UTC 2027"
      })
  void nothingIsGuessed(String text) {
    assertThatThrownBy(() -> Times.moment(text)).hasMessageContaining("a time with its zone");
  }

  @Test
  void aNameOfSeveralZonesMustBeThatOfThisMachines() {
    String text = "Tue Jan  5 19:30:00 IST 2027";

    assertThat(Times.zoned(text, ZoneId.of("Asia/Kolkata"))).isEqualTo("2027-01-05T14:00:00Z");
    assertThatThrownBy(() -> Times.zoned(text, ZoneOffset.UTC))
        .hasMessageContaining("IST may name several zones");
  }

  @Test
  void itTellsApartTheHourThatComesTwice() {
    var chicago = ZoneId.of("America/Chicago");

    assertThat(Times.zoned("2027-11-07 01:30 CDT", chicago)).isEqualTo("2027-11-07T06:30:00Z");
    assertThat(Times.zoned("2027-11-07 01:30 CST", chicago)).isEqualTo("2027-11-07T07:30:00Z");
  }
}
