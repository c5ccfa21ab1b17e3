package skycube.hub.answers;

/** An evaluation that has come to its conclusion. */
record Evaluated(Evaluation evaluation, Evaluation.Conclusion conclusion) {
    PendingAnswer pending() {
        return evaluation.pending();
    }

    Roll roll() {
        return evaluation.roll();
    }
}
