package skycube.hub.answers.evaluating;

import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.windows.PendingAnswer;

/** An evaluation that has come to its conclusion. */
record EvaluationResult(Evaluation evaluation, Evaluation.Conclusion conclusion) {
    PendingAnswer pending() {
        return evaluation.pending();
    }

    WindowSites windowSites() {
        return evaluation.windowSites();
    }
}
