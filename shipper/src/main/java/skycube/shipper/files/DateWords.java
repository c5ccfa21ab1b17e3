package skycube.shipper.files;

import java.time.DayOfWeek;
import java.time.Month;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Lets the English names of months, weekdays and a day's halves in a file's name count as numbers, so that its dates can be compared. */
final class DateWords {
    private static final Pattern WORD = Pattern.compile("(?<!\\p{L})[A-Za-z]{3,9}(?!\\p{L})");
    private static final Pattern HOUR = Pattern.compile("(?i)(\\d\\d?)([AP])M(?!\\p{L})");
    private static final String WEEKDAY = "-0-";
    private static final Map<String, String> NUMBERS = numbers();

    private DateWords() {}

    /** Each number stands between dashes, so that it joins no other. A weekday says nothing about the order, and is 0. */
    static String asNumbers(String name) {
        String withFullHours = HOUR.matcher(name)
                .replaceAll(hour -> String.format(
                        Locale.ROOT,
                        "%02d",
                        Integer.parseInt(hour.group(1)) % 12 + (hour.group(2).equalsIgnoreCase("P") ? 12 : 0)));
        return WORD.matcher(withFullHours)
                .replaceAll(word -> NUMBERS.getOrDefault(word.group().toUpperCase(Locale.ROOT), word.group()));
    }

    static List<String> weekdaysIn(String name) {
        return WORD.matcher(name)
                .results()
                .map(MatchResult::group)
                .filter(word -> WEEKDAY.equals(NUMBERS.get(word.toUpperCase(Locale.ROOT))))
                .toList();
    }

    private static Map<String, String> numbers() {
        var numbers = new HashMap<String, String>();
        for (Month month : Month.values()) {
            numbers.put(month.name(), "-" + month.getValue() + "-");
        }
        for (DayOfWeek day : DayOfWeek.values()) {
            numbers.put(day.name(), WEEKDAY);
        }
        Map.copyOf(numbers).forEach((name, number) -> numbers.put(name.substring(0, 3), number));
        return numbers;
    }
}
