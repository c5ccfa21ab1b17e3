package skycube.lab.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.openqa.selenium.By;
import org.openqa.selenium.ElementClickInterceptedException;
import org.openqa.selenium.Keys;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.intake.Program;

/** Chromium without a screen, and without a way to any host but this one. */
record Browser(ChromeDriver driver) implements AutoCloseable {
    /**
     * One series as the chart library was given it, with an entry for each step that has one.
     *
     * @param isPainted whether the canvas has its colour
     */
    record Line(String colour, List<Double> solid, List<Double> dashed, List<Double> bandLows, boolean isPainted) {}

    static Browser open(String url) throws IOException, InterruptedException {
        Path root = Program.unpack("chromium", "chromium-common", "chromium-driver", "fonts-dejavu-core");
        Path fonts = Files.writeString(
                root.resolve("fonts.conf"),
                "<fontconfig><dir>%1$s/usr/share/fonts</dir><cachedir>%1$s/cache</cachedir></fontconfig>"
                        .formatted(root));
        var options = new ChromeOptions()
                .setBinary(root.resolve("usr/lib/chromium/chromium").toFile())
                .addArguments(
                        "--ignore-certificate-errors",
                        "--headless=new",
                        "--no-sandbox",
                        "--disable-dev-shm-usage",
                        "--disable-background-networking",
                        "--no-proxy-server",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                        "--window-size=1400,1000");
        var service = new ChromeDriverService.Builder()
                .usingDriverExecutable(root.resolve("usr/bin/chromedriver").toFile())
                .withEnvironment(
                        Map.of("LD_LIBRARY_PATH", Program.libraryPath(root), "FONTCONFIG_FILE", fonts.toString()))
                .build();
        var browser = new Browser(new ChromeDriver(service, options));
        browser.driver.get(url);
        return browser;
    }

    /** The text of each element that matches, all read at one moment. */
    List<String> texts(String selector) {
        return stringsOf(driver.executeScript(
                "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)", selector));
    }

    private static List<String> stringsOf(@Nullable Object list) {
        return ((List<?>) Objects.requireNonNull(list))
                .stream().map(String::valueOf).toList();
    }

    /** The tooltip of each element that matches. */
    List<String> titles(String selector) {
        return stringsOf(driver.executeScript(
                "return [...document.querySelectorAll(arguments[0])].map(e => e.title)", selector));
    }

    /** The series of the chart in that element. */
    List<Line> lines(String id) throws IOException {
        Object json = driver.executeAsyncScript("""
                const [id, done] = arguments;
                import('./chart.js').then(({plotIn}) => {
                    const {chart} = plotIn(document.getElementById(id));
                    if (!chart) return done('[]');
                    const {width, height} = chart.ctx.canvas;
                    const pixels = new Uint32Array(chart.ctx.getImageData(0, 0, width, height).data.buffer);
                    const steps = series => chart.data[series].filter(amount => amount !== null).filter((_, point) => point % 2 === 0);
                    done(JSON.stringify(chart.bands.map((_, line) => {
                        const colour = chart.series[4 * line + 1].stroke();
                        const opaque = parseInt('ff' + colour.match(/\\w\\w/g).reverse().join(''), 16);
                        return {colour, solid: steps(4 * line + 1), dashed: steps(4 * line + 2), bandLows: steps(4 * line + 4), isPainted: pixels.includes(opaque)};
                    })));
                });""", id);
        return List.of(NodeHttpClient.JSON.readValue(String.valueOf(json), Line[].class));
    }

    void awaitPaintedLine(String id) throws IOException, InterruptedException {
        Wait.until("a line in " + id, Stage.PATIENCE, () -> lines(id).stream().anyMatch(Line::isPainted));
    }

    void await(String selector, String text) throws IOException, InterruptedException {
        Wait.until(
                selector + " to show " + text,
                Stage.PATIENCE,
                () -> texts(selector).stream().anyMatch(each -> each.contains(text)));
    }

    /** Only for an element that no reply of the hub replaces or moves. */
    void click(String selector) throws IOException, InterruptedException {
        Wait.until(selector + " to take a click", Stage.PATIENCE, () -> {
            try {
                driver.findElement(By.cssSelector(selector)).click();
                return true;
            } catch (StaleElementReferenceException | NoSuchElementException | ElementClickInterceptedException _) {
                return false;
            }
        });
    }

