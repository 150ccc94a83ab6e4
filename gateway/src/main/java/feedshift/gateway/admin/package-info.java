/** What a gateway keeps for operators. */
package feedshift.gateway.admin;
