package skycube.testing.suite;

/**
 * One line of a job's results.
 *
 * @param className that of the top-level class
 * @param test its name within that class
 */
record TestResult(Outcome outcome, long millis, String className, String test) {
    enum Outcome {
        PASSED,
        FAILED,
        /** It is switched off, or is a known bug. */
        SKIPPED,
        /** This is no test, but the time of a whole class. */
        CLASS_ENDED
    }

    static TestResult parse(String line) {
        String[] fields = line.split("\t", -1);
        return new TestResult(Outcome.valueOf(fields[0]), Long.parseLong(fields[1]), fields[2], fields[3]);
    }

    String line() {
        return String.join("\t", outcome.name(), Long.toString(millis), className, test.replaceAll("\\p{Cntrl}", " "));
    }
}
