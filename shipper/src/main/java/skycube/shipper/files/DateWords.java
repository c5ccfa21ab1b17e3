package skycube.shipper.files;

import java.time.DayOfWeek;
import java.time.Month;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Lets the English names of months and weekdays in a file's name count as numbers, so that its dates can be compared. */
final class DateWords {
    private static final Pattern WORD = Pattern.compile("(?<!\\p{L})[A-Za-z]{2,9}(?!\\p{L})");
    private static final Map<String, String> NUMBERS = numbers();

    private DateWords() {}

    /** Each number stands between dashes, so that it joins no other. A weekday, AM or PM says nothing about the order, and is 0. */
    static String asNumbers(String name) {
        return WORD.matcher(name)
                .replaceAll(word -> NUMBERS.getOrDefault(word.group().toUpperCase(Locale.ROOT), word.group()));
    }

    private static Map<String, String> numbers() {
        var numbers = new HashMap<>(Map.of("AM", "-0-", "PM", "-0-"));
        for (Month month : Month.values()) {
            numbers.put(month.name(), "-" + month.getValue() + "-");
        }
        for (DayOfWeek day : DayOfWeek.values()) {
            numbers.put(day.name(), "-0-");
        }
        Map.copyOf(numbers)
                .forEach((name, number) -> numbers.put(name.substring(0, Math.min(3, name.length())), number));
        return numbers;
    }
}
