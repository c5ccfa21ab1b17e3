/**
 * Holds the live queries and their windows. Queries with equal plans share a {@code SharedPlan}, and each of its windows
 * that is not final is a {@code PendingAnswer}. Only this package changes a window's state.
 */
package skycube.hub.answers.windows;
