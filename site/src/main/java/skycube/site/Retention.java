package skycube.site;

/** How long a site keeps its records, and the minutes and the hours of its long-term roll-up. */
public record Retention(long recordsMillis, long minutesMillis, long hoursMillis) {}
