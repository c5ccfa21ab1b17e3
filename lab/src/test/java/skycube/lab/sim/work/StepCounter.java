package skycube.lab.sim.work;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Takes the counts of the code that {@link StepCountingClassLoader} has loaded. One thread at a time runs that code. */
public final class StepCounter {
    private static final List<String> METHODS = new ArrayList<>();

    private static long[] stepsByMethod = new long[0];
    private static long steps;
    private static boolean isOn;

    private StepCounter() {}

    /** Only the inserted code calls this. */
    public static void count(int method) {
        if (isOn) {
            steps++;
            stepsByMethod[method]++;
        }
    }

    /** Returns the steps that the work took. */
    public static long stepsOf(Runnable work) {
        long before = steps;
        isOn = true;
        try {
            work.run();
        } finally {
            isOn = false;
        }
        return steps - before;
    }

    /** Returns each method's steps since the last call. */
    public static Map<String, Long> takeStepsByMethod() {
        var taken = new HashMap<String, Long>();
        for (int method = 0; method < METHODS.size(); method++) {
            taken.merge(METHODS.get(method), stepsByMethod[method], Long::sum);
        }
        Arrays.fill(stepsByMethod, 0);
        return taken;
    }

    /** Returns the number under which the method counts. */
    static int register(String method) {
        if (METHODS.size() == stepsByMethod.length) {
            stepsByMethod = Arrays.copyOf(stepsByMethod, 2 * stepsByMethod.length + 1);
        }
        METHODS.add(method);
        return METHODS.size() - 1;
    }
}
