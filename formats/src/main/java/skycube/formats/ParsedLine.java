package skycube.formats;

/** What a format makes of one line of a log. */
public sealed interface ParsedLine {
    /** @param json the record, without a line feed */
    record Request(byte[] json) implements ParsedLine {}

    /**
     * @param reason is shown at the site, so it quotes nothing of the line
     * @param isOtherLayout whether no request could have made the server write this line in the expected layout
     */
    record Misfit(String reason, boolean isOtherLayout) implements ParsedLine {
        public static Misfit ofLayout(String reason) {
            return new Misfit(reason, true);
        }

        static Misfit ofValue(String reason) {
            return new Misfit(reason, false);
        }
    }

    /**
     * A blank line, a header, a server's message or a CDN's inner request. There is nothing in it to count or to keep.
     *
     * @param json the record of an inner request, and otherwise empty. It helps to recognise the line's file.
     * @param isByUsersRule whether the user's own {@code only_if} or {@code skip} says so, which may have a slip
     */
    record NoRequest(byte[] json, boolean isByUsersRule) implements ParsedLine {
        public NoRequest() {
            this(new byte[0], false);
        }
    }
}
