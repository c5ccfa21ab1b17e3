/** A client's SQL as tokens, which is enough to cut it into statements and to fill in parameters. */
package skycube.postgres.text;
