/**
 * Decides whether a window's answer is final, shown or held. {@code ShowPolicy} is a pure function of the window and of
 * one turn's {@code HubKnowledge}, and each {@code Hold} says what ends it.
 */
package skycube.hub.answers.policy;
