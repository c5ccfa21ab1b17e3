/** A standing query's definition as users write it, for the hub and the command line alike. */
package skycube.app.queries;
