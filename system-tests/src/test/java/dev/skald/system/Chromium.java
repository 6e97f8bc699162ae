package dev.skald.system;

import static org.junit.jupiter.api.Assumptions.abort;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Playwright;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The browser that is on the PATH. */
record Chromium(Playwright playwright, Browser browser) implements AutoCloseable {
  /** Skips the test if there is none. */
  static Chromium launch() {
    BrowserType.LaunchOptions options =
        new BrowserType.LaunchOptions()
            .setExecutablePath(find())
            .setArgs(List.of("--disable-gpu", "--disable-quic", "--disable-background-networking"));
    Playwright playwright =
        Playwright.create(
            new Playwright.CreateOptions().setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")));
    return new Chromium(playwright, playwright.chromium().launch(options));
  }

  private static Path find() {
    String skipped = "SKIPPED: the browser tests need chromium on the PATH";
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> Path.of(folder, "chromium"))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseGet(
            () -> {
              System.err.println(skipped);
              return abort(skipped);
            });
  }

  @Override
  public void close() {
    playwright.close();
  }
}
