package skycube.lab.sim.work;

import skycube.lab.sim.world.SimulatedProcess;

/** Counts the work of one simulated process, in a test that is marked {@link CountsSteps}. No clock or load changes the count. */
public final class WorkMeter {
    private long steps;
    private long longestTurn;

    private WorkMeter() {}

    /** @param simulation advances the virtual time */
    public static Work measure(SimulatedProcess process, Runnable simulation) {
        var meter = new WorkMeter();
        process.meterTurns(meter::countTurn);
        process.meterTasks(task -> meter.steps += StepCounter.stepsOf(task));
        StepCounter.takeStepsByMethod();
        simulation.run();
        process.meterTurns(Runnable::run);
        process.meterTasks(Runnable::run);
        if (meter.steps == 0) {
            throw new IllegalStateException("no step was counted: the process is down, or the test lacks @CountsSteps");
        }
        return new Work(meter.steps, meter.longestTurn, StepCounter.takeStepsByMethod());
    }

    private void countTurn(Runnable turn) {
        long taken = StepCounter.stepsOf(turn);
        steps += taken;
        longestTurn = Math.max(longestTurn, taken);
    }
}
