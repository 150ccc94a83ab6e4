/** Takes each optional view from its build to where it serves. */
package feedshift.control.views;
