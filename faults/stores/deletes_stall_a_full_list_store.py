"""An import of deletes stalls a list store that is 99% full for seconds, and a few reads get 503.

It is deletes_kill_list_nodes.py on a smaller and fuller node.
"""

import os
import runpy

os.environ.update(FILL="0.99", LIST_MB="300")
runpy.run_module("deletes_kill_list_nodes")
