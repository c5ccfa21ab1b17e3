/**
 * From the catalog to answers. Queries with equal plans share a {@code SharedPlan}; each of its windows is a
 * {@code PendingAnswer} until its answer is final and goes to {@code FinalAnswerStore}. {@code AnswerComponents} runs them all.
 */
package skycube.hub.answers;
