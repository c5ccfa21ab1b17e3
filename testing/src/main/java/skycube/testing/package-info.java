/** What the tests of several modules and the lab share. No node runs any of it. */
package skycube.testing;
