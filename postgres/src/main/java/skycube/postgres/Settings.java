package skycube.postgres;

import static skycube.postgres.protocol.SqlState.INVALID_PARAMETER_VALUE;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.postgres.protocol.SqlState;

/** A session's settings. A value that would change what an answer means, and cannot be honoured, is refused. */
final class Settings {
    static final String PARTIAL = "skycube.partial";
    static final String TOLERANCE = "skycube.tolerate_missing";

    /** What a client is told of when it has logged in. */
    static final List<String> REPORTED = List.of(
            "server_version",
            "server_encoding",
            "client_encoding",
            "DateStyle",
            "IntervalStyle",
            "TimeZone",
            "integer_datetimes",
            "standard_conforming_strings");

    private static final String TIMEOUT = "skycube.timeout";
    private static final String STATEMENT_TIMEOUT = "statement_timeout";
    private static final long MAX_TIMEOUT_MILLIS = 3_600_000;

    private static final String ON = "on|true|yes|1";
    private static final String ANY = ".{0,200}";
    private static final String SHARE = "0|0?\\.\\d{1,20}|\\d(\\.\\d{1,20})?e-0?[1-9]\\d{0,2}";
    private static final String DURATION = "(\\d{1,9}) ?(ms|s|min|m|h|)";
    private static final Pattern OPTION = Pattern.compile("(?:-c\\s*|--)([\\w.]+)=(\\S*)");

    /** @param allowed matches the values that it may be given, in any case. If they all mean the same, it keeps its usual one */
    private record Setting(String usual, String allowed, boolean isFixed, String advice) {}

    private static final Map<String, Setting> KNOWN = Map.ofEntries(
            Map.entry(PARTIAL, new Setting("off", ON + "|off|false|no|0", false, "on or off")),
            Map.entry(
                    TOLERANCE,
                    new Setting("0", SHARE, false, "a share of the records, at least 0 and below 1, such as 0.05")),
            Map.entry(TIMEOUT, new Setting("10s", DURATION, false, "a duration such as '30s'")),
            Map.entry(STATEMENT_TIMEOUT, new Setting("0", DURATION, false, "a duration such as '30s'")),
            fixed("server_version", "15.0", ""),
            fixed("server_version_num", "150000", ""),
            fixed("server_encoding", "UTF8", ""),
            fixed("client_encoding", "UTF8", "|utf-8|unicode|sql_ascii"),
            fixed("datestyle", "ISO, MDY", "|iso"),
            fixed("intervalstyle", "postgres", "|iso_8601"),
            fixed("timezone", "UTC", "|(etc/)?(utc|gmt)|[+-]?0?0(:00)?"),
            fixed("integer_datetimes", "on", ""),
            fixed("standard_conforming_strings", "on", "|" + ON),
            fixed("search_path", "public", "|(\\$user, |pg_catalog, )*public(, \\$user|, pg_catalog)*"),
            fixed("transaction_read_only", "on", "|" + ANY),
            fixed("default_transaction_read_only", "on", "|" + ANY),
            fixed("transaction_isolation", "read committed", ""),
            fixed("max_identifier_length", "63", ""),
            fixed("max_index_keys", "32", ""),
            idle("application_name", ""),
            idle("extra_float_digits", "1"),
            idle("client_min_messages", "notice"),
            idle("bytea_output", "hex"),
            idle("lock_timeout", "0"),
            idle("idle_in_transaction_session_timeout", "0"));

    private final Map<String, String> atLogin = new HashMap<>();
    private final Map<String, String> ofSession = new HashMap<>();
    private final Map<String, String> ofTransaction = new HashMap<>();

    /** Drivers send their machine's time zone and more at every login. What cannot be honoured of that is passed over, and they are told what holds. */
    Settings(Map<String, String> startup, double tolerance) {
        ofSession.put(TOLERANCE, tolerance == 0 ? "0" : Double.toString(tolerance));
        startup.forEach((name, value) -> {
            if (KNOWN.get(lower(name)) instanceof Setting setting && !setting.isFixed) {
                set(name, value, false);
            }
        });
        OPTION.matcher(startup.getOrDefault("options", ""))
                .results()
                .forEach(option -> set(option.group(1), option.group(2), false));
        atLogin.putAll(ofSession);
    }

    /** @param isLocal whether it lasts only until the transaction ends */
    void set(String name, String value, boolean isLocal) {
        Setting setting = known(name);
        if (!lower(value).matches(setting.allowed)) {
            throw INVALID_PARAMETER_VALUE.error(name + " must be " + setting.advice + " here");
        }
        ofTransaction.remove(lower(name));
        (isLocal ? ofTransaction : ofSession).put(lower(name), setting.isFixed ? setting.usual : value);
    }

    void reset(String name, boolean isLocal) {
        set(name, atLogin.getOrDefault(lower(name), known(name).usual), isLocal);
    }

    void resetAll() {
        KNOWN.keySet().forEach(name -> reset(name, false));
    }

    void endTransaction() {
        ofTransaction.clear();
    }

    String get(String name) {
        return ofTransaction.getOrDefault(lower(name), ofSession.getOrDefault(lower(name), known(name).usual));
    }

    Map<String, String> all() {
        var all = new TreeMap<String, String>();
        KNOWN.keySet().forEach(name -> all.put(name, get(name)));
        return all;
    }

    boolean allowsPartialAnswers() {
        return lower(get(PARTIAL)).matches(ON);
    }

    double tolerance() {
        return Double.parseDouble(get(TOLERANCE));
    }

    /** How long the sites may take. */
    long timeoutMillis() {
        return Math.min(millis(get(TIMEOUT)), MAX_TIMEOUT_MILLIS);
    }

    /** After how long a statement is cancelled. */
    long statementMillis() {
        long millis = millis(get(STATEMENT_TIMEOUT));
        return millis == 0 ? Long.MAX_VALUE : millis;
    }

    private static long millis(String duration) {
        Matcher parts = Pattern.compile(DURATION).matcher(lower(duration));
        if (!parts.matches()) {
            throw new IllegalStateException(duration + " was accepted as a duration");
        }
        return Long.parseLong(parts.group(1))
                * switch (parts.group(2)) {
                    case "s" -> 1_000;
                    case "m", "min" -> 60_000;
                    case "h" -> 3_600_000;
                    default -> 1;
                };
    }

    private static Setting known(String name) {
        return Optional.ofNullable(KNOWN.get(lower(name)))
                .orElseThrow(
                        () -> SqlState.UNDEFINED_OBJECT.error("there is no setting " + name + "; SHOW ALL lists them"));
    }

    private static Map.Entry<String, Setting> fixed(String name, String value, String otherSpellings) {
        return Map.entry(
                name, new Setting(value, Pattern.quote(lower(value)) + otherSpellings, true, "'" + value + "'"));
    }

    /** One that clients set by habit, and that changes nothing here. */
    private static Map.Entry<String, Setting> idle(String name, String usual) {
        return Map.entry(name, new Setting(usual, ANY, false, "a short text"));
    }

    private static String lower(String text) {
        return text.toLowerCase(Locale.ROOT);
    }
}
