package skycube.hub.answers;

/** An evaluation that has come to its conclusion. */
record EvaluationResult(Evaluation evaluation, Evaluation.Conclusion conclusion) {
    PendingAnswer pending() {
        return evaluation.pending();
    }

    WindowSites roll() {
        return evaluation.roll();
    }
}
