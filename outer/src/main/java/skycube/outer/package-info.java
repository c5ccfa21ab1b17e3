/**
 * Answers any SELECT that the cutter takes, above hubs and sites that know only their own dialect. They are given the
 * query's parts and return their answers. {@link skycube.outer.OuterSqlRunner} runs the rest over those, and carries their bounds as
 * far as it can. {@link skycube.outer.OneTimeSqlRunner} is the way in for one-time questions.
 */
package skycube.outer;
