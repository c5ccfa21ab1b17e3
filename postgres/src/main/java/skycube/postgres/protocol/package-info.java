/** The bytes of PostgreSQL's protocol: its messages in both directions, and its types in text and in binary. It keeps no state of a session. */
package skycube.postgres.protocol;
