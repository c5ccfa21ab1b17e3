package skycube.outer.hub;

import skycube.hub.model.Answer;

/**
 * A standing query's answer, made from those of its parts.
 *
 * @param isStandIn whether it says less than the parts know, because the proper answer cannot be made just now. That one will come
 *     although the parts do not change, so whoever needs it must ask again
 */
record WholeAnswer(Answer answer, boolean isStandIn) {}
