/**
 * Who may connect. Nodes prove their names with certificates from the cluster's own authority, and each port trusts a
 * set of names, never an address. HTTP clients show tokens. Renewed certificates and revoked tokens need no restart.
 */
package skycube.app.security;
