package skycube.site.views;

/** A pane was found missing or damaged, and is no longer offered. Whoever was reading it should plan afresh. */
final class LostPaneException extends RuntimeException {
    LostPaneException(String name, Throwable cause) {
        super(name, cause);
    }
}
