/**
 * Makes and serves the answers of the catalog's queries. {@code AnswerComponents} is the way in, and puts together the
 * packages below this one. {@code AnswerScheduler} decides when each window is worked on.
 */
package skycube.hub.answers;
