package skycube.lab.cost;

import java.util.List;
import skycube.app.CommandFailure;

/**
 * One way of sending a site its records. It is written as the number of producers, and then any options, such as {@code 40,leader}.
 *
 * @param followsLeader whether a producer moves to the node that its receipts name. Otherwise the producers stay spread over all three.
 */
record SendingPhase(String name, int producers, boolean followsLeader, boolean isBinary) {
    static SendingPhase parse(String text) {
        if (!text.matches("[1-9]\\d{0,3}(,leader)?(,binary)?")) {
            throw new CommandFailure("expected a phase such as 4 or 40,leader, found " + text);
        }
        List<String> words = List.of(text.split(","));
        return new SendingPhase(
                text, Integer.parseInt(words.getFirst()), words.contains("leader"), words.contains("binary"));
    }
}
