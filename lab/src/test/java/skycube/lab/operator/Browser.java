package skycube.lab.operator;

import java.io.File;
import java.io.IOException;
import java.util.List;
import org.openqa.selenium.By;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import skycube.lab.client.Wait;

/** Chromium without a screen, and without a way to any host but this one. */
record Browser(ChromeDriver driver) implements AutoCloseable {
    static Browser open(String url) {
        var options = new ChromeOptions().setBinary(Programs.find("chromium")).addArguments("--headless=new", "--no-sandbox",
                "--disable-dev-shm-usage", "--disable-background-networking", "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--window-size=1400,1000");
        var service = new ChromeDriverService.Builder().usingDriverExecutable(new File(Programs.find("chromedriver"))).build();
        var browser = new Browser(new ChromeDriver(service, options));
        browser.driver.get(url);
        return browser;
    }

    /** The text of each element that matches, all read at one moment. */
    List<String> texts(String selector) {
        var found = (List<?>) driver.executeScript("return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)", selector);
        return found.stream().map(String::valueOf).toList();
    }

    void await(String selector, String text) throws IOException, InterruptedException {
        Wait.until(selector + " to show " + text, Stage.PATIENCE, () -> texts(selector).stream().anyMatch(each -> each.contains(text)));
    }

    /** The page redraws itself, so an element may be replaced between finding and clicking it. */
    void click(String selector) throws IOException, InterruptedException {
        Wait.until(selector + " to take a click", Stage.PATIENCE, () -> {
            try {
                driver.findElement(By.cssSelector(selector)).click();
                return true;
            } catch (StaleElementReferenceException | NoSuchElementException _) {
                return false;
            }
        });
    }

    void type(String id, String text) {
        WebElement field = driver.findElement(By.id(id));
        field.clear();
        field.sendKeys(text);
    }

    /** Script errors and breaches of the content policy. Requests that the hub refused are left out. */
    List<String> complaints() {
        return driver.manage().logs().get("browser").getAll().stream().map(LogEntry::getMessage)
                .filter(message -> !message.contains("Failed to load resource")).toList();
    }

    @Override
    public void close() {
        driver.quit();
    }
}
