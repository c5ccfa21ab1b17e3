package skycube.hub.answers;

/** An evaluation that has come to its conclusion. */
record EvaluationResult(Evaluation evaluation, Evaluation.Conclusion conclusion) {
    PendingAnswer pending() {
        return evaluation.pending();
    }

    WindowSites windowSites() {
        return evaluation.windowSites();
    }
}
