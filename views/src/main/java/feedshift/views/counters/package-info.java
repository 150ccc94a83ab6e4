/** The counters of users, restaurants and posts. */
package feedshift.views.counters;
