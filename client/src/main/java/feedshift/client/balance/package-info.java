/**
 * Which gateway a request goes to. It is public only so that the load generator chooses exactly as
 * the client does. It is no part of the client's API, and may change in any release.
 */
package feedshift.client.balance;
