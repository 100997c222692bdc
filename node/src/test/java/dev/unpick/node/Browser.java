package dev.unpick.node;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.support.ui.WebDriverWait;

/** A headless Chromium, used as a person would: by the words on the page. */
final class Browser implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final ChromeDriver driver;

  Browser() {
    var options =
        new ChromeOptions()
            .setBinary(onPath("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1400,1600",
                "--disable-gpu",
                "--disable-quic",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver")).build(),
            options);
  }

  /**
   * Without the program the test is skipped, unless {@code -Dunpick.browser=required}, as in CI.
   */
  private static File onPath(String program) {
    Optional<File> found =
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .map(folder -> new File(folder, program))
            .filter(File::canExecute)
            .findFirst();
    assumeTrue(
        found.isPresent() || "required".equals(System.getProperty("unpick.browser")),
        program + " is not installed");
    return found.orElseThrow(() -> new AssertionError(program + " is not on the PATH"));
  }

  void open(URI address) {
    driver.get(address.toString());
  }

  void resize(int width) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", 1600, "deviceScaleFactor", 1, "mobile", false));
  }

  void reload() {
    driver.navigate().refresh();
  }

  void type(String name, String text) {
    act(
        By.cssSelector("[name='" + name + "']"),
        field -> {
          field.clear();
          field.sendKeys(text);
        });
  }

  void choose(String name, Path file) {
    act(By.cssSelector("[name='" + name + "']"), field -> field.sendKeys(file.toString()));
  }

  void click(String label) {
    act(
        By.xpath(
            "//*[self::a or self::button or self::summary][normalize-space()='" + label + "']"),
        WebElement::click);
  }

  /** Clicks in the first row of a table that has some text. */
  void clickInRow(String text, String label) {
    act(
        By.xpath(
            "//tr[contains(., '"
                + text
                + "')]//*[self::a or self::button][normalize-space()='"
                + label
                + "']"),
        WebElement::click);
  }

  /** Waits until the page shows each text. */
  void sees(String... texts) {
    until(List.of(texts), () -> Stream.of(texts).allMatch(text()::contains));
  }

  void stopsSeeing(String text) {
    until("no " + text, () -> !text().contains(text));
  }

  String text() {
    return driver.findElement(By.tagName("body")).getText().replaceAll("\\s+", " ");
  }

  int count(String selector) {
    return driver.findElements(By.cssSelector(selector)).size();
  }

  /** Runs the body of a function in the page, and gives what it returns or promises. */
  Object run(String script) {
    return driver.executeScript(script);
  }

  /** Uncaught errors, failed requests and breaches of the content security policy. */
  List<String> complaints() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .toList();
  }

  private void act(By locator, Consumer<WebElement> action) {
    until(
        locator,
        () -> {
          Optional<WebElement> usable =
              driver.findElements(locator).stream()
                  .filter(each -> each.isDisplayed() && each.isEnabled())
                  .findFirst();
          usable.ifPresent(action);
          return usable.isPresent();
        });
  }

  private void until(Object awaited, Supplier<Boolean> condition) {
    new WebDriverWait(driver, PATIENCE, Duration.ofMillis(50))
        .ignoring(StaleElementReferenceException.class)
        .withMessage(() -> awaited + " never came. The page shows: " + text() + " " + complaints())
        .until(_ -> condition.get());
  }

  @Override
  public void close() {
    driver.quit();
  }
}
