# Faults that an operator met in the first day

## Found by

A model that tried 0.6.1 with other people's proxies, certificates and files, and used its live page in a browser.

| how it showed | cause | fix | script |
| --- | --- | --- | --- |
| Nodes took over a P-521 certificate, and the next one to restart could reach nobody | A list of checks stood in for a handshake | `TrialHandshake` runs one in memory before a swap, and for gateways one for each host. It replaces the check of purposes | `nodes_follow_a_certificate_that_cannot_work` |
| Behind nginx, 19,994 of a batcher's 20,000 events failed | The client chose 8 MiB, and took 413 as final | Both clients halve the request and keep that size | `batcher_fails_behind_default_nginx` |
| `deploy` crashed on `[fd00::1]`, and accepted `10.1.0.300` | Nothing defined a host | `Hosts` does, for hosts files, commands and the cluster file | `deploy_misreads_hosts` |
| A node that booted before its clock was set stayed down | Exit code 2 tells systemd not to try again | That state exits with 1 | `slow_clock_at_boot_keeps_a_node_down` |
| Under cron, `cafés.ndjson` was not found | Java encodes paths by the locale | The launcher uses `C.UTF-8` if there is none | `commands_miss_files_without_a_locale` |
| nginx could not verify a gateway | It matches no IP address | Gateways' certificates also have one fixed name | `shipped_nginx_refuses_calls` |

The last five scripts fail on 0.8.0. I did not run the first on it, but its earlier form failed on 0.6.1.

I first ran the trial handshake at a node's start too. That kept a test from showing that peers refuse a gateway's certificate, and at a start there is no better certificate to keep, so it is only for swaps.

## The live page

A new leader of control has heard from no store yet, so its first status has no live copy. The page now counts a copy as live if it was so in the last 3 s. Finish's warning still goes by the latest status.
The other rows were cases that the page lacked. `DashboardIT` has each. Two of them last only a moment on a real cluster, so that test gives the page's own code an edited status.