    /**
     * Finds an element, checks that a pointer would hit it, and presses it, all between two redraws. WebDriver's click takes several
     * steps, and a slow browser can replace the element amid them every time.
     */
    void press(String selector) throws IOException, InterruptedException {
        Wait.until(
                selector + " to take a press",
                Stage.PATIENCE,
                () -> Boolean.TRUE.equals(driver.executeScript("""
                const element = document.querySelector(arguments[0]);
                if (!element?.checkVisibility() || element.disabled) return false;
                element.scrollIntoView({block: 'center', inline: 'center'});
                const box = element.getBoundingClientRect();
                if (!element.contains(document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2))) return false;
                element.dispatchEvent(new MouseEvent('mousedown', {bubbles: true}));
                element.click();
                return true;""", selector)));
    }

    /** The element must keep the keyboard's focus while the page redraws it. */
    void pressEnterOn(String selector) {
        driver.executeScript("document.querySelector(arguments[0]).focus()", selector);
        new Actions(driver).sendKeys(Keys.ENTER).perform();
    }

    void drag(String from, String to) {
        new Actions(driver)
                .dragAndDrop(driver.findElement(By.cssSelector(from)), driver.findElement(By.cssSelector(to)))
                .perform();
    }

    /**
     * Until the page is loaded again, changes what it gets from that path into a reply that a healthy cluster does not make.
     *
     * @param response JavaScript that makes a Response, and may use the hub's own {@code body}
     */
    void alterReplies(String path, String response) {
        driver.executeScript("""
                const path = arguments[0];
                window.realFetch ??= fetch.bind(window);
                window.fetch = (url, options) => realFetch(url, options)
                    .then(reply => url.startsWith(path) ? reply.json().then(body => %s) : reply);""".formatted(response), path);
    }

    /**
     * Notes each one-time question from now on, and keeps the replies of some from the page until {@link #releaseQuestions}.
     *
     * @param test JavaScript that chooses them by their {@code question}
     */
    void holdQuestions(String test) {
        driver.executeScript("""
                window.realFetch ??= fetch.bind(window);
                window.questions = [];
                const released = new Promise(release => window.release = release);
                window.fetch = (url, options) => {
                    const question = url.startsWith('/v1/sql') && JSON.parse(options.body);
                    if (question) questions.push(question.sql);
                    return realFetch(url, options).then(reply => question && (%s) ? released.then(() => reply) : reply);
                };""".formatted(test));
    }

    void releaseQuestions() {
        driver.executeScript("release()");
    }

    /** Their SQL. */
    List<String> questions() {
        return stringsOf(driver.executeScript("return questions"));
    }

    void restoreReplies() {
        driver.executeScript("window.fetch = realFetch");
    }

    /** The page loads itself again after Back, and until then it shows what it showed before. */
    void goBack() throws IOException, InterruptedException {
        driver.executeScript("document.body.className = 'left'");
        driver.navigate().back();
        await("body:not(.left)", "");
    }

    /** The milliseconds in that field for a time. */
    long timeIn(String id) {
        return ((Number) driver.executeScript("return document.getElementById(arguments[0]).valueAsNumber", id))
                .longValue();
    }

    boolean isInSight(String id) {
        return Boolean.TRUE.equals(driver.executeScript(
                "const {top} = document.getElementById(arguments[0]).getBoundingClientRect(); return top > -1 && top < innerHeight",
                id));
    }

    int top(String id) {
        return driver.findElement(By.id(id)).getRect().getY();
    }

    void type(String id, String text) {
        WebElement field = driver.findElement(By.id(id));
        field.clear();
        field.sendKeys(text);
    }

    /** Leaves a picture of the page under {@code target/console}, for a person to look at. */
    void picture(String name) throws IOException {
        Path folder = Files.createDirectories(Path.of("target", "console"));
        Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    /** Script errors and breaches of the content policy. Requests that the hub refused are left out. */
    List<String> complaints() {
        return driver.manage().logs().get("browser").getAll().stream()
                .map(LogEntry::getMessage)
                .filter(message -> !message.contains("Failed to load resource"))
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }
}
