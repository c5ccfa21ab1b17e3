/** What the tests of several modules share. No node runs any of it. */
package skycube.testing;
