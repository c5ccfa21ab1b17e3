/**
 * Makes and serves the answers of the catalog's queries. Queries with equal plans share a {@code SharedPlan}. Each of
 * its windows is a {@code PendingAnswer} until its answer is final and goes to the {@code FinalAnswerStore}. {@code
 * AnswerComponents} is the way in.
 */
package skycube.hub.answers;
