package skycube.site.log;

/** The data folder holds another log than the site's. Starting again on that folder will not help. */
public final class ForeignLogException extends RuntimeException {
    ForeignLogException(String message) {
        super(message);
    }
}
