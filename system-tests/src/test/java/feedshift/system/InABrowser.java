package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** What the tests of the live page do with a browser. */
abstract class InABrowser {
  ChromeDriver browser;

  int count(String selector) {
    return browser.findElements(By.cssSelector(selector)).size();
  }

  void confirm(String action, String... shown) {
    click("[data-action=" + action + "]");
    assertThat(text("#confirm[open]")).contains(shown);
    click("#confirm-yes");
  }

  void signIn(String token) {
    browser.findElement(By.id("token")).sendKeys(token + "\n");
  }

  void click(String selector) {
    awaitCount("[aria-busy=true]", 0);
    awaitCount(selector, 1);
    browser.findElement(By.cssSelector(selector)).click();
  }

  /** Read in one step, since the page replaces elements as it refreshes. */
  String text(String selector) {
    return (String)
        browser.executeScript(
            "return document.querySelector(arguments[0])?.innerText ?? ''", selector);
  }

  void awaitCount(String selector, int count) {
    eventually(() -> assertThat(count(selector)).as(selector).isEqualTo(count));
  }

  static ChromeDriver openBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Shell.onPath("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1440,1200",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium will not start as root otherwise
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(Shell.onPath("chromedriver"))
            .build(),
        options);
  }
}
